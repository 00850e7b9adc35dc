# bk3: `rsync -a src/ new` of a read-only tree fails (open)

**Found by** a model that tried to break the fixes of live folders. 0.2.0 has it too.

**Shows** For a user who is not root, rsync ends with 23 and "Permission denied". `rsync -a src new/` works.

**Cause** A trace shows `mkdirat("new", 0777)` and then `fchmod(0555)`, before it fills the top. The fix of [ax2](ax2-tar-cannot-unpack-a-read-only-tree.md) covers only what is read-only from the start.

**Not fixed** A job could be let to fill a directory that it has made read-only while that was empty. But those are the calls by which a test sets up a refusal, and `TestAReadOnlyTreeIsUnpackedByAUserWhoIsNotRoot` demands that refusal. Nothing tells the two apart, and the failure is loud.

**Test** `test/open/bk3-rsync-cannot-fill-a-read-only-top`.

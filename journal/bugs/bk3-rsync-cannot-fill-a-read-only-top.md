# bk3: `rsync -a src/ new` of a read-only tree failed

**Found by** a model that tried to break the fixes of live folders. 0.2.0 has it too.

**Showed** For a user who is not root, rsync ended with 23 and "Permission denied". `rsync -a src new/` worked.

**Cause** A trace shows `mkdirat("new", 0777)` and then `fchmod(0555)`, before it fills the top. The fix of [ax2](ax2-tar-cannot-unpack-a-read-only-tree.md) covered only what is read-only from the start.

**Fix** A job that is root may fill whatever it has itself made read-only, by `chmod` too. What anybody else has made so stays protected.

**Wrong guess** That the refusal had to stay, since a test sets one up by the same calls. On Linux root gets none either. A job with `--user`, or under `riscv64`, is refused by its own kernel as before.

**Not chosen**
- A rootless container's rule, by which root passes the modes of all its user's files. `chmod -R a-w` on the host would no longer protect a tree.
- To run the job as the host's user. That is exact for tar and rsync, but breaks each job that needs root on the chip, such as `apt`.

**Left** A read-only directory that was there before the job stays shut, loudly, until the job gives it another mode.

**Tests** `TestAReadOnlyTreeIsUnpackedByAUserWhoIsNotRoot`, which had demanded the refusal, and `TestAModeBindsAJobUnlessItIsRootAndHasSetIt`.

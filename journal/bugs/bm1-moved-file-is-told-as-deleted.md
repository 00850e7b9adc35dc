# bm1: a watched file that the host moves is told as deleted (open)

**How it showed.** Under `rookery riscv64`, after the host's `mv d/f .` a watch of `d/f` gets `IN_MOVE_SELF`, and then `IN_DELETE_SELF`, which ends it. 0b1bbdee gave no event at all.

**Found by** the model that fixed au6.

**Cause.** Not traced. A guess: the new name is in a directory that no job has listed, so the file seems to have none.

**Fix.** None was tried.

**Test.** `test/open/bm1-moved-file-is-told-as-deleted`.

**Cost.** None.

# oe1: a lock stayed on the old files when its folder was moved to another disk

**How it showed.** After `down`, `cp -a`, `rm -r`, `up` and `attach --dir`, the host got the job's lock at once, and the job went on and overwrote its update.

**Found by** a model that tested the fix of ra1.

**Cause.** The next server reported the keeper's locks by their handles, which in a copy stand for other files.

**Fix.** Each lock records the top under which it was taken. A server with another top gives it up and does not report it, so the inquest stops the job.

**Test.** `TestALockIsLostWhenItsFolderIsCopied`.

**Cost.** A job that has a lock does not survive such a move.

# oe4: a lock that was taken on an `O_TMPFILE` before its link excluded nobody

**How it showed.** The host got the lock at once, and the job then overwrote its update, with status 0.

**Found by** a model that tested the fix of ra1.

**Cause.** The host has nothing of such a file, so the lock was the chip's alone, and the link did not send it.

**Fix.** The first link has the server lock the draft before it is filled and renamed, and unlock it if the link fails. In a directory that allows no draft the file is locked as soon as it is made, and the job is stopped if the host has come first.

**Test.** `TestAnUnnamedFileIsLockedOnceTheHostHasItsName`.

**Cost.** One more question in such a link, if the file has a lock.

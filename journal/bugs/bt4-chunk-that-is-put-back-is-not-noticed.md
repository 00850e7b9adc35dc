# bt4: a lost chunk that was put back was not noticed until a restart

**Found by** a model that tested the operator's tools at 1ab65d8f. 0b1bbdee has it too.

**Showed** With a chunk lost on all seats, `up` said to put it back, and then failed in the same words. `give-up` took the kernel for lost.

**Cause** A chunk that had failed its check was neither whole nor unchecked, and nothing read its file again.

**Fix** Each look has such a chunk checked again if it has a file. The check waits for a pull of that chunk to end, since the pull may write the file. One that is found whole is synced, as a pulled one is.

**Not chosen** A check after each failed pull: opening a chunk makes its file, so that would race with `cp` and `tar` five times a second. A check only if the file was touched: not every file system shows that.

**Test** `TestALostChunkThatIsPutBackOnOneDiskIsTakenBack`.

**Cost** A chunk that stays damaged is read again after each look.

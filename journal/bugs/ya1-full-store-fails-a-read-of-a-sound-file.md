# ya1: a full store fails a read of a sound file (still open)

**Showed** While another program filled the store's disk, a job's `open` of a sound file gave `ENOSPC`. With the store's objects removed in a loop, one gave `ENOENT`, by which a compiler would go on to the next `-I`.

**Found by** a model that tested the unchanged programs before 0.5.0.

**Cause** A failure of the store becomes the error of each file that is being fetched.

**Fix** Only a part: the store's `ENOENT` is now `EIO`, with its note.

**What is left** To keep the question and try again would hang a job whose files can never fit, which `TestAHostsOwnFoldersLeaveSomethingForTheLogs` forbids.
The server cannot tell that from a disk that is full for a moment. So the fix to try is a wait with a bound, which `jobs` shows, and then the end of the job with 125.

**Tests** `TestAFileThatTheStoreLosesIsNotSaidToBeMissing`. The reproducer stays in `test/open`.

**Cost** None.

# n295: a directory whose name was not UTF-8 passed for a late write

**How it showed.** On overlayfs a job replaced a file in such a directory. The next jobs said that a program had written to the old one, and `image prune` refuses in that case. Nothing was lost. **Found by** a tester of the clients.

**Cause.** The old files in the store were walked with `io/fs`, which refuses such a path, and what cannot be looked into counts as written.

**Fix.** They are walked by the host's own paths.

**Test.** `TestAnOldFileIsNotTakenForWrittenBecauseOfItsName`, in internal/image/store. **Cost.** None.

**Attack.** On overlayfs, with such names for a directory and its file, later jobs said nothing until the old files were really written. Then they told of both, and `image prune` refused.

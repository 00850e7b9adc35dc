# e17: a file that moved between two mounts of one folder was removed
**Showed:** `--dir p --mount p/dist:/out -- mv /out/f /job/dist/f` left no `f`, with status 0.

**Cause:** the folders were copied back one after the other. The first put the job's `f` in place, and the second found it just as it had been taken in, and removed it.

**Found by** the search for bugs at a93e484.

**Fix:** all folders' files are placed before any removal. The inodes that were placed, or that were left to stand for a staged file, are spared in all of them (`noteInPlace` in
internal/client/limits.go). To remove or replace one is a conflict. That also covers `mv foo Foo` where case is ignored, which has no test.

**Test:** `TestAFileThatMovesBetweenTwoMountsOfAFolderStays`. **Cost:** one more `stat` for each file.

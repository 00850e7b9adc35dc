# kh2: a restore on several hosts hid the files in the shared `/root`

**How it showed.** The image had an empty `/root/.ssh`. After `host --from`, no job found the archive's files in `/root`, and nothing said so. The fix of nb7 caused it.

**Found by** a model that tried the fix of nb7.

**Cause.** `host --from` took only three of the archive's options, and not `SharesRoot`.

**Fix.** It takes that too.

**Test.** The end of `TestAnArchivesFilesInRootAreNotHiddenByAnEmptyDirectory`.

**Cost.** None.

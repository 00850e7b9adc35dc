# aj5: `mmap` of stdin never returned under a timer

**How it showed.** The job had opened stdin's name for writing. It came with the fix of af10, and no release had it.

**Found by** a model that tested the fixes of af1 to af12.

**Cause.** Each call, and so each restart after a signal, began the copy again.

**Fix.** It begins again only if the file's size or mtime has changed.

**Left.** The copy is never cut, so after a truncation a new mapping has old bytes beyond the file's end.

**Test.** `TestAStdinFileUnderExecIsAFile`.

**Cost.** None.

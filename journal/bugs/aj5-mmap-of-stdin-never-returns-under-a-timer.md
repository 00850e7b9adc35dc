# aj5: `mmap` of stdin never returned under a timer

**How it showed.** The job had opened stdin's name for writing. It came with the fix of af10, and no release had it.

**Found by** a model that tested the fixes of af1 to af12.

**Cause.** Each call, and so each restart after a signal, began the copy again.

**Fix.** It begins again only if the file's size or mtime has changed.

**Second fix.** The copy was never cut, so after a truncation a new mapping had old bytes beyond the file's end, and it missed the host's changes. Each `mmap` now asks the client, and cuts and fills the copy if the file has changed: see `TestANewMappingOfStdinShowsTheHostsChanges`. That costs a round trip.

**Test.** `TestAStdinFileUnderExecIsAFile`.

**Cost.** None.

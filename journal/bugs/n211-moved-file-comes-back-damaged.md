# n211: a file that a job had moved came back damaged, and the good one was removed

**How it showed.** A job renamed a file of 200 MB. Five bytes of the store's copy were overwritten while the client copied it out. `exec` ended with 0, the new name had the wrong bytes, and the old name was gone.

**Found by** an independent tester.

**Cause.** A client checked a file of the store as it mapped it, and then copied from the mapping, which has no lease ([n176](n176-used-file-is-damaged-in-place.md)). So did `salvage`.

**Fix.** `Disk.CopyOut` sums the very bytes that it writes. If they are wrong it looks for another copy, and the client then tries the user's own file. If there is none, the copy-back fails and changes nothing.

**Test.** `TestAMovedFileIsRightThoughTheStoresCopyChangesAfterItsCheck` in internal/client.

**Cost.** One more SHA-256 of each file that comes back from the store. Files that the job wrote are not affected.

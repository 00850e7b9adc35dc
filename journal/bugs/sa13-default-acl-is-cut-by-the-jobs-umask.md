# sa13: under a default ACL, a job's new files were cut by its umask

**Showed** In a folder whose default ACL lets a team write, a job's files got 644 and 755, and the host's 664 and 775.

**Found by** a model that tested live folders at c3ad71be.

**Cause** The chip took the umask off before it sent a Create. Linux applies none under a default ACL.

**Fix** A Create says which bits the umask has taken, and the server puts them back under such an ACL. The Result has the mode that Linux gave, and the inode takes that before the call returns.

**Test** `TestADefaultACLTakesThePlaceOfAJobsUmask`.

**Cost** One `getxattr` for each new file, and under a default ACL one message to the file's home.

**Left** A file that `O_TMPFILE` has made still has the umask applied.

# s6: one unreadable file shut its directory

**Found by** a model that tested live folders at 0b1bbdee.

**Showed** For a user who is not root, a job read `a` and did `chmod 200 a`. Every later listing of its directory failed with `EACCES`.

**Cause** A listing reads a file again if its copy is in doubt, and passed that one file's error on as the directory's.

**Fix** No file's error fails a listing. The bytes of one that may not be read stay in doubt, and after any other error the file is fetched anew.

**Tests** `TestOneUnreadableFileDoesNotShutItsDirectory`.

**Cost** None.

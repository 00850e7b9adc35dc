# ya13: two files with one inode number became one

**Showed** Through bindfs over two disks, a job read `a/file` for `b/file`, and wrote it.

**Found by** a model that tested live folders at c3ad71be.

**Cause** An id is a device, a number and a time of birth, and FUSE gives no birth. Equal ids were taken for links.

**Fix** On a file system that is not local and has no births, the server remembers the last name of each id. If two names have it at once and cannot be links, it refuses the directory and fails the job, naming both. To tell them apart by path or by FUSE handle lost: neither lasts through a rename or a new server.

**Test** `TestTwoFilesWithOneNumberAreNeverTakenForOne`.

**Cost** A map entry for each name on such a file system. A job that meets twins fails, also where it would have used only one.

**Left** Twins in two folders of one job have two servers, and are not found. Nor are twins that both have several links, and equal modes and times.

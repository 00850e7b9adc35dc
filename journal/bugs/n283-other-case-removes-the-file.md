# n283: on sshfs, `mv readme README` left neither name

**How it showed.** A folder was on sshfs, over a disk that ignores case, as a Mac's does. After that rename the only copy was in `.rookery-old-N`, which the user was told to remove, and the status was 0. `mv src Src` took the whole directory there.
On any sshfs the same came of a move between two mounts of one folder. **Found by** a tester of the clients.

**Cause.** The fix of [e17](e17-move-between-two-mounts-loses-the-file.md) goes by inode numbers. sshfs gives one to each spelling, and a new one to a file that gets its name by `link`.

**Fix.** A name is not removed if the job has left one that differs only in case, and the host finds both and does not list both (internal/client/spellings.go). That is a conflict, as on other such file systems.
And a file's number is noted again once it has its name.

Two forms of one accented letter are still told to be one name only by their inode numbers. No file system that joins them was at hand.

**Test.** `TestANameIsKeptIfItIsTheJobsInAnotherCase`, in internal/client. The move between two mounts was checked by hand, on sshfs. **Cost.** One more `stat` for each file, and a listing of each directory in which a name has changed its case.

**Attack.** 350 random jobs renamed and removed among names that differ only in case, on eight file systems that tell them apart, 100 of them without root. None kept a name that the job had removed. Each left what it leaves natively, but on sshfs only once an older fault with links was mended: [n303](n303-time-of-a-link-goes-to-its-target.md).

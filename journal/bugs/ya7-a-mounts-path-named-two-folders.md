# ya7: the path of a `--mount` named two folders

**Found by** a model that tested the suspects of a review at c3ad71be.

**How it showed.** Two jobs had `--mount src`, which the host had replaced between them. The first one's server answered the second with the old folder's file.

**Cause.** Only `--dir` claimed its path, and only against the very same one.

**Fix.** A `--mount` with no place claims its path too, and is refused with 125 if it is taken. Before that the rival's anchor takes a fresh census, so a process that has just ended refuses nobody.
A claim has the directories on its way, so it also meets a rival above or beneath it. For that all paths with one first name have one home.

**Test.** `TestNoPathOfAMountNamesTwoFolders`.

**Cost.** A round trip for each such mount. Two machines that mount their own copies of one path at the same time must write `DIR:DIR`.

**Left.** A folder that is moved while a job has it is not seen to collide with a later job's folder above its old path.

**Timed.** An empty job with one read-only `--mount`, 100 times, twice, on a busy machine: 41.8 and 41.2 ms at c3ad71be, and 40.5 and 46.2 ms with this and the fixes of sa3, sa4 and sa10.

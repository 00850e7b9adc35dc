# kb1: the recipe for volumes missed a directory that took another's name

**How it showed.** Two files of one name had been written in one tick, and their directories were then swapped. The volume kept the old one, with status 0. A FIFO in the folder hung the recipe, and a socket failed it (kb2).

**Found by** a model that tried the fix of N9.

**Cause.** A file was known by its times and path, and a directory's rename moves no time of its files. Without `-R`, `cp` reads a special file.

**Fix.** The list has the inode's number too, and `cp` has `-R`. It is given no directory.

**Test.** `TestTheRecipeTellsFilesOfOneInstantApart`.

**Cost.** None.

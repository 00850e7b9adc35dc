# n33: a directory that was removed while open lost its mode, owner and times

**How it showed.** `fstat` gave mode 755, root and time 0, and `fchmod` gave ESTALE.

**Found by** a tester of the core.

**Cause.** Only regular files and FIFOs were kept alive by being open.

**Fix.** So now is a directory, and whatever `O_PATH` opens.

A working directory that had been removed, and a device node that was removed while open, still showed those made-up attributes. `..` in any removed directory gave `ENOENT`, where Linux leads to its last parent
(**found by** a tester of the fix). And a directory that came with a folder gave `IN_DELETE_SELF` at the `rmdir`, and not at the last close.

So a device now holds its inode too, and a process holds its working directory and its root, by a reference that forks and moves as a descriptor's does (proc/directories.go). A removed directory remembers its last parent,
and keeps that alive (fs/removed.go). That also gives `/proc/PID/cwd` its "(deleted)". Each kernel counts its own opens of a folder's directories, and is asked only about one that is removed and watched.

A directory that came with a folder did not keep its last parent alive. So if it was moved into a new directory, and both were removed, that parent showed made-up attributes.
Its inode lasts as long as the job and its home is not told of opens, so a plain hold would delay the parent's `IN_DELETE_SELF` until the job ends. Its removal from a new directory therefore asks every kernel
whether it is in use, and holds the parent only then. While anything is watched, a close of such a directory has the anchor ask again, and let go.

A lookup holds nothing either, so `..` in a removed working directory gave `ENOENT` when another thread called `chdir` at that very moment: in about one round of a hundred. Now a call that finds no file, or a `stat` that finds no links,
starts again if the working directory that it began in has been left and has ceased to exist (syscalls/walking.go). So it does for a removed root, and `chroot`. The holds themselves could come too late: see n171 and n172.

**Test.** `a_directory_that_is_open_outlives_its_name`, and `a_working_directory_outlives_its_name_and_knows_its_parents` with the two cases after it, and `a_lookup_outlasts_the_removed_directory_that_it_began_in` with its twin for the root, in guest/tests/answers.c; `TestADirectoryOfAFolderIsGoneAtItsLastClose` and `TestADirectoryOfAFolderKeepsItsLastParent`, in internal/kernel.

**Cost.** Two more messages, and since n171 a round trip, to open and close or to enter and leave a directory that a job has made on another kernel. One more when a process ends on another kernel than that of its last `chdir`,
unless it works in the top of a folder or in the image. A lookup that fails while another thread changes directory takes up to two more round trips.
To remove a folder's directory from one that a job has made takes a round trip to every kernel. While anything is watched, to close a folder's directory takes one to the anchor.

An independent attack climbed from a folder's removed directory through two removed parents, and raced `stat` with `chroot` into directories that were then removed. It found nothing.

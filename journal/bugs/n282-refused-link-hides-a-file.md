# n282: where a hard link was refused, a copy-back left the user's file under a hidden name

**How it showed.** On exFAT through FUSE, `echo more >>main.c` left no `main.c`. The old one was `.rookery-incoming-N-old-1`, and the command said that it was `main.c.old.rookery`.
On FUSE with hard links, another user's file was replaced with status 0, and the old one had that hidden name and that false note. **Found by** a tester of the clients.

**Cause.** Where a rename takes no flags, as on NFS too, a new name is given by `link`. That was first tried when the old file had left its name. It is refused on some file systems, and by `protected_hardlinks` for another user's file.

**Fix.** An old file goes to the client's own folders by a plain rename. Before the first file of a file system makes way for another, the client tries with an empty one whether it can give a name there.
If an old file still cannot be put aside, the command fails and says where it is.

A plain rename for the job's files too was not built. It could replace a file that the host has just made, so such a file system refuses them, with status 125, and `attach --dir` or `$TMPDIR` gets them.

**Test.** `TestNoFileIsLeftHiddenWhereLinksAreRefused`, in internal/client. **Cost.** Up to six calls for each copy-back to a file system that cannot swap two names.

**Attack.** On exFAT through FUSE an edit and a removal left no file under a hidden name. A directory that the job has replaced with a file is removed before that is refused: its files are then in `.rookery-old-N`, and the job's in the staging folder, as the command says.

# n247: `attach` left what a client that had failed had left

**How it showed.** A copy-back failed, as on a full disk, and kept its staging folder. Each further try kept another, and all stayed after an `attach` that ended with 0.
If an `unlink` had failed, an old file stayed under a hidden name too, and its directory was taken for one that the host had changed.

**Found by** a tester of the clients, and an attack on the fix of n233.

**Cause.** A client that kept its staging folder removed its claim, which is the list of the hidden names and the sign that the next client may clear away.

**Fix.** The claim stays if the chip keeps the job and has sent all its files. The next client then does as after a kill, once it has collected all the files itself ([n274](n274-attach-removes-the-last-copy.md)).

**Test.** `TestAttachClearsAwayAfterAClientThatFailed`.

**Cost.** The folder that the message names lasts only until the job's next `attach` has collected them all, unless the user has changed it. That leaves it, and says so, if a hidden name is in a directory which the job has shut to the user.

Where a file system cannot swap two names, a failed `unlink` of the old file was no failure of the copy-back, and that file stayed under its hidden name: [n280](n280-old-file-stays-hidden.md).

An independent attack edited and added files in that folder, and attached to jobs of other chips: it found [n262](n262-attach-removes-the-users-work.md).

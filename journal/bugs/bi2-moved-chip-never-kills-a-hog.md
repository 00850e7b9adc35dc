# bi2: after a move to a fuller disk, a guest that was too large was never killed

**How it showed.** A chip was moved from a disk of 2 GiB to one of 500 MiB, of which others held 350. A guest that could not be saved there held up its kernel, and others were blamed (P15, P95). A regression of [aw1](aw1-guest-is-still-killed-for-anothers-files.md).

**Found by** a model that tested the core's fixes.

**Cause.** The note of the most room that the chip has had went with the state folder, and never falls.

**Fix.** The note names the inode and the birth of the instances' folder, and counts only for that one (`instance/tenancy.go`). A resize, a rename and a reboot keep both.

**Test.** `TestTheRoomOfAnotherDiskIsNotMissed`.

**Cost.** Each copy of the state folder leaves one empty file behind, and begins with the room that it finds.

**Left,** by reading: a copy of the whole file system, block by block, keeps the note.

# m6: another store missed sources that came with their directory

**How it showed.** After `mv lib ../v1; mv ../v2 lib`, make through another store did nothing.

**Found by** the search for bugs at a93e484.

**Cause.** Only a file's own ctime raised a doubt, and the rename of its directory does not move that.

**Fix.** A seal has a sum of the directories' names and inodes. If that and the sum of the sources both differ, all is built again.

**Test.** `TestNoEditIsLostToMake/m6`, and `TestTheLastMakeIsACleanBuild`.

**Cost.** So it is after a plain edit together with a new directory, at a change of store. See also [e2](e2-edit-in-another-folder-is-missed.md).

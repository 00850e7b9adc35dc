# fl1: an open file was cut off from the host when the chip forgot another folder

**How it showed.** In a loaded CI run, `TestRandomCallsComeOutAsOnLinux` failed once on overlayfs: `linkat` of a descriptor whose file the host had moved out of the folder gave ENOENT.
900 plays of that story, on a new chip for every three, all passed. With six chips on four cores, each playing it over and over in four folders at once, it failed 99 times in 45 s.

**Found by** CI, and traced by a model with a build that logged the gateway's messages.

**Cause.** `dropTrees` released each file whose last known name was in the folder that it forgot, even if a job of another folder had it open. A released file has no links, and its writes no longer reach the host.
A hard link puts one file in two folders. So does overlayfs: it uses inode numbers again and its files' ids have no birth, so a new file was taken for one of an earlier story's folder.

**Wrong guess.** That the link came between `tellNameless` and the tracer's answer. Input waits for tracers, and a second link failed too. That window is a bug of its own, though, for a link that races with the host's move: the simulation met it with 10 seeds of 200.

**Fix.** A file that a job has open keeps its record until it is closed (`releaseUnlessOpen`). A link from a descriptor that finds no links checks the folder, and counts again (`countAgain`).

**Test.** `TestAnOpenFileOutlastsAnotherFolderThatHadANameOfIt` and `TestALinkOfAnOpenFileGoesByTheNamesThatItHasOnTheHost` in internal/kernel/fs.

**Cost.** A link of an open file that has been removed takes a round trip to the host before it fails.

**Still open.** By the code, an `fstat` within that window shows no links.

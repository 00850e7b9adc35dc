# n175: hosts go on with a mixture as soon as one folder has been put right

**How it showed.** Backups were copied over the folders of three hosts, which waited and said why. One was stopped, given its backup in an empty folder, and started. The other two then started unasked, and the chip had the later state and not the backup's.

**Found by** an independent tester of the fix of [n141](n141-backup-copied-over-a-later-state.md). Before that fix the backup was passed over at once.

**Cause.** A host with a mixture waited only until it heard of one member that had none, and then went on with its later logs, which won. To wait while it hears of another mixture would not do: the last host to be put right hears of none
(`spec/mixtures -variant keep-logs`).

**Fix.** No instance of a host starts on a mixture (`chip/starts.go`). The host waits until it hears of a folder that is in order, and of no other mixture. Then it sets its instances' files aside, and is one empty disk, so that the others decide.
The files are kept until the chip is ready, and a host that was running keeps them for good ([n208](n208-mended-logs-are-set-aside.md)). A host that has most of some kernel's seats, as on a chip of two hosts, refuses as `up` does.

`down` did not stop a host that waited so: it failed for another host, and was ignored by its own. A host now forgets an earlier `down` before it waits, and ends at the next, also while it waits for the image.

**Test.** `TestFoldersThatArePutRightOneByOneGiveTheBackup`, `TestAMixtureOfMostOfAKernelsDisksIsRefused` and `TestDownStopsHostsThatWaitWithMixtures` in test, and spec/mixtures.

**Cost.** A host with a mixture fetches its logs again, and has both on its disk meanwhile. Two mixtures among five hosts wait, where they went on. So does one that has decrees which no other has.

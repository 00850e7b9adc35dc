# n175: hosts go on with a mixture as soon as one folder has been put right

**How it showed.** Backups were copied over the folders of three hosts, which waited and said why. One was stopped, given its backup in an empty folder, and started. The other two then started unasked, and the chip had the later state and not the backup's.

**Found by** an independent tester of the fix of [n141](n141-backup-copied-over-a-later-state.md). Before that fix the backup was passed over at once.

**Cause.** A host with a mixture waits only until it hears of one member that has none (`Chip.awaitUnmixed`), however many others have one.

**Still open.** No fix was tried, for want of time. A host could go on waiting while it hears of another mixture, since two are more than one old disk. Until then, stop all the hosts before putting any folder right.

**Reproducer.** test/open/n175-one-good-folder-frees-the-mixed.

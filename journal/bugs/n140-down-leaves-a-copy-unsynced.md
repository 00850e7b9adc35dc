# n140: `down` left a fresh copy of a state folder unsynced

**How it showed.** A state folder was copied, and `down` succeeded in the copy. After a loss of power that held no chip.

**Found by** an independent tester.

**Cause.** `down` relied on what a start and a stop had synced. Neither had happened to the copy, though it had their marks. It is what [c10](c10-left-unsynced.md) left.

**Fix.** Where nothing ran, `down` syncs every file of the folder (`Chip.syncFolder`), but for [those that it may not read](n148-down-fails-on-lost-and-found.md).

**Test.** `TestDownSyncsACopyThatWasNeverStarted` in test, which needs root.

**Cost.** A `down` of a chip that is down already syncs each of its files, which are usually clean.

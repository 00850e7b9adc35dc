# q3: output was shown that was on no disk

**How it showed.** On a thin device whose pool was full, the syncs of all three seats of a kernel failed. The client got a random number of that kernel all the same, and another one after a loss of power.

**Found by** a model that tested the core on one host at 0b1bbdee.

**Cause.** Linux reports a failed write-back once. The rescuer opened the same files anew, its syncs returned 0, and the flush counted them. Chunks, and the checkpoint that `down` syncs with `crash`, trusted a late sync in the same way. Injected errors had hidden it, since they fail every call.

**Fix.** A sync by anybody but the writer counts only once the bytes have been read back past the cache (`diskio.Confirm`). [The decision](../failed-write-backs.md) has the options.
Found on the way, and mended too: a failed instance's unsynced entries were left to the cache alone; a seat that joined again never synced the tail of its old log; a chain was synced through a new descriptor, so another could take its one error;
a log was cut behind a new chunk that was already damaged; and the name of a new key was not synced.

**Test.** `TestWhatADeviceDidNotTakeIsNeitherConfirmedNorLost` in test and `TestNoSyncHidesAFailedWriteBack` in instance, on a device that really fails. In the simulator, whose disks now fail as Linux's do: `TestNoOutputRestsOnAFailedWriteBack`,
`TestLogsOutliveAFailedWriteBackAndTheCache`, `TestAChunkThatTheDiskDroppedIsWrittenAgain` and `TestNoLogIsCutBehindAChunkThatIsDamaged`. `spec/stable` has the variant `sync-again`.

**Cost.** Each chunk is read once from the disk after it is synced, and once more after a restart, in the background. With `power` on one host, each write to a log is copied and summed once more. With `crash`, `down` reads the checkpoints back.

# v4: `fsync` of stdout succeeded after the client had failed to write it

**Found by** a model that tested clients and connectors at 0b1bbdee.

**How it showed.** `dd conv=fsync && rm source` onto a full disk removed the source.

**Cause.** The client went on answering after a failed write, and any answer counted as a success. So did having no client, even for a job that ends with it. `O_DSYNC` was ignored, and an `fsync` by the file's name did not cover the stream.

**Fix.** The answer carries the output's first error, for good. A client that leaves the output to the next says so, and `fsync` then waits. With no client the chip stands in for the disk only if the job outlives its client and the transcript has every byte that the host has not synced, which it then keeps.

**Test.** `TestNoSyncSucceedsForOutputThatAFullDiskHasRefused`, `TestNoSyncSucceedsForOutputThatADeviceHasLost` on a device that really fails, and `TestFsyncWithNoClientCoversOnlyWhatTheChipKeeps`.

**Cost.** In those two cases a job is `blocked` until `attach`.

**Tried and dropped.** To make every `fsync` with no client wait. A job would then no longer finish without its client, as the manual promises and `TestAnOutputThatWasSyncedIsCarriedExactly` needs, though its bytes are safe on the chip.

**Left.** `sync(2)`, which can report nothing, does not cover the streams.

# N15: the notes that expose two old disks were lost with the power

**How it showed.** As in [K1](K1-rollback-hides-two-old-disks.md), but on ext4 that was shut down without a flush. `up` ended with 0, and a confirmed write was gone.

**Found by** a model that listed the limits of 0.4.0.

**Cause.** The notes in `stable/` were never synced, so up to half a minute of them could go.

**Fix.** A client sees an entry only once the note that it is stable has been synced (`awaitNote` in `replica/gate.go`). The note cannot share the sync of the logs: it would then outlast an entry that was torn, and a plain loss of power would be refused.
A note that fails, or takes over a second, is not waited for. Otherwise one bad disk would hold up all output.

**Test.** `TestTheNotesOfWhatWasShownOutliveThePower` in test.

**Cost.** On one host with `power`, all that goes to a client waits for two syncs in a row, and not one. On 4 cores of a busy machine, with 8 kernels on ext4, in two runs each:

| | before | after |
|---|--:|--:|
| a line through `cat`, median | 1.9, 2.1 ms | 2.9, 2.9 ms |
| `exec true` | 23, 24 ms | 25, 23 ms |
| 300 MiB of output | 1.8, 1.7 s | 2.4, 2.0 s |

Each round trip to a live folder's server pays that sync too. That and the build were not timed.

To sync the note at once and not wait would cost no time, and leave only the last sync's worth of output unguarded. It would not end the loss, so it lost.

**Not mended.** On many hosts, and with no loss of power, two old disks are still [beyond any fix](k12-two-old-disks.md).

# cf2: a new server took writes to different bytes for a conflict

**Showed** The host and a job each rewrote their own eight bytes of one file every 3 ms, and the server was killed three times. The job ended with 125 and a needless copy in 6 runs of 6. Nothing was lost.
A change of a packed file that an upgrade carried did the same.

**Found by** a model that [tried to break 0.4.0](../trying-to-break-0.4.md#after-77dde77d). The second was known from [packs](../packs.md).

**Cause** A merge needs the bytes that the chip had before its write. A server follows those in a view, which died with it. An archive did not say in which pack a file's bytes are.

**Fix** The ledger has the views of files that are written in place, each in the same record as its Result. A Result with no view ends it, so one from a server that knows nothing of views does too.
An archive has the pack, in two fields that older readers skip. The same runs then ended with 0 and no copy, 6 of 6.

| option | why not |
|---|---|
| Send the old bytes with each write | The home would have to read before it writes, which can wait, and a store through a mapping has no such moment |
| Record every view | Each output of a build would be written twice |
| Rebuild the view from the chip's journal | That has only the last second |

**Tests** `storage/folder/view_record_test.go`, `TestAnUpgradeMergesAChangeOfAPackedFile`.

**Cost** Writes in place go to the ledger too, until a view has 1 MiB. That was not timed.

**What is left** A needless copy and 125, never a loss:
- The machine has rebooted. The bounds of 1 MiB and 16 views have gone since: see [ra7](ra7-writers-of-different-bytes-fail-through-a-killed-server.md).
- A job has made the file, and the host's first write to it falls beside the kill.
- The server died between its record of a write and the write. That cannot be told from a write that the host has undone, so no right answer can be had.

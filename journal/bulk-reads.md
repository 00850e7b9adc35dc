# Reading a large file from another kernel

## The problem
`dd bs=1M` read a file of 256 MiB at 18 to 29 MiB/s from any kernel but its own. The aim is 400. The guess was that each run of pages is a round trip, with nothing asked for meanwhile.

## What was tried
Random bytes, 8 kernels with `power`, 8 cores of a busy host. Milliseconds for a whole `exec`, of which about 30 are not the read. Each figure is one run.

| | 8 MiB | 32 MiB | 256 MiB | 256 MiB with `crash` |
|---|--:|--:|--:|--:|
| on its own kernel | 28 | 38 | 96 | 89 |
| from another, with the new commit | 130, 126 | 507, 401 | 3,650 | 2,440 |
| and up to 8 MiB asked for ahead, in runs of 512 KiB ([the patch](experiments/read-ahead/streamed-runs.patch)) | 114, 107 | 322, 330 | 3,740, 4,090 | 2,050 |

**The guess was wrong.** The new commit alone brings it to 70 MiB/s. Asking ahead gains up to a quarter on small files and nothing on a large one, so it was left out.

The read is bound by CPU, about 29 ns a byte in four processes: 9.7 in the reader's, 6.7 in each keeper, and 5.9 in the file's. No function has a tenth.
- Each byte is an entry of the reader's log on three seats, and then part of its checkpoint.
- A log that is rebased on a checkpoint is written anew with its whole tail. Under a stream that tail is long, and encoding it again was the largest item, about a sixth of all.
- Buffers of megabytes are allocated for each record, and given back to Linux between them: page faults and the collector were each about an eighth.

At 400 MiB/s the reader's loop has 2.4 ns a byte, which is about one read from a socket and one write to a file. So the bytes must not be entries: a grant would have to name
contents that are stored once, as a file of the image is. That was not built.

Since then every message of 8 KiB or more is compressed. A file of one repeated line is now read at 408 MiB/s, which says nothing of other files.

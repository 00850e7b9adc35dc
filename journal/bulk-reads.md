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

## The second attempt
By then a file with chunks was read by stretches of 256 KiB, one at a time, and the reader kept no copies. It still made 60 MiB/s, for 30 ns a byte.
MiB/s for 256 random MiB of a volume, on 8 kernels and 8 quiet cores, with `power`. Others used the disk.

| | `--host-memory 8g` | the default, of 125 GiB | CPU, ns a byte |
|---|--:|--:|--:|
| before | 54 to 63 | 58, 62 | 28 to 30 |
| up to 4 MiB asked for ahead | 58 to 65 | | 32 |
| and checkpoints spaced by 16 of their tails, with buffers sized at once | 73 to 129 | 119 to 210 | 12 to 19 |
| not kept: 8 MiB ahead, and 8 MiB in flight on a channel for 2 | | 152 to 185 | 13 |
| on tmpfs, before | 78, 81 | | 25 |
| on tmpfs, after | 174, 175 | | 16 |
| with `crash`, before | | 113, 119 | 18 |
| with `crash`, after | | 194, 197 | 16 |

Asking ahead again gained nothing by itself. A checkpoint was due after 4 MiB of log, and 5 to 27 MiB came in the 30 to 300 ms that one took to be stable. So they followed each other at once,
and every byte was in some tail, which `append` then copied five times over. Now the log may run longer for 2 s after such a checkpoint, within `LogRoom` and a 128th of the disk's room.
With 8 GiB that is 36 MiB, so two fifths of the bytes are still written twice. The spacing and the buffers were not timed apart; in the profile, growing those buffers was 1.4 s of 9.

A large file that has no chunks is now read by stretches too, the first time that a kernel goes through it in order. That keeps clean copies out of its checkpoints. A second pass fetches pages, as before.
Files of 24 MiB went from 72 to 104 MiB/s, to 110 to 193.

**The roofline, and the miss.** This disk writes 750 MB/s, and each byte goes to three logs: at most 240 MiB/s. Each of the four processes spends about 3 ns a byte, nearly all in copies
and checksums of 0.2 to 0.5 ns each: at most 300 MiB/s. So 400 cannot be had through the log.

Naming the bytes by a hash was again not built. A file of the store needs a synced second copy before a log names it, which makes 360 MiB/s the most on this disk. Each read would also leave its size twice over
as garbage, and so bring on a census for every 64 MiB. To copy nothing, the reader would have to read the home's chunks under a lease that lasts until its next checkpoint, on seats that are not its own ([volumes.md](volumes.md)).

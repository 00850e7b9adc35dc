# ad6: many streams at once take a small host past `--host-memory`

**Open.** test/open/ad6-streams-pass-host-memory shows it.

**How it showed.** With no fault, 8 kernels and `--host-memory 400MiB`. Six kernels read a file of 200 MiB from a seventh, or each of the eight passed 100 MiB through `cat`.

**Found by** a model that followed up K88, at 6d5399bb. K88 itself was no bug: see [volumes.md](../volumes.md).

**Cause.** A stream's bytes are in the heap of each seat many times over: in its log, the journal's buffers, what is kept until a sync, the queues of sockets, checkpoints of kept output, and as garbage.
Each of those has a bound of some MiB that knows nothing of the host. Guests' pages make way for them, but they cannot go to a disk themselves.

**Tried.** These are single runs on three busy cores, with the MiB that the host held at most.

| | readers | `cat` |
|---|--:|--:|
| before | 1,039 | 796 |
| logs and the collector's ballast follow the host's memory (kept) | 644 | 725 |
| and on a full host each large process frees its garbage (kept); half the bytes | | 571 |
| and there each kernel takes only 2 MiB of mail a second; half the bytes | 397 | 555 |

The last was not kept. It bounded nothing for `cat`, which was slower than that already, and a host that stays full would crawl for good.
Nor does a tighter collector help: with `GOMEMLIMIT=16MiB` the reproducer had not ended after 150 s, where it took 27 and held 445 MiB without (one run each, on crowded cores).
Nor does `GOGC=25`: with eight `cat` on a host of 256 MiB the peak was 356, where it was 375 and 388 (single runs). Each instance then holds about 30 MiB and each keeper up to 80, where an idle one holds 3.
A heap profile near 270 MiB found 12 MB alive in an instance (kept output, encoded messages, entries, the pipe: 1 to 2 each) and 22 in a keeper (7 kept for the journal's files, 4 of its buffer, 7 of entries). So no single bound would do.
A fix needs one budget for all the bytes that a host has under way, from which the credits of channels are taken.

**Test.** None for what was kept.

**Cost.** With under 512 MiB of `--host-memory` for each instance, logs are shorter, and so checkpoints more frequent. With under 160, so are collections.

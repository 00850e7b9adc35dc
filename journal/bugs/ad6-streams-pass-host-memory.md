# ad6: many streams at once take a small host past `--host-memory`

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

**A wrong guess** was that a fix needs one budget from which the credits of channels are taken. Every stream already has credit from end to end, and all that the seats hold follows from that.

**Fix.** A stream has a 256th of its kernel's share under way, from 64 KiB to 1 MiB (`node.Core.UnderWay`). The steps, with the MiB that a host of 256 held at most, in single runs on two cores:

| each with those above | 8 `cat` | 24 `cat` |
|---|--:|--:|
| before | 442, 430 | |
| stdin, stdout, files, `logs` and reads ahead keep to that; huge pages take a quarter of a share at most | 243 | 275 |
| (not kept) `GOGC=25` while the host is full, or always | | 244; 247 |
| while the host is full, a large process gets a limit of Go's just above what is alive. Only a limit makes Go give back free pages at once | 218, 229 | 215, 257 |
| kept output leaves 3 MiB to streams (now 2, which `TestKeptOutputFitsInAKernelsShare` needs), and a job's least is what it has under way | 181 | 191 |

The last also halved the time, from 45 to 23 s, since each checkpoint had written that output again. Seven readers of a file of 60 MiB held 204 before the last step.

That credit was less than one write to a file, which a client holds until it is whole. So `cat >file` hung on a small host, as an independent tester found.
The rest of a write now needs no credit (`TestLargeCallsOnStreamsOfASmallHost`).

**Test.** `TestStreamsKeepToTheHostsMemory`. It counts the chip's processes, as the reproducer did, and not the clients, which are their user's and may be on any machine.

**Cost.** With under 512 MiB of `--host-memory` for each instance, logs are shorter, and so checkpoints more frequent. With under 160, so are collections.
A client gives credit back from 32 KiB on, where it was 256. On a small host a job keeps less of its output.

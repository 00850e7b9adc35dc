# Large heaps: checkpoints, `-j256`, and all of LLVM

`build`'s compilers end before their first checkpoint. One of LLVM's runs for 10 s and holds 400 MB, and a few run for minutes and hold 2 GB.
Unless a figure says otherwise, it is from 256 kernels on one quiet virtual machine of 8 AMD cores.

## Checkpoints
They took 15% of a compile's CPU, and we took that for the price of a stall of 3 s. It was not. The rule that a checkpoint may cost a quarter of the work had quietly
spaced them 5 s apart, and a kill stalled a compiler's neighbours for up to 6.7 s. So they had to come twice as often, for no more.

One compile, saved every 2 s, was dumped and taken apart:

| of the pages that the kernel called dirty | MB |
|---|--:|
| all | 2,018 |
| the same as before: a window is opened for writing 128 KiB at a time | 1,076 |
| changed | 395 |
| new | 436 |
| the changed and the new, counting only pieces of 256 bytes that differ | 609 |

So "the same heap again and again" was mostly pages that nobody had touched. Half of the rest is new, and any design that bounds the replay must copy that once.

| option | | |
|---|---|---|
| **Compare a digest of each page with the last one written** | 0.07 ns a byte, and 59% fewer bytes | built |
| **Pack a page word by word, against recent words** (`block.go`) | 24 to 33% of the size at 0.45 ns a byte. S2 gives 24 to 32% at 1.3, and in blocks of 64 KiB 22 to 29% | built |
| Only the significant bytes of each word; only its bytes that are not zero; its difference from the last pointer | 38 to 48%; 36 to 47%; 31 to 41% | tried on the dump |
| Write only the pieces that differ | 27% fewer bytes, or about 3% of the CPU. A load would read each page several times, and the load is what limits the interval | tried on the dump |
| Ship to one backup only | about 2.5% on one host, and more on many. The stall would depend on who wins the election | not built |
| Leave the heap out, and run the compiler again after a take-over | free, but that compiler stalls for as long as it had run, and each process needs a log of its own | not built |

A load was 14 µs a page, much of it in getting fresh pages from the host. The pages are now read side by side, and the time that a load will take is counted against the replay.

That machine's speed changed threefold within the hour, so only neighbouring runs compare. Ten kills of a compiler's kernel each, and the longest silence of a guest beside it:

| s | least | median | most |
|---|--:|--:|--:|
| *while it was slow:* before | 1.3 | 3.3 | 6.7 |
| twice the checkpoints | 0.9 | 2.9 | 4.7 |
| and pages read side by side | 0.8 | 2.6 | 3.1 |
| *while it was fast:* before | 0.7 | 3.9 | 5.4 |
| all that, and pages packed side by side | 0.4 | 1.5 | 3.2 |
| and a large heap's bytes counted as a quarter, not a third | 0.3 | 0.9 | 2.0 |

| 54 objects at `-j8`, in turn | before | after |
|---|---|---|
| CPU, s, while it was slow and a compile took 11 s (the first step only) | 584 | 585, 580 |
| CPU, s, while it was fast and a compile took 3.5 s | 187, 192, 192 | 199, 201, 199, 200 |

So checkpoints are no cheaper than they were: each costs about half, and there are twice as many. On the fast machine most compilers used never to be saved, and the bound costs 5%.
A profile of the first step gave them 16% of the CPU: 2.5 for packing, 0.9 for digests, 3.5 for new pages of the host's file cache, and the rest for writes, sockets, naming every page, and faults afterwards.

### A second look: the stall halved, and the cost stayed
Beside a compiler of 0.8 to 1.2 GB a kill still cost 4 to 6.4 s. Timing its parts showed that both rules were wrong. A load took 0.9 to 3 s, on small pages and three threads. And a delta took a tenth of a second, where
the rule thought that it cost 0.7, and so waited three.

| option | | |
|---|---|---|
| **Load onto huge pages, laid out by address, on eight threads, and check the chain meanwhile** (4ad0106) | 0.25 to 0.4 s for 0.8 to 1.5 GB. About 1 s where the virtual machine has not touched the memory lately | built |
| **Count a heap's bytes for what they cost** | a checkpoint of 1.5 GB every 2.4 s with a discount of 10. It is now 16, which was not timed | built |
| **One backup gets the large checkpoints, and the seat with least to replay takes over** (heir.go, 0b67d42) | a third fewer bytes written, and half as many sent. The old objection, that the stall would depend on the election, is met by yielding | built |
| **Let a heap's chain grow to three times its size, keep the packers' buffers, and number no frame that has one pointer** | under 1% each, by the profile | built |
| Save no heap: a checkpoint only when it is cheap | 18% less CPU. The stall is as long as the compiler has run, which for LLVM is up to minutes | tried, by a switch that was not kept |
| Pack with AVX-512, keeping the bytes that are not zero | 3% for packing would go, and half as many bytes again would cost half of that | not built |
| A checkpoint that stays on the host, for its keepers to read | nothing to send, but instances would share more than sockets, and it is no help when a host is lost | not built |

| the longest silence of a guest beside `PassBuilder.cpp`, at 0.8 to 1.5 GB, on 8 cores | s |
|---|---|
| kill, before | 4.2, 5.2, 4.4, 6.4 |
| kill | 0.8, 1.1, 1.0, 3.4, 1.4 |
| pause | 2.1, 2.6, 1.9, 2.0, 3.5 |

Both runs over 3 s were at 1.5 GB, and with the discount of 10. Beyond about 2 GB the rule of a quarter still breaks the bound.

| 24 objects at `-j16` on 16 cores, in turn | CPU, s | written, GB |
|---|---|---|
| both backups and the old intervals, as at b73862a, but with the rest | 156, 163 | 7.8, 8.1 |
| now | 157, 155 | 5.2, 5.1 |
| no heap saved | 127, 128 | 0.3 |

So **we found no design that avoids the trade-off.** What one backup saves went on saving large heaps more often. Checkpoints take 18% of the CPU, and we pay that for the stall.
A profile finds only 12: 3.3 for packing, 3.0 for writing two files, 1.2 for digests, 1.0 for encoding, and about 3.5 for sockets, threads, garbage and showing pages again. We guess that the rest is the compilers' own
time, after hundreds of megabytes have gone through the caches that they share.

All the same the bar may now be met, since the translator and huge pages have gained. On 16 cores, with all of them busy, 26 objects drawn at random took 27.4 s each under qemu-user and 5.0 s on the chip: **5.5 times.**
That flatters it, since qemu-user had not finished the two longest of 28 when it was stopped, and long compiles pay most for checkpoints. The chip's memory was 6.7 GiB, and qemu-user's 11.7, on a shared host.
On 32 quiet cores, 63 objects of 64 gave 5.5 times too: see [performance.md](../docs/performance.md).

## A disk that never stopped growing
Half an hour into LLVM, six hosts held 90 GB for 60 compilers. A chain was replaced only at the checkpoint after the one that found it mostly garbage, and a kernel whose compiler had ended took none.
So every kernel that had ever run one kept it, three times. Now a machine says how large it is, and one that has halved starts a new chain at once. Its free pages go back to the host within a second, unless it computes on.

## `-j256`
Equal turns let every compiler grow, and hold its memory for eight times as long. Now those above 64 MiB queue, oldest first ([turns.go](../internal/replication/cores/turns.go)).
It is only an order: a core that is free goes to the next, and each gets a turn every 2 s. Threads that share memory across kernels never queue, since one may hold a lock. Nor does a process that has
run for minutes, or it could keep its place for ever.

| 54 objects all at once on 8 cores, one run each | wall, s | CPU, s | memory, MiB | disk, MiB |
|---|--:|--:|--:|--:|
| equal turns, and the old chains | 116 | 770 | 13,107 | 17,224 |
| the queue | 115 | 710 | 8,073 | 3,751 |

`tree` itself was run only on 8 cores, and on samples. qemu-user is 7.2.

| | objects | an hour | against qemu-user | memory, MiB | disk in each half, MiB |
|---|--:|--:|--:|--:|--:|
| `-j8`, before all this, on another machine | 54 | 2,636 | 4.68 | 7,301 | 4,722, 5,720 |
| `-j8` | 87 | 3,010; 2,914 | 3.72 | 6,220; 7,744 | 4,412, 4,479; 4,555, 4,399 |
| `-j256` | 87 | 2,562; 2,580 | 3.17 | 12,097; 12,336 | 4,306, 6,256; 3,877, 5,185 |
| `-j8` | 17 | 1,684 | 3.87 | 5,718, and qemu-user 3,120 | 2,828, 1,702 |

So `-j256` keeps 85 to 89% of the rate, and 4 times qemu-user was missed then. qemu-user's memory was read wrongly in all but the last row, beside a chip that was shrinking.

## Files that nobody uses
| option | |
|---|---|
| Keep files' frames in a file on disk, and let Linux page them | not built: a full disk would be a SIGBUS, and it is a fourth copy |
| **Read them back from the checkpoint, which has them anyway** ([shed.go](../internal/kernel/vm/shed.go)) | built. A take-over need not load them either |

Shed pages still count against the chip's memory: otherwise a refusal would depend on when checkpoints were taken.

**Wrong guesses.** A `cp` was never saved at all, since it wrote faster than the rule of a quarter allowed; but new pages of files must be saved some time, so waiting for a cheaper moment gains nothing.
And text packs to half word by word, which passed for good, where S2 makes it a fifth. Two readers of a frame's bytes were missed, so the field is now out of their way, and the simulator sheds at every checkpoint.
Sweeping at every checkpoint and trim shed what had been read a second ago: `bench toolchains --parts git-grep,git-status --kernels 1` brought back 435,000 pages. Now a sweep waits for 10 s or 512 MiB more, and all goes only after 15 s of idleness.
That run brought back none up to its last sweep, and fewer than 20,000 in all (293,000 with a bound of 128 MiB), but held up to 1.1 GiB of files. The `cp` below was measured before this, and will peak higher.

On the default chip, on a busy host of 32 cores, one `cp -r` wrote 20,860 MiB in 44,933 files in 29 s, and `diff -r` found them equal in 50 s. The chip's memory peaked at 5,704 MiB, and was 2,734 at rest, which is records.
Its disk was 11,950 MiB, and 16,015 after the `diff`, since each checkpoint names every page again. Those files are text that compresses to a fifth. Files that do not compress take three times their size.
A file also costs about 5 KB of memory, however small: a quarter of a million, with 3.8 GB, left 2.8 GB.

## All of LLVM
[The recipe](../guest/workloads/README.md#the-whole-of-llvm) was run on virtual machines of 8 cores and 32 GiB, with durability `power` and an instance killed every minute. The first three runs did not end as one job. [The fourth did.](#in-one-job)

| run | hosts | how far | |
|---|---|---|---|
| first | 6, `-j60` | 2,600 of 3,965 steps in 26 minutes | killed for memory: see below |
| the same folder again, on a later build | 6, `-j60` | the other 1,366 steps in 26 minutes | That clang and lld compiled and linked a C++ program, which ran. In a job of its own on one host, `clang/test/Preprocessor` had 327 passes, 8 unsupported, and no failure. The build folder is 3.7 GB |
| from nothing | 9, of which two were lost, `-j108` | 3,958 steps in 31 minutes after 2 of cmake, with 29 kills and no failure | We stopped it in the last links, since our time on the machines was up. The hosts' peaks were 9 to 13 GiB of memory and 8 to 11 GiB of disk |

One more run ended after seven minutes, when its client's disk was filled by two chips at once.

- **The first run was killed for memory** after 25 minutes, on six hosts of which four were two thirds empty. Each host was sent as many compilers as the next, so they piled up on the slowest. Now a child goes where
  the last one ended ([vacated.go](../internal/kernel/proc/vacated.go)).
- **A host was lost** in the last run, not on purpose, and two of its kernels replayed for over two minutes. After the second loss one took over seven. Their keeper had never finished copying a checkpoint: the network carried less than eight compilers a host
  made, and a leader waited only 5 s before it began the next. It now waits for as long as the copy takes at about 5 MB/s.
- **Links took 100 to 300 s for 10 s of computing.** A linker reads its archives in no order, and fetched fewer than three pages a message. Once a sixteenth of a file has come, a fault now brings a megabyte:
  4,416 messages for 20,604, in a link of 208 MB.
- **Two linkers also wrote their output from afar,** in 17,000 round trips each. They must have been moved after opening it. We could not make that happen again, and it is not mended.
- **A program that was just built is slow to start on a kernel that has not run it:** 5 s for clang, whose pages come from another host. One test that starts clang hundreds of times had not ended after eight minutes.
  As a job of its own, which reads clang from the folder, the whole directory took 19 s on one host.

### In one job
Five hosts, `-j60`, with the heir and four chunks in flight, but still the slow load and the old rules. The folder lacked six directories of `llvm/test`, which the build does not read.

| | |
|---|---|
| taking the folder in; cmake | 18 s; 83 s |
| ninja, 3,965 steps | 38.6 minutes. The last nine were the links and one compile, `CGBuiltin.cpp` |
| that clang and lld make a C++ program, which runs | 7 s |
| `clang/test/Preprocessor` | 327 passed, 8 unsupported, none failed, in 457 s, **but only with help:** see below |
| the whole job | 54 minutes, and 3 more to copy 3.7 GB back. Its status was 0 |
| each host's peak | 10.5 to 12.2 GiB of memory, and 8.2 to 9.1 GiB of disk. Each sent about 220 GB |

An instance was killed and restarted every minute. The 53 kills made 53 take-overs, and there was no other. For the first 50, from the kill until the kernel had been replayed:

| s | to 1 | to 2 | to 3 | to 5 | to 10 | more |
|---|--:|--:|--:|--:|--:|---|
| kills | 10 | 12 | 11 | 8 | 5 | 11.3, 13.3, 17.2 and 26.6 |

That is no longer minutes, but **both 3 s and 10 s were missed between hosts.** In ten of them the stand-in yielded to the restarted instance. The two worst of those replayed for 13 and 26 s from the leader's *own* checkpoint, so the leader had put checkpoints off,
as it does for a backup that is still copying. It then waited for the spared backup too, which got a whole chain each minute, and for the copy of a heap that had gone. It now does neither, spares for ten minutes, and has eight chunks in flight.
None of that, nor the faster load, has been timed beside such compilers on real hosts. An heir that cannot keep up still holds checkpoints back, for up to 48 s a gigabyte.

**The tests are slow for another reason than we thought.** The script gave them 330 s, in which 312 of 335 ended. It then ran them again on eight kernels of one host, which was little better, and for the last test we set one shell's affinity from outside.
We had blamed the fetching of clang's pages, and had a job's own program go back to the kernels where it last ran (5ad4baa). In the simulator that takes 15 kernels of 32 for 19, and it has no test.
But while that last test crawled, no page moved. `clang -###` writes its output a few bytes at a time, to a pipe on another kernel, and between hosts each write is a round trip: about 15 s a run. On the pipe's kernel it took under half a second.
A process is [drawn](placement.md#a-process-that-only-calls-one-other-kernel) to such a kernel only after a call for each of its pages, and these end first. That is not mended.

Nor are the linkers. Four links took 208 to 314 s, and one was seen to take three minutes over a second of computing. Linkers were also seen to share kernels with compilers, while three quarters of the kernels were idle. A kernel counts as busy for only 3 ms
after its thread begins a call, which between hosts is less than the call takes. That may be how a linker comes to be moved away from its output.

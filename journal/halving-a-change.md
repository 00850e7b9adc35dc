# Halving the cost of a change

## The problem
A change of the day costs about 9 µs on EPYC, and its floor was put at 3. **The aim was half, and it is missed: a change is about 5% cheaper.**

## Where it goes
One profile of the day on 256 kernels and 32 virtual EPYC cores, with the first two changes below. It cost 9.8 µs, on cores that waited for the host's.

| | share | floor, µs | now, µs |
|---|--:|--:|--:|
| guest code | 5% | 0.4 | 0.5 |
| the kernel: local calls, faults, the core, timers, `fork` and `exec` | 23% | 0.65 | 2.2 |
| the kernel: files, and serving messages | 21% | 0.75 | 2.1 |
| moves | 8% | 0.15 | 0.8 |
| the leader: its Go code, sockets, log and sleep | 27% | 0.6 | 2.6 |
| the look for rot, and stamps | 2% | 0 | 0.2 |
| keepers | 10% | 0.25 | 1.0 |
| the collector, the scheduler, interrupts and the rest | 4% | 0.2 | 0.4 |

The rows of the kernel are split by estimate. Across all rows Linux is 22%, the codec 7% and allocation 6%. The dearest line of Go has 0.6%, and most of the next hundred are a first load from some record.
The same local calls take about 1.2 µs when the caches are hot. **So the result is three times its floor, and no part of the rest can be had in one piece.**

| a second, in another such run | thousands |
|---|--:|
| windows | 29 |
| messages: of creates; to and from tables; of traded regions; moves | 45; 33; 29; 6 |
| sends: from leaders to keepers; from keepers; acknowledgements that found no ride | 44; 102; 18 |

## What was built
*Pairs* are two chips of 8 kernels at a thirty-second of the day, at once on the same three cores of a crowded host. Benchmarks ran in the same way on one core, and their user time includes their set-up.

| | gain by itself | how it was timed |
|---|---|---|
| **A streak of quick calls** is served in one loop, which looks once at what only a task can change. The registers stay in the core ([quick.go](../internal/kernel/quick.go), [stint.go](../internal/riscv/stint.go)) | 0.13 to 0.2 µs a change | `BenchmarkBursts/hot`: 2.80, 4.99, 4.33 s for 3.06, 5.66, 5.02 |
| **A paced leader sends its second backup the entries as mail.** Raft's own append had woken a keeper five times a second, and the answer the leader | about 2%, within the noise | pairs, `--without quiet-chores`: 10.8, 10.2, 10.6 µs for 10.7, 10.6, 10.9 |
| **A file that moves leaves its last zeros behind.** Eight bytes of a memfd had gone as a page | 8 KB of the 46 that a move allocates | `BenchmarkMoves`: 16.1 s for 17.5, with the streak |
| **No `fstat` before a write that comes within 20 ms of the last.** It was 10, and a full host's slack is 13 | 0.2% | its part of a profile. Another program's write between two such is now left to the scrub, as for any busy log |
| Sockets are read by `recvfrom`, which skips the layer of files | not seen | |
| all | 3.5% | pairs: 9.9, 10.2, 11.0 µs for 10.2, 10.9, 11.1 |

| `day` for 10 s on 256 kernels and 32 virtual EPYC cores, in turn | before | after |
|---|---|---|
| µs a change | 11.5, 9.73, 9.73 | 9.15, 9.53, 8.95 |
| millions of changes a second, flat out | 1.38, 1.65, 1.63 | 1.76, 1.71, 1.99 |
| p99 of a create, ms | 746, 121, 128 | 119, 135, 117 |
| seconds for which the cores waited for the host's | 16.2, 4.0, 6.0 | 3.7, 6.4, 1.3 |

The cost follows that waiting. Runs that waited alike differ by 6% and 2%. `workday` and `bursty` were not timed.

A streak is invisible, as each quick path is. `TestStreaksAreInvisibleToTheTranslator` fails if a result is lost at its end, and both that and `TestQuickPathsAreInvisible` if it outlasts its slice.
Neither fails if it passes a task that is ready, since their calls wake none.

**The wrong guess** was that the streak would gain the 5% that a patch had, which kept no account of ticks. To copy the registers was only 0.6%, and the account must still be kept for every call.

## What lost
| | result |
|---|---|
| One socket for all of a leader's mail, in no epoll ([mailbox.c](experiments/halving-a-change/mailbox.c)) | Thousands of cycles for a window's reads: 30, 26, 23 for 45, 25, 24. For a send: 9.6, 11.5, 12.7 for 14.7, 14.2, 14.0. That is 0.5 to 2% of the day, and rests on Linux never splitting a short write |
| The same with datagrams, which are never split | 37, 29, 26, and 10.7, 12.8, 13.2 |
| An epoll for mail that is not nested; keepers that do not watch their ends | nothing, in the same program |

## What was only reckoned
| | at most | why it was not built |
|---|--:|---|
| The leader logs lazily, and both keepers make the quorum | 3% | Each message would then pass both keepers, and their sends and its reads are 6% |
| The leader's log in a shared mapping | 1.5% | Every reader of a log would need a second source, and a full disk would be a `SIGBUS` |
| A small `mmap` gets its first page at once, once that is a habit | 2% | `mincore` and the count of faults would be wrong for the mapping that breaks the habit. Only large processes bear that today |
| Generated codecs | 1% | Half of the codec's time is allocation and first touches, which they would pay too |
| Pools of records for moves and messages | 2% | What was freed a window ago is as cold as what is new. They would save only the allocator's own records |
| A wide thread's create passes through both homes | 1% | It saves 8,000 messages of 132,000. The close must still wait, or another open could miss the lowest descriptor |
| A longer wait for an acknowledgement to find a ride | 1% | That wait bounds how long lost mail goes unnoticed |
| `epoll_pwait2` in place of a timer's descriptor | 0.6% | It needs Linux 5.11 |
| Watched files are locked in memory, and need no look for rot | 2% | The limit is mostly 8 MiB, so both ways would be needed. `getrusage` is two thirds of the look, and a thread's own count misses the faults of others |

**On a host that is half idle, a saving is partly spent again.** The slack follows how busy the host is, so a cheaper day has more windows. The day alone has about 8 ms, and [cost 16% less with 13](the-number.md).

## What is left
Each window touches some thousands of cold lines, and each thread of a wide process needs 55 round trips a second, which keeps the windows at 13 ms. Half the cost would take half the windows, and so
about one round trip for a create and one for a trade. We found no way to the first that keeps the lowest descriptor.

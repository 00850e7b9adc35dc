# A build's critical path: oldest first, and fewer round trips

## The problem
Builds left cores idle, alone and beside the day. We logged every call that waited, with its messages, in a quarter of `build`: two of Lua and one of zlib, on 64 kernels and 8 virtual Xeon cores.
That host's speed drifted by a third, so the figures that count are idle time and messages.

- **The tail.** `lvm.c` takes 4 s of a core, and begins in the first third. With equal turns it ended last, and for the last fifth of the batch at most four processes ran.
- **`configure`** took 5.2 s for 1.3 s of work. An empty `cc1` for RISC-V is 62 million instructions and a probe 140 to 185, but a computation was fresh for only 100.
- **Beside the day, hints were lost.** A window that wakes a sleeper takes the compiler off its core, and the hints were those of the thread on the core. So a kernel that waited for its turn was neither fresh nor bulky.

## The order of turns
A model with the log's sizes, for ten builds on 32 cores of half speed, where perfect packing takes 14.2 s:

| order | s | |
|---|--:|---|
| equal turns | 18.0 | as it was |
| **oldest first** | 17.0 | chosen: it is the queue of [large compilers](large-heaps.md#-j256), from 8 MiB on and for 30 billion ticks |
| least work behind it first, inherited from parent to child | 17.8 | zlib catches up, and `lvm.c` begins later |
| oldest first, and the eight oldest have cores with no loops | 16.4 | not built |

A `configure` of half the length gave the model only 4% more, and with equal turns it lost 10%.

## Round trips
A compile waited for 19. Beside the day each takes 2 to 10 ms.

| change | what it gained by itself |
|---|---|
| A name that is made with `O_EXCL` in `/tmp` is granted to its maker. Its loan never lasted, since every compiler's `stat` takes loans back | 4 of the 19. A batch's lookups went from 2,194 messages to 1,222 |
| A kernel remembers the last descriptor that was no terminal | 1 of the 19, and sometimes 2 |
| A shard of `/tmp` that seldom changes [announces](../internal/kernel/fs/announce.go) each change, and the home dates it. There is then no report, publication or poll | 1,955 messages became 564. A `stat` takes one round trip, and stays exact |
| A kernel counts as taken while its thread waits for a name. A second `gcc` had been sent there, and one `cc1` then wrote from afar | Not counted apart |
| A small tool that has made a file is not moved for 16 million ticks, and a child goes where a sibling of 2 million has ended | `ar` and `ranlib` had made up to 209 remote writes each. The one batch that we read afterwards had no such run |

Not built: to send the publication behind the create (5 hops, where an announcement takes 4), and to date a change by its report, which makes a `stat` without a shard less exact.
The test of such a `stat` found an old hole: a rename that changed nothing was published, and spared the next change its wait.

## The result
| | before | after |
|---|---|---|
| alone, three batches each, in turn: s | 8.9, 8.7, 8.8 | 9.1, 8.2, 8.1 |
| idle, % | 13, 14, 13 | 11, 7, 8 |
| beside a quarter of the day: idle, % | 8, 9, 4, 6 | 4, 5, 4, 5 |
| `configure` in a batch alone, one run each, of which the first had forced moves: s | 5.2 | 2.9 |

The later runs have the [translator's changes](translator-sixth-look.md) too, and others to the instance. Nothing here was run at full size.

## What is left
| % of a batch's CPU, alone | |
|---|--:|
| generated code: `cc1`; the C library; all else | 67; 6.5; 3 |
| loops, logs, sockets and Go's scheduler | 8 |
| guests' faults, frames and windows | 4.5 |
| system calls, `exec` and exit | 3 |
| entering generated code, and the interpreter | 2.5 |
| checkpoints | 2.5 |
| checks of mapped files; 3 on a new chip | 1 |
| the folder's server | 0.5 |
| Go's collector, and the rest | 1.5 |

A write to a file that was made on another kernel is still a round trip. So a script that is away from its log pays three for each line: the open, the write and the close. And `ar` fetches its objects one after another, which is 0.2 s beside the day.

## Packages that nothing was tuned to
These ran on 8 shared Xeon cores with `power`, in turn with qemu-user 7.2. Only `ninja`'s outputs were compared.

| seconds | Rookery | against |
|---|---|---|
| libogg: configure, `make -j8` and `make check`, on 256 kernels with translations on disk | 13.7, 12.7; later 10.7, 11.9 | qemu-user: 112.5; later 93.3 |
| `bench ninja`: with no translations; again | 11.6; 9.9 | qemu-user: 43.5 |
| libogg's configure: on 64 kernels; on 256 | 9.0, 8.9; 10.9, 9.8, 8.4, 9.3 | one kernel: 8.7, 9.0 |

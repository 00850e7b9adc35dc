# The round trips of a day with another mix

## The problem
A quarter of `bursty` (64 kernels, 8 cores, 10 s, seed 1, default durability) sent 463,000 messages and cost 27.6 µs a change, where `day` costs 9. The guess was that
`signal` and `pipe` were to blame. A throwaway build tagged each message with the call that had caused it, and with whether that process had threads.
**Both were at their floors.** The six processes of 32 threads made a fifth of the calls and 46% of the messages.

All counts below are of that offered phase, one run each. They repeat to about 5%. The machine's other cores were busy, and one binary's CPU a change varied from 26.7 to 29.8 µs,
which is more than any change here gains. So each change is given by the messages or waits of its own kinds, from runs that had several changes. None was timed by itself.

## Floors
A call whose result another kernel decides, or whose effect must be seen there once it has returned, takes a round trip.

| act | floor | now | |
|---|--:|--:|---|
| `pipe` | 4 | 4 | one wait if the reply is lent, where there were two |
| `signal` | 4 | 4 | and 2 more when the server must fetch the page that `deposit` has taken |
| `lend` | 6 | 8 | it was 10. The server waits once, where it waited three times |
| `deposit` | 3 | 4 | it was up to 8. A page of a file goes by way of its home |
| `log`; `spool` | 2; 4 | 2; 5 | |
| `move` | 1 | 3 | room is reserved first |
| `dup`, `own-pipe` in a thread that is away from its table | 3 | 3 | but about a third still miss their brief block |

## What was built
| change | what it took | before | after |
|---|---|--:|--:|
| A thread that had once moved alone never took a quick path again: it still listed the pages that had come after it | general `mmap`s of threads, of 76,000 | 52,400 | 12,900 |
| A block for derives has paid if it has served one call. Each `posix_spawn` recalled all, and that had made the home wary | messages of threads' derives and closes | 78,800 | 43,800 |
| A duplicate gets a brief block wherever its file is, and its reference goes home with the block (`spec/spares`). Four empty blocks pay for one that is not | waits of threads' `fcntl` | 8,200 | 5,500 |
| Lasting loans (`spec/loans`) | messages of threads' `madvise`, `mprotect` and stores | 38,200 | 18,500 |
| A load that stores have followed asks to own a shared page | messages of processes' faults | 37,900 | 28,300 |
| A reply is lent to the kernel from which its reader has just asked | processes' reads that wait for another kernel | 14,400 | 10,500 |
| A capability that is known to be revoked is refused and closed with no wait | waits of `pread` and `close` | 12,800 | 6,100 |
| An ignored SIGCHLD is offered to a first thread that is away, and not made pending | its messages, in a run in which one had been moved | about 12,000 | 2 for each child |
| The socket collector stops when it has found no socket | its messages | 3,000 | 700 |
| Quick paths for `read`, and for the last close of a derived capability | general traps of processes' `read` and `close` | 425,000 | 184,000 |
| **all of them, with the poll below and files that follow their thread** | **messages; commits** | **463,000; 175,000** | **368,000; 131,000** |

Three more were not counted apart: a poll looks at a signalfd's local parts itself, a derive at the table's home passes over delegated descriptors and so keeps its quick path,
and a lone thread's `sigaction` that changes nothing is local even for an ignored signal.

**Forced moves fed a collapse.** On cores with a load of 100, a flat-out phase of 2 s took 24. Once few threads ran, every kernel was in arrears, and moved them after each round trip.
After 2 s it moved their servers too. That was seen once. d8a122f9 gave a newcomer its own grace, and spared a server for 30 s more.
**It was taken out:** only benchmarks force moves, so it lightened the workload and gave users nothing. The figures after the changes in this entry were taken with it in.

## Calls that neither day makes
[acts.c](experiments/bursty/acts.c) has 46 other acts, in processes and in pinned threads that have moved once. Messages for each act:

| | before | now |
|---|--:|--:|
| an event through one's own epoll | 6 | 0. It goes in its process's parcel, with the files that only it lists, or is lodged |
| the C library's `fstat` of a far file | 4 | 2. It also kept a memfd from ever moving again |
| a thread maps and unmaps its own memfd | 6 | 0 if it had used the file before the move: a mapping holds a proxy, which is counted where the file is. Else 4, since a file with a page away cannot follow |
| a thread maps over a page that it mapped before it moved, and touches it | 7 | 0, under a lasting loan |
| fork, exit and wait | 1 | 0. The child's hold on its working directory joins its parent's |
| fork; `pthread_create`; `getrusage`; a signal to itself, in a process on 17 kernels | 160; 99; 34; 35 | the same |
| a write to a named file of one's own; `flock` and unlock | 2; 4 | the same: an inode with a name never moves |
| two derives from an inherited file, a revoke and two closes | 10 | 9, with four waits for five |

## What it gained, and what did not
`rookery bench` at a quarter for 10 s, in turn. The later build also has other changes of the same hour.

| | before | after |
|---|--:|--:|
| `bursty`: µs a change | 27.3, 27.8 | 24.6, 25.9 |
| messages a call | 0.188, 0.185 | 0.146, 0.147 |
| calls within 50 ms | 87.6%, 86.9% | 82.1%, 89.0% |
| p99 of `buffer`, ms | 853, 920 | 492, 276 |
| flat out: calls a second; µs a change | 387,000, 382,000; 24.0, 23.5 | 346,000, 381,000; 21.7, 21.2 |
| seed 3, which had not been looked at, one run: µs a change; within 50 ms; p99 of `buffer` | 27.6; 84.0%; 1,866 | 24.0; 91.8%; 312 |
| its calls a second flat out | 310,000 | 427,000 |
| `day`, with only these changes, six runs each: mean µs a change; p99 of `mmap` | 8.60; 88 to 148 | 8.49; 89 to 184 |

So the tail is shorter and the CPU a tenth less, but few more calls are on time, and the aims of 99% and of 2 million changes a second are far off. It was not run at full size.

- **Sending a thread's own files after it** gained nothing in `bursty` at first: a thread that moved twice with no use between left them behind. It now carries their names.
- **Pacing is not why calls are late.** Calls within 50 ms: 85.7% as it is; 81.8% with a patience of 20 ms; 84.1% with no slack when hurried; 86.8% with at most 5 ms of slack.
  A burst needs 12 cores of the 8, and holds a quarter of the calls. The last of those runs made a quarter more commits for 3% more CPU, so one more costs about 60 µs.
- **Telling every last user of a revoke** took a revoke among 64 holders from 128 messages to 319. Only a kernel that has lately read through a revoked capability is told.
- Not built: a `tgkill` or a write that returns before its answer, which needs a lease on the result and a fence on all that the caller does next. A signal that is kept from the
  members while the first thread can take it, which changes how signals merge. A fork that reads the blocks without recalling them, which would save 3% of the messages.

**What is left** is spread thin. Of 26.8 µs a change: the commit and Linux 11.4, moves 2.6, the general paths of calls 4, messages in the kernel 2.4, guest code and quick paths 2.4,
checkpoints 1.1, and the look for rot 0.8. No function has over 3%. To carry a burst on these cores a change must cost 16.

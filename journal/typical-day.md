# Holding the typical day

## The problem
`day` offers 2 million changes a second to 256 kernels on 32 cores, which leaves 16 µs of CPU for each. At c644d46 one cost 42 µs on a
quiet host, and the chip made 670,000 a second of what was offered. The profile was flat: no function had more than 7%.

**It is still a miss.** On 32 Xeon cores this work ended at 2.0 to 2.1 million a second flat out, but falls behind when that is offered for a minute, and
its p99 is seconds. On the AMD cores it is further off. The figures of the final code are in [performance.md](../docs/performance.md). This is what was tried.

Three kinds of run are quoted. *Quiet* is the whole workload on 32 AMD cores that ran nothing else. *Half* is 126 kernels at scale 0.5 on 16
cores of a Xeon whose other 16 were busy; the same binary varied by 15% there, which hid most of what we wanted to know. So from then on
two binaries ran *side by side*, each with 66 kernels on 8 cores, and then changed sides.

## What a change costs, and why batching does not save it
A local change costs 1.2 µs in a loop. In `day` the same code took 7, because an instance that wakes finds nothing of its own in the
processor's caches. So the count of wake-ups and of places touched matters, and the count of instructions hardly does.

The obvious cure is fewer, larger windows, and it cannot be had. A thread of a wide process makes its calls one after another, and a burst of
32 needs 20 to 30 hops: two for each descriptor that it opens or closes, at the table's home. The busiest such threads have a burst due every
48 ms. So a hop may take 2 ms at most, and 25 ms at the 99th percentile would take half a millisecond. With a fixed gap of 2 ms between windows
(half, 500,000 offered), commits fell from 58,000 to 30,000 a second, and the median wait of a wide call rose from 8 to 62 ms.

Letting a kernel open and close descriptors without asking would remove half of the hops. But `open` must return the lowest free number,
which only one place can know; and the workload was then defined to have a tenth of its changes wait. It was [built later](changing-alone.md), and that rule [withdrawn](../docs/workloads.md#running-them).

## The first design: every long window on the kernel's thread (c644d46)
Counting system calls showed what the profile did not. For 39,000 commits a second (half), there were 280,000 switches of context,
533,000 calls of `epoll_pwait`, 73,000 of `futex` and 57,000 sleeps of Go's monitor thread. Three switches a commit would do.

## The second: the loop does the work, and sleeps by itself
| step | run | before | after |
|---|---|---|---|
| Up to ten turns of a kernel on the loop; a brisk loop sleeps in a raw call; mail by edges | half, overloaded, one run | 515,000; 7.7 switches a commit | 638,000; 4.7 |
| The same, at 600,000 for a whole chip: median wait of a wide call | half, one run | 22 ms | 4.7 ms |
| With flat plans in the codec, and large messages compressed (a6523de, timed before it was rebased) | quiet, offered | 570, 680, 680 thousand | 932, 900, 927 |
| Objects of the commonest calls are lent; a time slice of 1 ms for loops, not 0.1 | half, flat out | 484, 585 thousand | 572, 607 |
| A slow backup gets 4 ms more before the other is tried | half, flat out | 694, 658 thousand | 800, 784 |
| The gap is no longer than four inputs take (three were kept): p99 of a wide call | side by side, near the limit | 578 ms | 259 |
| Three times the live heap in garbage, not once: the same | the same | 185 ms | 99 |

- **Over a third of all commits were hedged.** It was set to two round trips, which is right for a backup that has hung. On a full host the
  round trip is a queue for a core with a long tail, and each hedge added two wake-ups to that queue. We found it only because there
  were 2.45 writes of a log for each commit.
- **The collector sets the tail, and not the mean.** It has 3% of the profile. But it stops the loop until threads that have no core have had one.
- **Compressing everything was wrong.** It was 14% of `migrate`, whose pages are full. Now a message is compressed only if a sample has zeros.

The core's part is in [translator.md](translator.md), and the protocols' in [hand-off.md](hand-off.md), [unmap.md](unmap.md) and
[lent-names.md](lent-names.md). Those made fewer calls wait, until only 9.3% did. The definition asks for 10%, so `day` now has 28 wide
processes where it had 16. `--wide 16` is the old program.

## What lost
| idea | result |
|---|---|
| Pairs of instances that are each other's eager backup, and propose early when they are awake anyway, so that one wake-up serves an answer and an append (ae68b99) | Side by side, flat out: 0.92 and 0.89 of the rate; with no least crowd for a gap, 0.85 and 0.87. We expected a third off a commit, and took it out. **That may have been wrong.** Quiet runs came later: flat out 906, 1,037 and 903 thousand against 760, 999 and 838 without, and offered 1,289, 1,288 and 1,281 against 1,083, 1,290 and 1,249. The first run without had no translations on disk. So it misses the bar too, but may be worth 4 to 8%. |
| Polling for 300 µs before sleeping, while the host has cores to spare (1b4d04d) | Strict turns through a page rose from 1,900 to 3,200 a second, for 70% more CPU. The mix of `unmap` fell from 38,000 to 29,000 and 33,000, and a lone migration did not change. |
| Pinning the three seats of a group to one core, to save interrupts | 10% less CPU a change, and a p99 of 760 ms against 122: the busy homes cannot get away (half, one run). |
| `SCHED_BATCH` for loops | 3 to 5% more, every time. Not kept: a loop would then wait behind every compiler, and a build runs on the same chip. That was [a wrong guess](workday.md), and it is in now. |
| Huge pages for the heap | 1.10 and 1.00. |
| Go's profile-guided optimisation | 0.84, 0.86, 1.01, 0.94. |
| Two of Go's processors, not four; no collector at all; 32 times fewer checkpoints | Nothing, once collections were rare. |
| Letting acknowledgements wait longer | Not built: only 1% of a kernel's frames were bare acknowledgements. |

The last five were a line or a setting each, and were not committed.

## Take-overs with no fault
Under overload a run now and then had one. We blamed the host's scheduler, and were wrong. A log of slow steps showed one window that took
6.8 s on the loop, which answered no probe meanwhile. There were two bugs.
- When a kernel's cache of names was emptied, its 156 processes all missed on one directory, and each was sent all 256 names. Each answer
  counted against the cache, which so was emptied again. Now only the first to ask gets a long list.
- No window may be able to silence the loop, whatever a kernel does. A second goroutine now takes the loop over after 100 to 200 ms in an
  engine (`instance/relief.go`). `TestSlowWindowSeesNoTakeover` has two take-overs without it.

## What is left
The profile near the limit (half, at ec15fc1's design):

| | share |
|---|---|
| Sending, with the interrupts that wake the receiver | 8% |
| Sleeping and waking | 7% |
| Reading sockets; writing logs | 6%; 3% |
| The rest of the instance | 5% |
| Raft; the rest of the survival layer | 8%; 12% |
| The kernel: memory, capabilities, tasks, files, calls, processes | 27% |
| Encoding and compressing | 8% |
| The core, and translated code | 8% |
| The collector and the runtime | 4% |

Nothing in it is worth more than a tenth. A hop has three wake-ups because a kernel runs a window only after it is committed. Causal
logging would have one: the order of a window's inputs would ride on the messages that it causes, and only answers to clients would wait
for a commit. That is the design to try next, and it gives up section 3 of the design.

The first second of a run is its own problem. Every instance then makes its connections, compiles its encoders, touches its heap and
collects for the first time, all at once. At 600,000 a second (half) the p99 of all calls was 247 ms in the first second, 78 in the next, and 10
to 20 from the fifth on.

# The day beside builds, with the new commit

## The problem
With [the new commit](the-new-commit.md) a quarter of `workday` was healthy. At full size the day collapsed, even alone, and never recovered: its
arrears grew nearly as fast as the clock, no build ended, and all the while 16 to 20% of the cores were idle.

All runs are of 256 kernels with `power` on 32 virtual cores of an AMD EPYC. That machine is slow: qemu-user makes 18,000 jobs an hour, `build` alone takes
16 s, and the day alone takes 19 to 22 cores. Settings were switched on a running chip by [a throwaway patch](experiments/day-beside-builds/knobs.patch) to f636a57c, which did not compare outputs.
**Each figure is one batch of ten builds, or 8 s of the day.** Each table is one sitting, and the code changed between them. A p99 is of the worst kind of call.

## The cause
| the day alone | cores idle | threads that wait for a core: keepers'; instances' | windows a second; hurried | p99 in the last 2 s, ms |
|---|--:|--:|--:|--:|
| the first on a chip, collapsed | 19% | 9.3; 55 | 36,000; 29,000 | 5,019 |
| a later one | 31% | 3.1; 21 | 29,000; 9,000 | 108 |
| instances 8 nicer than keepers | 32% | 1.6; 31 | 27,000; 5,000 | 103 |

Threads queue while cores idle. We take it that this is Linux's rule of looking for no idle core once a host is about 85% busy, and of waking a socket's reader on its writer's core,
which is a keeper's. We did not trace that. Two rules of ours then kept the chip there. Late timers gave a *hurried* kernel up to 8 ms of slack, so a round trip took longer than the 14 ms that the busiest
threads have. And time spent waiting for a core counted towards the next checkpoint, so the slower the host, the more it saved.

**A wrong guess:** that eight keepers were too few. None used more than 0.43 of a core. Threads that spin on every core, so that none sleeps, did not help either.

## What was tried beside builds
All rows have 2 ms of slack when hurried, no gap between a paced kernel's windows, full slack in the day's first second, and fewer checkpoints. Those were not timed apart.
*Nicer* is instances 5 nicer than keepers. *Bound* is each loop on one core, dealt out in turn. A compiler gives way between slices, unless it says otherwise.

| | turns | batch, s | p99, ms | CPU of long computations, s |
|---|--:|--:|--:|--:|
| neither | 12 | over 45 | 10,179 | |
| nicer | 12 | 36.4 | 155 | 230 |
| nicer and bound | 32 | 33.8 | 197 | 260 |
| four cores for keepers, and each loop on two of the rest; the chip's first day | 16 | 40.5 | 595 | 280 |

| all are nicer | turns | batch, s | p99, ms | CPU of long computations, s |
|---|--:|--:|--:|--:|
| the chip's first day | 18, by restraint | 44.3 | 2,486 | 285 |
| | 16 | 42.5 | 11,370 | 262 |
| loops preempt compilers, which never give way | 16 | 47.7 | 20,421 | 212 |
| a patience of 60 ms | 16 | 49.7 | 19,802 | 239 |
| **slices of 0.6 ms or more,** for 0.2 | 16 | 32.2 | 153 | 176 |
| **bound** | 32 | 31.6 | 171 | 241 |

So niceness alone was landed too early, on one good run: the chip has two states, and with it alone four runs of six found the bad one. No run with bound loops and a keeper's advantage
collapsed, of eight. Both bold rows were built.

**Giving way.** A compiler that is preempted in a slice holds its kernel until every loop on that core has finished. So paced loops preempt nobody, and the compiler yields between slices, having
offered its engine back. [That had been declined](sharing-the-host.md). In the collapse, windows waited for their engines 1.0 s in each second with it, and 3.0 without. On a quarter it was 0.1 and 1.0.
A loop that got its engine back also used to pass it on to a thread after 0.1 ms, for work that had gone on too long *before*. Mending that cut such waits from 4.8 s in each second to 0.3.
`SCHED_IDLE` for compilers gave nothing that niceness does not.

**Fresh computations first.** `configure` is a chain of short compiles, and each waited a round. On a quarter, with no wait for a turn and at a loop's priority, it ended after 3.0 and 3.7 s, for 5.4.
What was built only puts them first in their party's queue, so that a job of short programs gets no more than its share. That was not timed by itself.

**Less patience** gives the day alone a p99 of about 50 ms once it has settled, at 25 ms. It takes 46,000 windows a second for 29,000 and 22 cores for 19, the start is worse, and beside builds even 60 ms
collapsed (with loops not bound). So it stays at 100. A patience that follows the host's spare cores would have to be in the log, and is not built.

## The result
`rookery bench workday --quick --duration 60s` itself, with defaults and every output compared, in one run. The machine lost about 4% of its time to other tenants, thirty times as much as in the last table.

| | | target |
|---|--:|--:|
| jobs an hour; qemu-user's | 23,546 (one batch, of 51 s, on the chip's first day); 20,942 | 4 times |
| part of the day made; p99 | all; 845 ms | all; 100 |
| host memory | 19.9 GiB | 19 to 21 |
| longest stall after a kill; a pause (one run of 32 s each; a cut was not run) | 3.1 s; 2.9 | 2 |
| p99 of all calls before those faults | 149; 129 ms | |

There is no collapse, and the targets are missed. The batch was slower than either bold row, and we do not know how much of that is the lost time, the first day, or the two rows together.

**The roofline.** A batch alone takes 315 s of this machine's CPU, and the day 20 of its cores. The other 12 could give 46,000 jobs an hour, and the best batch gave about 38,000. So on this machine four times qemu-user
takes a day of about half the cost, however the host is shared. Checkpoints are no cheaper than they were, and the bound on a replay is still 2 s, which is most of the stall.

**On a faster machine of the same kind,** in turn with d59d5dab, three runs at 9e7a577f made 49,619, 47,069 and 63,306 jobs an hour, in batches of 17.5 to 25.7 s. qemu-user made 21,992.
There a batch alone takes 223 s of CPU, or 5,400 jobs an hour for each core, and the day 8.5 µs a change, or 17 cores. The other 15 could give 81,000, so the runs reached 58 to 78% of that roofline.
Four times qemu-user is 88,000: at that efficiency it takes a day of about 4 µs. The day alone had a worse p99 over 20 s (494 to 640 ms, of `exec`, `exit` and `wait`) than beside builds over 60. We guess that this is its first seconds, and did not look.

**On a machine that was starved,** whose cores waited 1,030 and 2,423 s for the host's in two runs, `workday --duration 32s --fault kill` made 58% of the day, ended no build in time, and stalled for 17 s. Its outputs were right.
`bursty --duration 20s` made 61% of its calls there, and then ended with 125: a Go process, probably the client, was refused a thread with EAGAIN. The count of threads was not recorded.
Rescuers or syncs that pile up would fit, but that is a guess. On a quiet Xeon the same command passed, with at most 5,100 threads on the host and no rescuer in any sample.

# The queue, and going on without a blocked kernel

All figures are single runs on 8 cores of a shared machine, with 32 kernels unless it says otherwise. The same binary's rate with 8 jobs at once varied from 596 to 760 a minute between runs, so compare within a row.

## The problem
200 compiles of half a second, submitted at once, ran at 486 a minute against 791, and the median ended at 99% of the whole time. Four jobs of `--memory 600m` were all admitted to 1,260 MiB, and two were killed. 200 sleeping jobs took 1.3 cores.

## Cores
**A gate before the start** is what Slurm has. It was not built. It cannot tell `echo` from a build, so short commands would wait; it needs a round trip or leases for each job; and jobs that sleep must be found and written off anyway.

**Start all, and queue long computations** was built. The kernel that computes makes the claim, not the anchor. So each host has its own queue with no more code, and a job's width is known.

| slices before a claim | 8, 16 at once | 200 at once | median's end | `echo` meanwhile |
|---|---|---|---|---|
| no queue | 791, 773 | 486 | 99% | 55 to 102 ms |
| 16 | 828, 914; 656, 654 | 819; 593 | 62%; 66% | 44 to 166 ms |
| 8 (chosen) | 596, 597; 760, 680 | 638; 671 | 60%; 64% | 35 to 44 ms |

The median is not at 50%, probably because all 200 clients, drivers and compilers start before the first ends. That was not measured apart.

Against starvation, two rules were worked through on paper and dropped. Letting a job's weight decay with its age admits about L/8 times too many jobs of L seconds. Admitting one more whenever the queue stands still admits them all. Two lanes out of turn cost a fixed fifth of eight cores, and that work is not lost.

A quarter of `bench workday` gave 20,353 jobs an hour before and 22,036 after, with one build each, which is within the noise.

## Memory
A job is spawned, and parked before its first instruction. A gate before the spawn would have needed new cases for `--detach`, signals, and a program that is found missing later.
Plain reservations deadlock `exec --memory 1g a | exec --memory 1g b`. So a sleeper gives back what it does not use after ten seconds, and that pipeline takes 11 s. A shorter time would mistake more pauses for waits.

## Sleeping clients
Each client asked 32 instances a second how they were. Now the first in each second leaves a note in the state folder. By itself that took 200 sleepers from 0.83 cores to 0.22 in the clients, and from 0.51 to 0.11 in the chip. Keep-alives to three seats were left as they are.

## A blocked kernel
The guess was that compiles stop because their temporary names hash to the blocked kernel. That is the lesser cause. gcc stats `/tmp`, which asks its home and every shard that has changed since the last stat. On 16 kernels, with kernel 1 or 2 blocked, none of 8 compiles ended, and with kernel 0 four did.
No rule for `/tmp` itself can help a name whose shard is away. So a job that starts meanwhile gets a `TMPDIR` of its own, and all 8 end with any of kernels 0, 1, 2 and 15 blocked. Always giving one would change each job's environment and cost it a root.
Pings from the anchor would have found out too late for the first job, so the supervisor looks.

Lists at first waited only 2 s for a kernel that was known to be silent. A test then lost a process: its kernel had come back from a block and was at once paused. Now each list waits the whole time.

## Many processes
| on 16 kernels | before | after | by |
|---|---|---|---|
| `kill` of 100,000 | 8.2 s | 4.4 s | a group's roots as a set, and no shifting of its line |
| | | 2.3 s | no search of that line. 10,000 take 0.09 s, so it is still more than linear, but no function has over 5% |
| `ps` of 100,000 | 2.9 s | 1.9 s | smaller answers, and settling a question in constant time. 10,000 take 0.15 s |
| `ls /proc` of 100,000 | 1.9 s | 0.15 s | the makers list pids, and nobody is described |

On 1,024 kernels `ls /proc` takes 0.07 to 0.17 s. A read of `/proc/PID/stat` took 0.6 to 0.9 ms before and after, among 10,000 processes or 100,000. The 9 ms of an earlier study was not seen, and nothing was changed for it.

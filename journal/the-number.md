# The number: what a change of the day costs, step by step

## The problem
At a453335 an empty chip built six times as fast as qemu-user, and one that held the day built no faster than it. The day alone took the whole host. To leave the builds half of
32 cores, 2 million changes a second may cost 7 or 8 µs each. Linux itself spends about 8.6 on a like mix, with 8,000 real processes.

## What was known before
Throwaway patches took the parts of the day out one by one. They showed that no one part is enough.

| `day` on 32 cores, three alternating runs | a453335 | wide processes make private changes in place of descriptors' |
|---|---|---|
| part of the offer made | 82, 92, 92% | all |
| µs a change | 21.6, 18.7, 18.6 | 15.8, 15.9, 15.9 |
| p99 of the worst kind | 16.8, 11.8, 11.4 s | 0.31, 0.39, 0.26 s |
| `workday`: part made | 76, 81, 83% | 99.6, 98.7, 99.6% |
| `workday`: p99 | 42, 36, 35 s | 9.5, 15.1, 10.1 s |

With that patch, no backups at all and 4 ms between windows, `workday` made its offer at a p99 of 0.5 to 0.9 s, but finished only 37,000 to 47,000 jobs an hour.

Options that had lost, and were not built again: backups on three keepers that still answer (15.3 and 16.1 µs for 15.7), the same with spinning for the answer (17.0), windows at a fixed tick with
several in flight (little gain and a worse p99), and pinning instances to cores (4%). [posted-entries.md](posted-entries.md) has their table.

## By part
| part | µs at a453335 | aim | what was built | what it gave |
|---|--:|--:|---|---|
| descriptors of wide processes | 3 to 5, and the tail | 0.3 | [blocks of descriptors](changing-alone.md) | 2.8 µs, half of all messages, and the tail |
| the commit's round trip | 3.7 to 4.7 | 0.7 | [keepers](keepers.md) and [posted entries](posted-entries.md) | 1 to 3 µs alone; 4.3 more with [slack](sharing-the-host.md) |
| local calls | 5.0 | 3.0 | [quick paths](local-calls.md) | now 2.3 to 2.6 µs |
| files in shared folders | 2.1 | 1.0 | [lent names](lent-names.md) | 2 messages a file for 3 |
| forced migrations | 1.8 | 0.8 | [smaller moves](cost-of-a-move.md) | 335 µs a move for 600; the aim was 250 |
| unmaps of another kernel's memory | 1.7 | 1.0 | [loans and pairs](changing-alone.md) | 4 messages for 10, and no CPU that we could measure |

## By step
A quarter of the workload: 64 kernels on 8 cores. Each is one run, on a virtual machine **whose speed changed by more than two times within the hour,** so compare only neighbours.

| step | µs a change | p99 of the worst kind |
|---|--:|--:|
| a453335 | 16.2 to 19.1 | 1.2 to 8.7 s |
| keepers, posted entries | 14.9 to 16.5 | |
| and blocks of descriptors | 14.9 | |
| and slack | 10.6 | |
| and loans, and the quick paths | 10.3 | |
| much the same code, when the machine was at its fastest | 3.95 | 36 ms |

**The wrong guess** was that the parts add up. Posted entries should have saved 4 µs and saved about one: a commit that is cheaper is made more often, and each wakes a process whose caches are cold.
The cost of the day is nearly in proportion to its wake-ups, and only slack, which was not in the plan, brought those down.

## At full size
| step, on 32 cores | µs a change | `workday` against qemu-user |
|---|--:|--:|
| a453335 | 20 to 23 | under 1 |
| all of the above | 9.8 | 1.5, 2.1, 2.1 |
| [slack by how busy the host is](hurrying.md), and huge pages | 8.2; 6.9 with the slack of a full host | 2.6, in one run |
| and urgent messages, and turns bound to cores | 7.7, 8.0, 7.8 | 3.4, 3.5, 3.8; and 2.4 and 1.4 on two busier machines |
| and [Go's monitor asleep, and fewer turns while kernels are behind](short-of-cores.md) | 7.3, in one run | 3.6, 3.4; and 2.8 and 1.6 on machines that lost time |

[performance.md](../docs/performance.md) has every run. What follows was written at the second row.

The quarter misled us: the same code takes 3.7 µs on one 8-core machine and 7.6 on another, where a453335 takes 13.6 and 16.4. We think that what is left is mostly misses in caches, on which those machines differ.
At full size there are four times as many sockets for each kernel, too, and each is colder. 

| `workday` at full size, one short run each | p99 of the worst kind | seconds that its cores waited for real ones |
|---|--:|--:|
| as built | 3,842 ms; 275 ms | 141; 2 |
| 22 turns, not 32 | 407 ms | 21 |
| slack of 16 to 40 ms | 413 ms | 94 |

The machine's noise was larger than either setting's effect, so neither was changed.

## Where 0.4.0 stands
On 256 kernels and 32 virtual EPYC cores, unless a row says otherwise. **No Xeon was to be had, so none of its aims was measured.**

| | aim; goal | measured | designs | roofline, and the miss |
|---|---|---|---|---|
| `workday` against qemu-user | 4.4; 6 | 3.2 to 3.4, and [about 3% more since](brief-children.md) | [cheaper changes](halving-a-change.md), [fewer trips](fewer-trips.md), [rules for cores](where-the-time-goes.md) | A batch is 1.15 times the 14.3 s that the day leaves. A day at its floor would allow 7.6 s. **Missed by a fifth** |
| p99 of the worst kind | 130; 50 ms | 147 to 149 ms, of four kinds | pieces, a restrained start, less patience, [brief children](brief-children.md) | Patience is 100 ms. 70 costs 4% of the builds, and 30 a sixth more CPU a change. **Missed** |
| a fifth of each core taken: p99; builds | 250 ms; 60% | [198 to 366 ms; 75%](where-the-time-goes.md#the-cliff), in steps beside endless compiles | [restraint by integration, serving](the-cliff.md), a quarter of the turns | Builds have 13 cores, so losing 6.4 outright would leave half. The p99 is met in two steps of three |
| cores that wait up to a tenth of the time: made; p99 | all; 1 s | all and 0.6 s with 2.5 cores stolen. 95% and 6 s with 4, on a machine's first run | the same | The day needs 19 cores, and more once hurried. **Not met in every run** |
| `day` alone, a change | 6; 3 µs | 8.0 | [streaks](halving-a-change.md), [prefetching](a-cheaper-day.md), fewer trips | The floor is 3, and the rest is cold caches. **Missed** |
| `bursty`: within 50 ms; flat out | 99%; 2 million | 69%; 0.14 to 0.44 million | [less patience, less slack](bursty.md#no-regression-since-030) | Its bursts need 13 µs a call, for 23. **Missed** |
| a small build beside empty loops; a fork bomb | 1.5 times; 1 | 1.06, 1.19; 2.3, 2.4, on two or three crowded cores | [turns by effort, a bomb as one computation](shares.md) | 1. Met for loops, and **missed** for the bomb |
| 300 jobs at once, against 48 | 90% | 1,853 a minute, between 1,992 and 2,182: 85 to 93% ([queue](experiments/where-the-time-goes/queue)) | [a queue of computations](the-queue.md), [a gate for detached jobs](shares.md#the-gate) | 100%. At the edge. Attached jobs still start, and take memory |
| longest stall: a kill; a pause; a cut | 1.9; 1 s | 1.0 s; earlier 1.8; not measured | [rushing, shorter replays](stalls-in-the-day.md) | To notice a pause takes 1.35 s or more. No longer than it was, as far as measured |
| host memory | 22 GiB | 16.6 to 21.1 | | met |

No short cut was deleted at the end. `pieces` came nearest, and the rest that [were idle in the day](switches.md) serve workloads that were not run again at full size.

### The final runs
[performance.md](../docs/performance.md) has them. In turn with 6d5399bb, ec42a8df made 85,867, 81,888 and 82,722 jobs an hour for 51,810, 59,224 and 64,259, with a worst p99 of 141 to 145 ms. Three small fixes came after it, and were not timed.
qemu-user made 22,132, 23,668, 26,380, 25,824, 27,047 and 27,519 in the six runs, in order, and why it grew faster is not known. Against the fastest the number is 3.0 to 3.1, so **the 3.2 to 3.4 above owed something to a slower qemu-user.** The gain on 6d5399bb is 1.3 to 1.7 times.
The first version's `build` alone was a tenth faster than today's in one run, with no syncs and a copy of its folder.

# Filling the cores that the day leaves

## The problem
[Beside the day](day-beside-builds.md), builds got 58 to 78% of what the remaining cores could give, and the day's first seconds had a p99 of a second or more.

All runs are of 256 kernels with `power` on 32 virtual EPYC cores, where the day takes about 20. Settings were switched on a running chip by [a throwaway patch](experiments/filling-the-cores/knobs.patch)
to 3b04df8f, which has every option below. It compared outputs with the chip's own first batch. **Each figure is one batch of ten builds.** Each table is another machine, in the order of its rows.
A p99 is of all timed calls. *Computing* is the CPU of the threads that run long computations.

## Where the cores went
| | batch, s | cores idle | loops and keepers, cores | computing, s | hurried windows a second | p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| the first, begun while the day was behind | 68.5 | 5.0 | 21.1 | 322 | 14,300 | 2,240 |
| the second | 56.1 | 4.8 | 21.4 | 278 | 10,400 | 308 |
| the third | 28.3 | 4.1 | 19.8 | 230 | 7,500 | 136 |
| loops on 22 cores, and 10 kept clear for turns | 27.6 | 4.4 | 20.4 | 197 | 9,700 | 176 |
| **a loop goes with its turn** | 22.1 | 3.5 | 20.5 | 180 | 7,500 | 140 |
| no slack when hurried | 25.7 | 4.2 | 20.6 | 185 | 7,300 | 132 |
| 48 turns | 22.7 | 4.3 | 20.0 | 176 | 6,600 | 128 |
| loops free among 22 cores, and the 10 others' turns run their own windows | 26.9 | 5.5 | 20.1 | 171 | 12,400 | 732 |

That showed three things.
- **Two cores stood idle while compilers queued.** A compiler stops for each of its kernel's hundred windows a second, and the loop waited on another core. With the loop on the turn's core, 0 to 1 are idle until the batch's tail.
- **A chip took five batches to warm up,** as system time fell from 54 to 14 s. Placement preferred kernels that it had heard from, and under the day that is all of them. Here the store was new too, so translations share in it.
- **The day began with a storm of moves.** After an idle second each kernel owed 20 forced moves, and made them at once. A profile of the first second showed that.

| the day's first 2 s, each on a new chip | windows a second; hurried | p99, ms |
|---|--:|--:|
| a second's arrears | 51,600; 28,300 | 812 |
| that, with loops always bound | 54,000; 33,800 | 964 |
| **200 ms of arrears** | 38,500; 12,300 | 240 |
| that, with loops always bound | 37,000; 8,100 | 136 |

## Placement, and what else was tried
| | batch, s | kernels that have compiled | loops and keepers, cores | windows a second; hurried | p99, ms |
|---|--:|--:|--:|--:|--:|
| a new chip, as it was | 35.2 | 202 | 19.7 | 26,000; 9,600 | 664 |
| **a new chip: 200 ms of arrears, warm kernels first, loops go with turns,** and no restraint | 21.7 | 169 | 18.9 | 25,700; 8,500 | 332 |
| again. Each row below changes this one | 21.7 | 185 | 19.5 | 25,100; 7,400 | 136 |
| four cores kept clear, for fresh computations first | 22.0 | 189 | 19.9 | 25,000; 6,900 | 132 |
| slack of 18 ms, and a keeper's tick of 1 | 22.7 | 202 | 19.3 | 22,800; 12,300 | 160 |
| a window's work in one piece of 0.7 ms | 21.2 | 207 | 19.8 | 25,000; 7,400 | 136 |
| loops stay at home, with 40 turns | 25.1 | 211 | 20.4 | 25,000; 7,500 | 140 |
| compilers' slices of 2 ms | 24.1 | 218 | 20.6 | 25,400; 8,300 | 172 |
| a patience of 60 ms | 24.4 | 221 | 21.1 | 29,000; 13,100 | 116 |
| loops stay at home, and the compiler's thread runs the windows | 21.7 | 225 | 19.1 | 25,000; 7,300 | 132 |
| slack of 26 ms, and 4 when hurried | 23.1 | 228 | 20.0 | 21,400; 15,900 | 164 |
| loops stay at home | 26.3 | 234 | 20.4 | 24,900; 6,800 | 132 |

So **going with the turn gains 17% of a batch's time by itself.** Running windows on the compiler's thread gains as much, but puts urgent work at the lowest priority. Both together gained no more.
Warm placement took the first batch's system time from 36 and 34 s to 20 and 22. Its wall time was not measured apart from the arrears, nor were its two rules: going where the last child ended, and the bit on each message.

**More slack gives hardly fewer windows.** Twice as much saved 15% of them and no CPU, since twice as many were hurried. Creates without a round trip would not cure that: of the day's traps that wait for
another kernel, 44% are opens, and most others are the wide processes' traded pages and descriptors, on every kernel. So [that is still not built](creating-afar.md).

**Gangs lost.** We guessed that if a core's eight loops woke together, they would share warm code and one timer, and leave the compiler 6 ms in one piece. Three variants took 27.7, 35.7 and 38.8 s, against
27.7 and 33.2, on a machine that was slowing down, and none had cheaper loops than the first batch there. Restraint stays: that batch had it, and took 29.1 s.

**Less patience does nothing for `bursty`.** Over 10 s it had 68% of its calls within 50 ms; 72.5% with fewer arrears and loops always bound; and 71.4% with a patience of 30 ms too. So a patience that follows the host is not built.

## The result
The benchmarks themselves, with defaults and every output compared with qemu-user's, in turn with 039d2e66. qemu-user made 19,739 jobs an hour. A p99 is of the worst kind of call.

| | before | after |
|---|---|---|
| `workday` for 60 s, jobs an hour | 31,600; 41,125 | 43,015; 55,761 |
| against qemu-user | 1.6; 2.1 | 2.2; 2.8 |
| p99, ms | 727; 226 | 254; 233 |
| host memory, GiB, with one more batch begun | 19.5; 19.5 | 20.6; 20.4 |
| `day` for 20 s, one run: µs a change; p99, ms | 10.9; 2,404 | 9.5; 744 |
| its moves a second: offered; flat out | 5,585; 5,390 | 5,350; 4,812 |
| `build`, one run, jobs an hour | 109,644 | 117,228 |

**The roofline.** There a batch alone takes 245 s of CPU on a new chip, and the day 19 cores. The other 13 could give 64,000 jobs an hour, of which these runs reach 67 and 87%, for 49 and 64.
What is still idle is a batch's first second and last four, which are links and tests. Four times qemu-user takes a cheaper day, and a change costs what it did.

## Binding loops sooner
The day alone keeps the host about 60% busy, so its loops were bound for three seconds and then freed. They are now bound from 50% on. These are `day` for 20 s, in turn, on a machine that was speeding up.

| bound from | µs a change | p99, ms | moves a second, flat out |
|---|---|---|---|
| 70% | 11.3, 9.7, 9.4 | 2,375, 835, 741 | 4,737, 4,745, 4,788 |
| 50% | 9.7, 9.2, 9.1 | 949, 651, 461 | 5,777, 4,481, 4,540 |

Each pair favours it, but the drift would too. A host that other programs keep half busy was not tried. The worst kind's p99 is still far above that of all calls, and we have not found why.

## On the final code
On 32 quiet Xeon cores, `workday` made 88, 87, 100 thousand jobs an hour at 59c03166, in turn with 76, 85 at 4ca1f916, which had not been timed on that machine before.
So most of the step from the EPYC's multiples to the Xeon's is the machine. Host memory rose by about 1 GiB, and the day has 3% fewer moves.
On shared EPYC cores `build` took 15% more CPU than d59d5dab's, where it had been level. On the Xeon, six commits from 4ca1f916 to 59c03166 took 226, 209, 209, 225, 206 and 221 s, so no cause was found.

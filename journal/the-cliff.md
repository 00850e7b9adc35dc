# The cliff, and the slowest calls

## The problem
Beside builds the day has a second state, in which nearly every window is hurried and the busiest threads never catch up. A host that loses a little time falls into it.
Restraint was the guard against that, and cost builds a quarter even on a calm host.

Unless a table says otherwise, runs are of 256 kernels on 32 virtual EPYC cores, beside 72 endless compiles. Settings were switched on a running chip by [a throwaway patch](experiments/the-cliff/lab.patch), in steps of 3 or 4 s.
**Each figure is one step, and like steps differ by about 5%.** *G/s* is the builds' billions of instructions a second. A p99 is of the worst kind of call.

## What we found
| as it was | turns | windows a second; hurried | timers late, ms | p99, ms | G/s |
|---|--:|--:|--:|--:|--:|
| a calm host, seven steps | 21 to 31 | 24,000; 9,000 to 11,000 | 1.3 to 1.7 | 176 to 340 | 16.0 to 22.0 |
| all turns, and no checkpoints | 32 | 24,000; 9,000 | 1.3 | 174, 190 | 22.4, 21.8 |
| the same, after a start with 6% stolen, and 25 s later with none | 32 | 31,000; 24,000 | 2.4 | over 2,000 | 16.9 |
| a fifth taken in pieces of 5 ms, no checkpoints | 16 | 24,000; 12,000 | 2.2 | 226 | 9.7 |
| the same, and no slack when hurried | 8 | 23,000; 7,000 | 1.2 | 156 | 9.9 |
| a fifth taken, with checkpoints and restraint | 16 | 27,000; 21,000 | 3.7, 3.2 | 1,310; over 2,000 | 7.5, 8.4 |

- **Restraint fired for checkpoints.** A kernel stood still for 58 ms on average, 17 times a second. The busiest threads are always about 100 ms late, so that put them over 200. The turns then took seconds to come back.
- **And it stopped too soon.** With time taken, eight turns compute as much as sixteen, and leave the day on time.
- **Hurrying adds only a third to the windows.** 4 ms of slack for hurried kernels took the collapse from 31,000 windows to 30,000.

## What was built
| | why |
|---|---|
| A kernel is not behind unless its timers are late too | And it says so for 100 ms, not 250. One job that can never keep its deadlines had held all others at half of the turns |
| A paced kernel copies its changed pages, and packs and writes them in pieces while it goes on | For 16 MiB, half of it changed, it stands still for 3.0 ms in place of 13.4 to 14.5: `BenchmarkStandstill`. The root is still encoded at once, in about 8 ms |
| Neighbouring kernels are dealt to different cores, and a turn takes the next free core from its loop's | The homes of the four busiest processes had shared four cores, which were also the first that a turn took |
| A thread that keeps deadlines is no load where other jobs' programs are placed or balanced, however late it is | It had counted from 100 ms on, so placement failed just when the host was short |
| What a computation has had beyond its ration counts for 20 ms, not 3 | Timers were 1.0 ms late with no ration, for 1.3 |
| An instance whose timers are late does not read `/proc/stat` | That was 0.15 of a core |
| A kernel with far more processes than another sends it some as they wake | In the simulator, 512 sleepers that were forked on one of four kernels had all stayed there |

## The result, and two designs that were taken out
**The cliff is not removed, and builds are no faster that could be told.** Two more changes [were built](experiments/the-cliff/serving-and-restraint.patch), and timed in one sitting whose host was uneven.
- *Restraint by integration:* turns fall to a third within half a second, and come back within one.
- *Serving:* a kernel that answers 400 more requests a second than it makes keeps compilers away. Its slack is 3 ms, and its loop takes any core, even from a running thread.

| one run each | with both, and pieces | with none of the three |
|---|---|---|
| a fifth taken in pieces of 15 ms: p99; G/s | 1,500 to over 2,000 ms; 4.5 to 6.1 | 520 to 620 ms; 9.6 to 12.5, and 20.4 within three seconds of its end |
| core-seconds that the host really took in that run | 10.6 | 1.5 |
| a batch of `build` on a new chip, s | 25.7; 22.7 with fresh computations never humble | 22.0 |
| its p99; a checkpoint's standstill, ms | 304, 360; 37, 37 | 494; 51 |
| core-seconds taken | 3.4, 0.6 | 0.6 |

In a run that lost 62 core-seconds the day stayed over 2 s behind with either restraint, and made 2.16 million changes a second in the one step without serving, for 1.8 to 1.9 around it. Less was stolen in that step.
The comparison favours the right column, but nothing favours the two designs, so both are out. We guess that stalls make many kernels seem to serve, whose short slack then adds windows. Pieces stay.
What is kept, the right column with pieces, was not run as a whole, and its smaller changes were not timed apart.

## What gained nothing
| | result |
|---|---|
| A keeper's tick of 1 ms; of 0.5 | 23.7 and 20.5 G/s, for 22 |
| Slices of 0.3 ms; of 1.5 | 22.1 and 21.8, and timers as late. So loops wait for each other, and not for the compiler's slice |
| A loop on one core; on eight; 40 turns | 22.1; 23.4; 22.3. The first had a p99 of 148 ms, but it [slows the end of a batch](a-cheaper-day.md) |
| [Hurrying only the answers](experiments/the-cliff/eager-answers.patch) of a thread that is a little late. On paper that saves twice the time for each window | On 24 kernels, from 65 ms on: 2,190 windows a second and a p99 of 122 ms, for 2,140 and 149. A plain patience of 65 had 2,370 and 106. From 40 ms on it doubled the hurried windows, and at full size the day began with 39,000 windows for 30,000 |
| A patience of 30 ms, the day alone | A p99 of 58 ms for 112, but 9.5 µs a change for 8.2 |

**Not built: a warm start.** The first three seconds still have the longest waits. Page faults are 0.6 µs a change then, for 0.2 later, since the heaps are still growing.

**With half of the time really stolen, the chip still collapses.** One sitting met such a host, with the eager answers on. It made a tenth to a half of the day. Checkpoints stood for 200 to 500 ms, 20 to 40 times a second, and a profile had
seven cores in processes that were no instances, perhaps rescuers, and most of the rest in the replicas and their sends. Time that is stolen counts towards the next checkpoint, so that is the first thing to try.

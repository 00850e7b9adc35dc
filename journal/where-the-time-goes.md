# Where the time goes

## The question
Beside the day a batch of builds takes twice as long as alone. How much of that is CPU that the day takes, and how much is idle cores, or the critical path waiting?
It depends on 256 loops sharing 32 cores that nothing else uses, so it takes one whole machine of that size.

All figures are from one sitting on one virtual machine: 32 EPYC cores of family 26, 64 GB, ext4 with 24 GB free. Its host took 0.1 to 0.6 of a core, and at times 4 to 7.
qemu-user was not timed there. On a like machine it took 39.4 s for a batch, and an empty chip 7.5. The folders' gateway, which follows from the boot's id, happened to be kernel 1: the home of the day's second busiest process.

## The method
    journal/experiments/where-the-time-goes/build ts
    mkdir sheet; TIMESHEET=$PWD/sheet ./ts bench workday --quick --duration 60s
    journal/experiments/where-the-time-goes/table.py sheet

That is the benchmark itself, with defaults and every output compared. The binary also keeps a timesheet for each thread of the builds, and samples every core 97 times a second. Both cost about 1% of the CPU.
A thread that is ready is *computing*, *behind the day* on its own kernel, or waiting for a *turn* or for a *core*. A call that waits is charged to the *folder* if it last asked the gateway, and otherwise to *another kernel*, which mostly waits for the gateway in turn.
The critical path is followed back from the batch's end: a wait for children belongs to the one that ended last.

## The table
One run each. *Before* is 146cbe8f, and its second batch. *After* has the first five changes below, and nothing else that bears on speed, and is its third batch.

| | before | after |
|---|--:|--:|
| jobs an hour | 34,200 | 64,200 |
| batches, s | 35.2, 27.6 | 21.0, 18.2, **17.0** |
| **the limit:** the builds' own CPU, over the cores that all else leaves | 180 s / (32 - 20.9) = **16.3** | 174 s / (32 - 19.1) = **13.6** |
| the same with a day at its floor of 3 µs a change; with no day | 6.9; 5.6 | 6.7; 5.4 |
| the critical path's own CPU, s | 3.5 | 3.3 |
| **seconds until 50%, 90% and the last had finished** | | |
| start, of 10 builds | 0.1, 0.1, 0.1 | 0.0, 0.0, 0.0 |
| `configure`, of 4 | 19.9, 21.2, 21.2 | 7.9, 10.0, 10.0 |
| compiling, of 10 | 19.5, 26.7, 27.1 | 14.4, 15.7, 15.8 |
| linking, of 10 | 22.2, 27.1, 27.4 | 15.9, 16.2, 16.4 |
| tests, of 4 | 27.3, 27.5, 27.5 | 16.3, 16.9, 16.9 |
| whole builds | 23.4, 27.3, 27.5 | 15.9, 16.7, 16.9 |
| kernels, of the 194 and 142 that took part | 26.0, 27.3, 27.6 | 12.8, 16.0, 16.9 |
| **the day's calls over the whole run, typical; slowest 1%, ms** | | |
| `mmap` | 13; 2,345 | 11; 174 |
| create | 47; 2,395 | 34; 246 |
| the worst kind's slowest 1% | 2,474 | 331 |
| **cores of 32, until 90% of the builds had finished** | | |
| computing: guest code; kernels; replicas | 6.3; 9.3; 4.2 | 9.3; 10.1; 3.1 |
| computing: checkpoints; the collector; other programs and the rest | 0.7; 0.6; 1.3 | 0.6; 0.5; 1.1 |
| sending; sleeping and waking | 2.2; 1.2 | 2.0; 1.0 |
| on disk: writing logs; idle for the disk | 1.8; 0.2 | 1.5; 0.1 |
| idle; stolen | 3.9; 0.4 | 2.2; 0.1 |
| **the builds' threads until then, s** | | |
| computing | 180 | 174 |
| waiting for a core; a turn; behind the day | 295; 268; 88 | 269; 65; 32 |
| waiting for the folder; another kernel; a place | 173; 97; 20 | 79; 31; 6 |
| **the critical path, s** | | |
| computing | 3.5 | 3.3 |
| waiting for a core; a turn; behind the day | 3.5; 0.1; 0.9 | 4.7; 0; 0.5 |
| waiting for the folder; another kernel; a place | 6.3; 12.1; 0.6 | 3.2; 4.5; 0.2 |

**Why the last were last: they waited for others.** The last build was a zlib in all but one of some twenty batches. Its `configure` computes for 1.1 to 1.4 s, and makes some hundreds of calls that cross kernels, one after another.
Those took 11 ms on average, and 22 at the gateway, of which the median was 6. Its `make` begins when the Luas are nearly done, so the last two or three seconds leave 10 to 20 cores idle. No machine was slower, and there was no fault.

**So of the factor of 3.7 to an empty chip, 2.2 was the day's CPU, and 1.7 was waiting.** The waiting came from the chip being over [the cliff](the-cliff.md), on a host that took under 2% of its time.

## What was built
*Steps* are 2 to 4 s beside 72 endless compiles, with settings switched on a running chip by [a throwaway patch](experiments/where-the-time-goes/lab.patch), which extends [the earlier one](experiments/the-cliff/lab.patch). *G/s* is the builds' billions of instructions a second.
**Like steps differ by up to 20%,** since the host does, so settings were taken in turn, five to seven times. A p99 is of the worst kind of call.

| | why | by itself |
|---|---|---|
| 1. **The claims on the disk are added up by one seat for all,** while room is ample | With under about 30 GB free, most kernels have a claim. Each read all the others' ten times a second, on its loop. That grew as the chip aged, and with every checkpoint | 1.24 cores, now 0.04. Before, 14 steps in a row stayed collapsed whatever their settings, at 11 to 22 G/s. With its first form, 15 steps had 22 to 31 and recovered, but a collapse was now ended between steps |
| 2. **No waves of checkpoints.** A paced kernel is not saved for being at rest, and its first checkpoint comes early by chance (`staggering`) | It is idle after each window, so all were saved every 15 s, twice as often as replays need. Keepers fell behind, and that set each collapse off | Single steps had had 40 to 63 checkpoints a second, and a p99 of 500 to 1,100 ms. Means of five now have 18 to 26. The mean rate is about the same |
| 3. **While every core has a turn, a loop keeps to one core** (`pinned-loops`) | With no idle core to find, Linux lets loops pile up among their four | p99 225 ms for 511; a build's call 21 ms for 36; 25.8 G/s for 28.6, within the noise. Pinned all the time, the last compiles had half a core each: batches of 20.8 to 24.3 s, for 16.6 to 19.2 on another chip |
| 4. **A computation gives way every 0.3 ms,** not 0.7, and keepers weigh six loops, not three | Five loops wake for each round trip | p99 220 ms for 225, a call 16 ms for 21, and 29.1 G/s for 25.8. Keepers at nine: 240 ms, 19 ms and 27.1 |
| 5. **A hurry lasts until its window,** up to 20 ms | It lapsed after 2 if the engine was busy, and the whole slack applied | Mail waited 0.2 ms for its window, for 0.5. One step |
| 6. **Restraint goes down to a quarter of the turns, and a hurried kernel has no slack** | See the cliff, below | |
| 7. **A cold start is restrained.** While most claimants have been paced for under 1.5 s, there are eight turns | The day's first second costs 7 cores more: 4 for fresh memory, 1.3 for the looks for rot that each page fault brings, and connections | The p99 of all calls in the first two seconds: 475 and 353 ms, for 700 and 943. With three turns 299, and 8 more cores idle |
| 8. **A checkpoint's stage has small pages** | This virtual machine gives free huge pages back to its host. Their first touch was 0.23 of a core, and 0.63 at the start | That is gone from the profile. Standstills are 31 to 41 ms for 33 to 41, so no gain shows there |
| 9. **What a computation has had beyond its ration counts for 200 ms,** not 20 | On its ration it holds the loops up, and a third of a core was near enough to a quarter to be on it often | Not timed. No ration at all: 31.4 G/s for 29.8, and a p99 of 183 ms for 197 |

With these and the first of [fewer trips](fewer-trips.md) and of the work on scripts, but not the longer slack, a chip's first batch beside the day took 14.3 to 16.3 s, with a limit of 11.3 to 12.1. After its first two seconds the p99 of all calls was 106 to 151 ms, but for the last step of a run, which had up to 614. We did not find why.
A kill at the peak stalled its kernel for 1.3 s, and a pause for 1.8. `bursty` for 10 s had 76 and 81% of its calls within 50 ms, for 69% before.
**The two versions were not timed in turn at full size.** On 32 kernels and four cores of a crowded host, at a tenth of the scale and in turn, 146cbe8f ended no batch and then made 12,900 jobs an hour, with a create's p99 of 744 and 2,024 ms.
The tree with all of this and the other work of the time made 12,100 and 14,100, with 623 and 141.

## The cliff
A thread at nice -20 took a part of each core, in pieces of 3 to 27 ms. Unlike a real host's theft, Linux can move others out of its way.

| a fifth taken, two steps each | p99, ms | G/s |
|---|--:|--:|
| restraint as it was, which gave 18 and 27 turns | 796, 338 | 10.9, 17.6 |
| 16 turns, and no ration | 326, 324 | 12.8, 12.2 |
| **8 turns** | 202, 160 | 9.9, 12.3 |
| that, with 3 ms of slack when hurried | 218, 210 | 10.4, 11.3 |
| that, with a patience of 200 ms | 234, 276 | 14.1, 11.2 |

| all changes, and fewer trips, in this order | p99, ms | G/s | turns |
|---|--:|--:|--:|
| nothing taken | 186 | 25.4 | 32 |
| a fifth | 366, 198, 240 | 20.9, 23.0, 20.9 | 30 to 32 |
| nothing | 192 | 31.1 | 32 |
| 35% | 336, 382 | 15.3, 14.7 | 25, 18 |
| nothing | 208 | 30.0 | 32 |

So with a fifth taken builds keep three quarters, with 35% half, and all of the day is made. **Real theft is worse.** When the host took 7 cores just as the day began, the p99 was 1.9 s, and the day had caught up 1.2 s later with one turn. When it took 4 and restraint was off, 0.6 and 1.6 s.
Restraint under real theft was not seen in this sitting.

## What lost
| | result |
|---|---|
| **Claims as the names of files,** so that one call reads all | The CPU went, but each change locks the folder. On a full host all who wait for a lock then wait for a core too: 108 stalls of 52 ms on average in 30 s, up to 206 |
| Four or six cores kept clear of loops, for scripts and the oldest compilers | The path waited 2.8 to 4.1 s for cores, for 4.2 to 5.4, and that much longer for round trips. Batches of 17.4 to 19.9 s, for 16.6 and 19.2 |
| A script's compiles are never humble | 17.5 and 21.7 s |
| Keepers on four cores of their own | With turns there too, a p99 of 668 ms for 225: a keeper's bursts need a whole core. With none, 23 G/s for 26 |
| Slices of 0.3 ms for keepers; loops that preempt | 252 and 280 ms for 225 |
| The busiest loops weigh as much as keepers | 218 ms for 225, and 191 for 197. A call at the gateway is 1.5 ms shorter. It takes privilege |
| 16 or 20 turns on a calm host | 24 and 25 G/s for 30, and 165 ms for 197 |
| A patience of 70 ms; of 130 | 153 ms for 166, for 1,500 more windows a second; 261 for 197 |
| `SCHED_FIFO` for loops and keepers | The chip stood still. We take it that Go's runtime spins for threads that then never run |
| No checkpoints for 45 s | The chip stood still too, perhaps for its logs' memory. So that is no way to measure what they cost |

A slack of 17 ms gave 34.5 G/s for 31.0 once there were fewer trips, and 21 gave 34.6, in means of six.

**Wrong guesses.** That the cliff was stolen time, rescuers or hurrying: those only follow. That keepers stall in their syncs: those are 2 s of the 28 that they spent in long steps, and the rest is waiting for a core and sending.
That urgent mail loses its urgency: a hop takes 2.3 to 3.3 ms, and a folder's call takes several.

## The table again, with the long slack
This is f6a25199 on another machine, of family 25, where qemu-user took 59.2 s for a batch. So it cannot be set beside the first table. Each column is the second batch beside the day, in the median one of [three runs in turn](fewer-trips.md#at-full-size-in-turn).

| | `--without long-slack` | as it is |
|---|--:|--:|
| jobs an hour | 55,000 | 63,500 |
| the batch, s | 21.1 | **17.8** |
| **the limit** | 219 s / (32 - 20.1) = **18.5** | 204 s / (32 - 19.3) = **16.0** |
| the same with no day | 6.9 | 6.4 |
| **seconds until 50%, 90% and the last had finished** | | |
| start | 0.1, 0.1, 0.1 | 0.1, 0.1, 0.1 |
| `configure` | 7.8, 8.5, 8.5 | 7.0, 7.8, 7.8 |
| compiling | 19.4, 19.9, 20.2 | 16.3, 16.6, 16.8 |
| linking | 20.4, 20.9, 21.1 | 17.3, 17.4, 17.7 |
| tests | 21.0, 21.1, 21.1 | 17.7, 17.8, 17.8 |
| whole builds | 20.7, 21.1, 21.1 | 17.5, 17.8, 17.8 |
| kernels, of the 129 that took part | 16.3, 20.4, 21.1 | 13.2, 17.2, 17.8 |
| **the day's calls over the whole run, typical; slowest 1%, ms** | | |
| `mmap` | 11; 124 | 15; 135 |
| create | 33; 142 | 42; 152 |
| the worst kind's slowest 1%; the longest wait | 170; 1,009 | 186; 577 |
| **cores of 32, until 90% of the builds had finished** | | |
| computing: guest code; kernels; replicas | 9.9; 11.3; 3.2 | 11.0; 10.9; 2.8 |
| computing: checkpoints; the collector; other programs and the rest | 0.8; 0.5; 0.8 | 0.7; 0.4; 0.8 |
| sending; sleeping and waking | 1.7; 1.0 | 1.7; 1.1 |
| on disk: writing logs; idle for the disk | 1.4; 0.1 | 1.3; 0.1 |
| idle; stolen | 1.3; 0.0 | 1.2; 0.0 |
| **the builds' threads until then, s** | | |
| computing | 219 | 204 |
| waiting for a core; a turn; behind the day | 382; 300; 58 | 311; 198; 45 |
| waiting for the folder; another kernel; a place | 67; 22; 4 | 65; 20; 5 |
| **the critical path, s** | | |
| computing | 6.5 | 3.4 |
| waiting for a core; a turn; behind the day | 9.5; 2.7; 0.9 | 5.5; 2.2; 0.7 |
| waiting for the folder; another kernel; a place | 1.1; 0.2; 0 | 4.1; 1.5; 0.2 |

**A batch is now within 1.11 to 1.16 times its limit in all six runs, so what is left is the day's CPU.** All ten builds end within a second of the median one. In two of the six, as on the left, the last had no `configure`, so it was a Lua.
The p99 of all calls was 372 to 547 ms in the day's first two seconds, 113 to 165 after that, and 231 to 538 in its last step, in the three runs with the long slack.

## What stands in the way
- **The day's CPU.** A batch is within 1.3 times its limit, and that limit is 11 to 12 s because all else takes 18 cores. Six times qemu-user is 6.6 s, which takes a day at its floor.
- **The last 2.5 s** are zlib's last compiles, links and tests, one after another. Only fewer round trips in `configure` bring them forward.
- **The p99 of the worst kind is 150 to 200 ms on a warm chip, and not 130.** Patience is 100 of that, and a checkpoint's standstill, mostly the encoding of 160 processes, is 35.
- **A disk that is nearly full** still has every seat add up all claims: when those pass a quarter of what is free, or the logs' reserve half.
- **The first two seconds** are still at 350 to 480 ms, and fresh memory is most of their cost here.

# A cheaper day, and a share for builds under overload

## The problem
The day takes 14 to 18 of 32 cores, and six times qemu-user needs about 8. On a host that lost time, no build ended at all.
**A change is only about 3% cheaper, and the aim of 5 µs is missed.** The larger gain came from where loops run.

A *quarter* is 64 kernels on 8 virtual Xeon cores, beside other work. *Full* is 256 on 32 virtual EPYC cores. Settings were switched on a running chip, and outputs were not compared.
*Halves* are as in [outside-the-commit.md](outside-the-commit.md), on the day alone, and are good to about 1% on the quarter. The builds' progress is in guest instructions a second, with the day's own.

## What was built
| | what it gained by itself |
|---|---|
| **A loop is bound to four cores, not one.** The last compilers of a batch had shared their cores with eight loops, while others were half idle | Two compilers on a quarter: 3.15 G/s for 2.27. Twenty: nothing. A full batch: 20.3 and 18.0 s for 23.6 and 20.9 |
| **A hurried kernel has slack only if its timers are late.** A busy host had given it 2 ms, which each round trip of a script or linker took | zlib's build on a quarter: 6.7 and 7.2 s for 8.1 and 7.0, with no such slack at all. A full batch: 19.5 and 19.0 s, so nothing |
| **A paced window runs in one piece.** The loop had looked at its sockets every 0.1 ms | 1.6% of the loops' CPU, by halves |
| **One look for rot in a window,** by the engine before it publishes anything | Not timed apart. The two looks were 2.9% of a profile. At full size the one costs 1.5%, by halves |
| **A ration, and half of the turns under restraint** | below |

Eight cores for a loop gave 19.1 and 19.5 s, and all 32 gave 19.6 and 18.5, at a p99 of 225 ms for 136. Unbound loops [have collapsed before](day-beside-builds.md), so we took the fewest that gain.

## Overload
Two rules starved the builds. A humble thread gets a hundredth of a core on which eight loops want to run, and restraint took three turns of four away.
Now a kernel with a turn computes for a quarter of the time at its loop's priority ([ration.go](../internal/replication/cores/ration.go)). What it gets as a humble thread counts, so with cores to spare little changes.

| builds, G/s; one run of 4 to 6 s each | as it was | the ration | and half of the turns | and all turns |
|---|--:|--:|--:|--:|
| a quarter, offered four days, of which it makes 70% | 0.46 | 0.59 | **0.92** | 1.72 |
| full, offered two and a half, of which it makes 62% | 3.6 | | **6.2** | |
| a quarter, one day, 40% of the time stolen | 2.1 | 2.3 | **2.4** | 3.1 |
| the day's p99 there, ms | 294 | 609 | **368** | 4,410 |

With all turns, a day that could have been made falls behind, so we kept half. In a second run with time stolen, it was 5 s behind with half too.
**They still do not slow down alike:** at full size builds keep about a fifth of their usual 27 G/s, and the day three fifths of its offer.
A `make -j20` that was started on a quarter that was already overloaded ended 40 compiles in 40 s, and could not keep its twenty going. In an earlier run, with a quarter of the turns at first, it got none going in 20 s. We did not find why.

To hold the next window back until the ration is spent [gave nothing](experiments/a-cheaper-day/hold.patch): 0.89 G/s for 0.92.

**The host ran out of threads** in one full run, on cores that waited 760 s for the host's. It has 32,768 ids, and a calm run uses 4,200. We have no count from that run, but found one thing that can take so many:
on a slow disk every instance may start a rescuer, which syncs all the others' files at once. One was seen with 36 threads on a quarter, with no fault. A rescuer now does eight orders of a kind at once.

## What lost
On that Xeon a load that misses the second cache takes 135 ns, even within 8 MB. **So we guessed again that prefetching would pay, and were wrong again.** [The patch](experiments/a-cheaper-day/prefetch.patch) has all of these.

| gain in the loops' CPU, by halves | a quarter | full, on a starved machine |
|---|--:|--:|
| the 600 to 1,000 lines nearest to the kernel's root, found by reflection | -1% | 0 |
| the 500 nearest to the loop's | 1.4% | 0.5% |
| the loop's and the leader's records, from a list | 0 | 0 |
| the codec's plans that a tenth of all windows use | 0.9% | 0 |
| more of a woken thread's address space | -1% | |
| 1,500 or 5,000 lines of the program's hottest code (in turn, beside builds) | within the noise of 3% | |
| profile-guided optimisation, a third time | 0.3% | |

| beside builds that never end, in turn | builds, G/s | |
|---|--:|---|
| a quarter, as built | 7.1 | |
| a core's loops [wake together](experiments/a-cheaper-day/gangs.patch) | 6.9 | |
| loops on four cores, and turns on the other four | 6.2 | loops are 5% cheaper |
| full, as built | 27.1 | like settings differed by about 5% |
| a keeper's tick of 1 ms; of 4 | 25.4; 23.8 | |
| slack of 18 ms | 28.1 | a p99 of 197 ms for 154 |
| slices of 1.5 ms | 27.7 | |

## The benchmark itself
`workday` for 60 s at full size, with every output compared, one run each. The later commit has other changes too, to the order of compilers, the translator and checkpoints. The earlier ran first, on a new store.

| | 693b6d90 | f6c216db |
|---|--:|--:|
| jobs an hour; against qemu-user's 20,579 | 32,675; 1.6 | 53,188; 2.6 |
| p99 of a create, ms | 355 | 341 |
| time that the cores waited for the host's, and the run's length, s | 72; 174 | 60; 108 |

## What is left
A quarter that is full costs 6.2 µs a change with 92 changes in a window, and 4.9 with 170. From those, windows are about 1.5 µs of a change, forced moves 0.9, and the calls and their messages 3.8.
So even with no windows it would be near the aim of 5, and far from the 4 or less that six times qemu-user needs. No line of Go has more than 1.4% of the profile.
At full size the sockets from keepers to leaders are 9% of the day. To gather a leader's mail at one keeper might save half of that, and would lengthen each round trip. It was not built.

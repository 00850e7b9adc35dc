# A thread that spins gives way

## The problem
Two threads on one kernel that pass a counter back and forth made 367,000 round trips in 4 s if they called `sched_yield`, 399 if they only spun, and 25 if they polled `epoll`.
Each waited out a slice of 2 million ticks. OpenMP's barriers spin in that way whenever the team is no larger than the chip, so always here.

## The options
| option | verdict |
|---|---|
| The same registers at two looks, as naps have it | Misses libgomp, whose loop counts its rounds |
| At most one register has changed between two looks | Also takes `memset` and delay loops for waits |
| Make stores fault for a while, as naps do | A flush of the TLB for each look |
| **Rehearse two rounds on a copy of the registers** | **Chosen.** It needs the same loads and values, no store of anything new, and at most one register changed. `sysinfo` had the stepper already |

A look that finds nothing ends within 48 instructions. A thread is first looked at when its slice ends, which costs nothing extra, and early only after it has been found spinning.

`while (!stop) count++` cannot be told from a wait. So a thread's first look comes eight times as late after each turn in which it found the same values, and after five turns it has whole slices again.
Without that, a set of such threads would switch every 128 ticks, and one beside a computation would get almost nothing. Twice as late was too slow: beside a sibling with turns of eight slices, it failed the test of its share.

## The gain
One run each, on a shared host. The stencil is 300 x 300 doubles for 1,000 steps, with 8 threads on 8 kernels, unpinned.

| | before | after |
|---|--:|--:|
| round trips in 4 s: yielding; spinning; polling | 367,000; 399; 25 | 336,000; 145,000; 670,000 |
| the stencil, s | 3.98, 3.53 | 0.66, 0.60 |
| the same with one thread | 0.40 | 0.36 |

The first cell is from an earlier run on another host. The stencil still gains nothing from its threads: they stay on one kernel.
Not caught: a loop that swaps atomically, or one that counts in memory.

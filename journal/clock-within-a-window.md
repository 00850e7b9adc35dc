# The clock within a window

**The problem.** A kernel learns the time from its log, and a window lasts up to 100 ms. In between, 32 ticks moved the clock by a nanosecond, while CPU time counted three to the nanosecond.
A loop that was charged 7 µs took 0.6 µs. On Linux one thread's elapsed time is never less than its CPU time. The monotonic clocks also counted from 1970, so `uptime` said 57 years.

| option | verdict |
|---|---|
| CPU time is the logged time spent on the core, as on Linux | A pause of a kernel would count towards `RLIMIT_CPU`, so a fault could kill a job. Short intervals would still be too small. Not built |
| a reading waits until real time has covered the CPU time | It paces every program that reads a clock, Go's runtime for one, to the chip file's rate. Not built |
| each stale reading ends the window | A commit for each. Not built |
| `Now` itself runs at the core's rate | Every kernel on a fast host would lead, with no reader, and the scheduler's timers with it. Not built |
| a fine clock runs by CPU time, and `Now` is moved up to it at a reading, an exit or a move | chosen |

**A host can be faster than the core.** A tight loop runs at about 4 G instructions a second here, and a chip file's default clock is 1 GHz. Then CPU time exceeds real time, and one of them must give.
We discount ticks, equally for threads and for the fine clock, and bound the clock at 50 ms past the logged time.

**What failed.** At first the discount was reviewed only at the start of a window. The clock then hit its bound within one, while CPU time ran on. These are the intervals, of 254, in which elapsed time was less than CPU time.
The loops had 1,000 to 1,000,000,000 rounds.

| core | review at each window | and before each slice, which may use a quarter of the room left |
|---|--:|--:|
| 3 GHz | 3 | 0 |
| 1 GHz | 25 | 0 |
| 100 MHz | 76 | 0 |

**What it costs.** CPU time depends on the host once that runs guests at more than about half the core's rate, since a window is twice the bound. Counts of instructions are untouched.
A clock that leads could date an output after the user's next edit. So a job's end waits until the logged time has caught up (`TestAJobEndsOnlyWhenRealTimeHasReachedItsClock`).

**Uptime.** Kernels need one moment of boot. Asking kernel 0 would make every job depend on it, and an offset for each job would break times that jobs share. So it is a part of the chip's configuration, which the founding hosts agree on.
`Now` keeps its origin, because the scheduler takes 0 for "long ago".

**Speed.** `BenchmarkBursts/hot` on a host with a load of 40 to 55, in ns a change, eight runs each in turn: 918 to 1,128 before, with a median of 1,025, and 967 to 1,187 after, with 1,038.
That includes the counts for `/proc/PID/io`. Two profiles of 300,000 turns, taken side by side, differed by 0.1% in all.
On a chip of one kernel, in three runs each, `clock_gettime` took 526 to 549 ns before and 506 to 543 after, and a `read` 1,307 to 1,528 and 1,235 to 1,329.

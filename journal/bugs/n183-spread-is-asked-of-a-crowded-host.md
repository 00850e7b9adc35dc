# n183: a test asks threads to spread on a host that has no cores for them

**How it showed.** `TestWorkloads/threads` failed now and then with "xz did not run on 8 of the 16 kernels". The last time it ran on 5. Its output was right.

**Found by** `./test.sh`.

**Cause.** The test was wrong. It ran beside all the other workloads, each with a chip of its own. Threads leave their process on trial, and are gathered again
if the kernels that they wait for get no core (`sched/spread.go`), as the design says. The same workload, alone, on a busy host of 32 cores:

| its priority | runs | xz took | kernels |
|---|--:|--:|---|
| highest | 15 | 1.5 to 2.2 s | 16 each time |
| lowest | 16 | 2.0 to 4.6 s | 5 to 16; under 8 in just the three that took over 4 s |

**Fix.** That workload runs before the others, and not beside them. Its size, seed, time limit and the 8 kernels are as they were.

**Test.** `TestWorkloads/threads`. It also passed 5 of 5 on two cores.

**Cost.** `./test.sh` takes about 15 s longer.

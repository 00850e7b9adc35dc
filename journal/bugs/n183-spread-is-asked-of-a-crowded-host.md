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

## Again, on a machine whose cores were stolen

**How it showed.** At f91379bc, `TestThreadsSpreadWhereCoresAreFree` ran on 5 kernels, with 16 cores to itself. xz took 3.9 s, and its output was right.
The hypervisor took about 15% of the cores while that `./test.sh` ran. What it took during this one test was not measured, so the cause is likely and not proved.

**Not a regression, as far as four runs each can tell.** Afterwards xz ran on 16, 16, 16 and 16 kernels at c3ad71be, and on 16, 16, 16 and 15 at f91379bc.

**Fix.** The test checks its premise. A run in which xz does not spread, and /proc/stat says that over a tenth as much time was stolen as was worked, does not count,
up to three times. Any other such run fails, with both numbers. So on a quiet machine the test is as it was, and on no machine does it pass unless xz has spread.
Its outputs are checked in every run. `TestTheWorkloadOfThreads` shares that rule. `TestWorkersThatShareLittleSpreadWidely` asks the same in simulated time.

**Lost.** Skipping the test on such a machine, which was the first fix: a review judged it looser, since a scheduler that never spreads would show as a skip.
Trying again whatever the reason would hide a scheduler that spreads only by luck, on every machine.

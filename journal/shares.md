# No job ruins another

## The problem
Under stress, one job could starve or fail the others in five ways. Each figure is one run on two or three cores of a busy EPYC.

| | found at 0.3.0 | just before this change | after |
|---|---|---|---|
| a small build beside 16 empty loops, against beside a job that computes | no end in 20 s | 2.5 s for 0.9: the translator had been mended | 1.3 s for 0.9; 1.1 for 1.0 |
| the same beside a fork bomb on 32 kernels | no end in 20 s | 23 s for 2.2 | 2.9 s for 1.5; 3.7 for 1.2 |
| 20 builds beside a leak of threads | 3 to 5 failed | none fails: EAGAIN is only for the job that has the threads | |
| 300 jobs that are queued | all had begun their compilers | | detached ones run no instruction |
| 256 uncollected jobs on the one big core | all jobs were refused | | they start on another kernel |

## The bomb
**Our guess** was that its slices were too long, since a fork that fails is about 45 instructions. That is so, but the counters showed a greater cause: it claimed no turn at all.
A thread was urgent until it had run two million instructions, and each of 32,000 had that much to spend. So every kernel was always urgent, and Linux shared the host's cores among all of them.

| option | |
|---|---|
| Charge system time to the slice | Not built. A new program's trial is 32,000 ticks of its slice, so the day's children would no longer end within it, and would be moved |
| A child has half of its parent's urgency | Not built. `exec` and every wait renew that, so a shell's bomb would keep it |
| A kernel is not urgent once 32 threads have waited for 64 slices | Not built. That is also the day when it catches up |
| **A job with 32 threads that have used up their slices is one long computation** | Built. Forks halve their slices, so every bomb comes to that, and threads that sleep never do |
| **Jobs take turns by their effort:** instructions at their gauged cost, and four times the system time | Built. A job sits out a round for each further slice that its turn has cost. Slices themselves are as they were |

The two were not timed apart. The effort is an estimate, since a kernel may read no clock but its log's, and that has the waits for a turn in it.

## The gate
[The queue](the-queue.md) had declined a gate before the start, since it cannot tell `echo` from a build. But nobody waits for a detached job, so those now claim a core first.
Jobs with a client still start at once, and so still hold their compilers' memory while they are queued. The lanes would have started four more jobs each second, so they start one in five seconds while four that have begun are waiting.
A job that is starting counts as a core only while others wait. Otherwise a hundred sleepers would start eight at a time.

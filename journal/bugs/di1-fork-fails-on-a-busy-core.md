# di1: `fork` failed where Linux's would not

**How it showed.** With ample memory and no `--pids`, a fork gave `EAGAIN` once 1,024 threads of its job waited for the core. That ended a day of 40,000 processes on 256 kernels.
One job that leaked sleeping threads failed other jobs' forks on that kernel. By reading, so did one whose records filled a kernel, and a process with 10,000 descriptors could have only about 60 children for each GiB of its core.

**Found by** a model that ran ordinary loads at 6d5399bb.

**Cause.** What stopped a fork bomb were fixed limits of each kernel, which knew neither the chip's size nor whose threads they were. A copied descriptor was priced as an open file.

**Fix** (`proc/crowd.go`). Threads and zombies are counted by job, and only a job with many is refused. A crowded core refuses nothing by itself. It has the chip's tasks counted in the background,
and refuses at the lesser of Linux's default `threads-max` and `pid_max`. A copied descriptor costs an eighth.

| `for (;;) fork();` for 20 s, on 8 kernels with `--host-memory 6g` | tasks | the host's memory | a small job beside it | `kill` |
|---|---|---|---|---|
| before | 9,302 | 1.3 GB | 0.1 to 0.3 s | 1.1 s |
| no limit on a crowd, and `threads-max` for each job and kernel | 253,544 | 7.6 GB | 3.6 to over 20 s | 12.6 s |
| chosen | 34,115 | 2.3 GB | 0.1 to 0.3 s | 1.4 s |

Each is one run, on a shared host.

**A wrong guess** was that memory alone would bound a bomb well enough: see the second row.

**Not chosen.** To have a fork wait for the count. Those that wait leave the run queue, so the core no longer seems crowded, and a fork would need other kernels. To hold sleeping threads to `pid_max` too, since programs that worked would fail.

**Left.** Why placement let 1,024 of the day's threads gather on one kernel was not looked into. It now costs only time.

**Test.** `TestAForkFailsOnlyWhereLinuxsWould`.

**Cost.** A bomb gets nearly four times as far. A crowded kernel asks all others for a number, every 50 ms and 4 more for each kernel.

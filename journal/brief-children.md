# The day's children, and what else a last profile showed

## The problem
The worst kind of call was always `exec, exit, wait`: a p99 of 190 ms, where a create had 150 to 160. **Its p99 is now 127 to 145 ms, and the number gains about 3%, which is near the noise.**

**Our guess** was that a child has a patience of its own, on top of its parent's. It has not. A timesheet of the children, on 16 kernels beside builds, showed that seven in ten waited 50 to 110 ms for a *place*, and then ran for 0.1 ms.
[A static program's trial](placement.md#a-trial-before-the-move) is 32,768 ticks, made when those children ended after 7,500 instructions. They now run out of it after 27,000. We did not find what has grown.
So on each kernel that had a compiler, every child searched for another kernel, and each hop waited for a slack.

| option | |
|---|---|
| A longer trial for all static programs | Not built. It would only move the edge |
| The long trial for any whose last run was brief, as dynamic ones have | Not built. With no slack a search is quick, and `TestOnlyAProgramThatRunsOnIsPlaced` wants such a program to go |
| **That, on a paced kernel,** where the job's own sleepers do not count as rivals (`brief-programs`) | Built |

## Measured
All full-size runs here are `bench workday --quick` for 40 s, on 256 kernels and 32 virtual EPYC cores of family 25, in [the build with timesheets](where-the-time-goes.md), with the flat-out phase cut short.
qemu-user was not run: each batch's outputs were compared with those of the chip's own first batch. Of the kinds of call, only create, rename, `mmap` and the child's were printed.

| in turn, two runs each | `--without brief-programs` | as it is |
|---|---|---|
| core-seconds that the cores waited for the host's | 2.4, 1.0 | 1.8, 1.0 |
| batches, s | 21.2, 20.0; 19.4, 16.8 | 18.6, 16.7; 19.1, 16.4 |
| thousand jobs an hour | 56.4, 65.8 | 67.6, 67.3 |
| thousand windows a second | 19.1, 18.9 | 18.2, 18.2 |
| cores for all but the builds, by batch | 19.5, 19.0; 19.2, 18.5 | 18.6, 18.3; 18.9, 18.2 |
| `exec, exit, wait`: p50; p99, ms | 23, 22; 198, 193 | 16, 16; **127, 145** |
| p99 of a rename; of `mmap` | 173, 175; 141, 137 | **147, 149**; 122, 123 |

The first run's host was slower throughout, so the gain is the second pair's 2%, or the 3 to 4% that half a core is worth. On 16 kernels, where every one has a compiler, there were 0.044 messages a change for 0.053.

## The table
The second batch of the last run, beside [the same a little earlier](where-the-time-goes.md#the-table-again-with-the-long-slack) on another machine of that family.

| | f6a25199 | now |
|---|--:|--:|
| the batch, s | 17.8 | **16.4** |
| **the limit** | 204 s / (32 - 19.3) = 16.0 | 197 s / (32 - 18.2) = **14.3** |
| the same with no day; the critical path's own CPU | 6.4; 3.4 | 6.1; 3.9 |
| **seconds until 50%, 90% and the last had finished** | | |
| start | 0.1, 0.1, 0.1 | 0.1, 0.1, 0.1 |
| `configure` | 7.0, 7.8, 7.8 | 6.8, 7.2, 7.2 |
| compiling | 16.3, 16.6, 16.8 | 14.4, 15.0, 15.3 |
| linking | 17.3, 17.4, 17.7 | 15.4, 15.9, 15.9 |
| tests | 17.7, 17.8, 17.8 | 16.0, 16.4, 16.4 |
| whole builds | 17.5, 17.8, 17.8 | 15.8, 16.1, 16.4 |
| **cores of 32** | | |
| guest code; kernels; replicas | 11.0; 10.9; 2.8 | 11.8; 10.2; 2.7 |
| checkpoints; the collector; other programs and the rest | 0.7; 0.4; 0.8 | 0.8; 0.4; 0.9 |
| sending; sleeping and waking; writing logs | 1.7; 1.1; 1.3 | 1.6; 1.0; 1.2 |
| idle; stolen | 1.2; 0.0 | 1.4; 0.0 |
| **the builds' threads, s:** a core; a turn; behind the day | 311; 198; 45 | 257; 158; 34 |
| the folder; another kernel; a place | 65; 20; 5 | 63; 20; 5 |
| **the critical path, s:** a core; a turn; behind the day | 5.5; 2.2; 0.7 | 4.6; 1.7; 0.7 |
| the folder; another kernel; a place | 4.1; 1.5; 0.2 | 3.3; 1.4; 0.5 |

## What was tried and left out
These ran together, in five runs on another machine, of which only the last two were calm. Each has a part of the profile to itself.

| | gain | why it is out |
|---|---|---|
| No checkpoints in pieces ([the patch](experiments/where-the-time-goes/no-pieces.patch), which was not tested; the runs used the switch) | Checkpoints take 0.52 cores for 0.74 | A kernel stands still for 39 ms for 33. Neither the p99 nor the jobs showed a gain, and the one run that collapsed was without pieces |
| A slack of 10 ms for Go's monitor, for 2 | 0.05 of a core | too little for a risk that was not measured |
| A log's unsynced tail doubles as it grows | 0.03 of a core | too little |
| A patience of 70 ms | A p99 of all calls near 125 ms for 138, on a host that lost more time | 21,400 windows a second for 19,200, which is about 4% of the builds |

**A wrong guess.** The first profile had 1.06 cores in clearing fresh pages, 0.37 of them for the stage. That was the machine's first run, in which its host had yet to back its memory. Later runs have 0.07.
On two new machines the wait for the host's cores fell from hundreds of seconds to one or two within some minutes. On a third, 48 GB were touched first, and even its first run was calm. So touch the memory before timing anything.

[calls.py](experiments/where-the-time-goes/calls.py) prints the tree of calls. The rest of it is as flat as [before](halving-a-change.md): the look for rot has 0.5 cores, Go's scheduler 0.55, and the leaders' writes to their logs 0.4.

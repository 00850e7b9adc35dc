# Stalls and memory in `workday`

## The problem
When the busiest instance is killed, paused or cut off, its guests may stall for 2 s, and the host may hold 21 GiB. The one stall on record was 6.9 s, on an overloaded host, and memory was 22.7 GiB.

All runs here are of a quarter: 64 kernels at scale 0.25 on 8 cores, with `power` and `--host-memory 31GiB`, while the machine's other cores had a load of 60 to 120. To stand for 256 kernels, the builds had that
size's bound on replay and its ballast, and logged each step of a take-over. A stall is timed as `bench` does it, by a guest's pulse on the busiest kernel, but with a fault every six to nine seconds. The first and last rows of stalls below are of unscaled builds. Nothing was run at full size.

## Where a stall goes
| | a kill | a pause or a cut |
|---|---|---|
| noticing, and the election | 0.05 to 0.1 s | 1.35 to 1.75 s. A standby begins after 0.5 to 0.9 |
| loading 20 to 50 MB | 0.03 to 0.2 s | the same, meanwhile |
| replay | up to the bound, at 57 to 70% of a core | the same, partly meanwhile |
| the last entries, and the last window in full | part of that | 0.03 to 0.25 s |
| resending, and catching up as far as the first output | 0.02 to 0.25 s | the same |

So the replay was the one large part that could shrink: a bound of 2 s at 60% of a core is over 3 s. To hand the kernel back stalls it for 0.03 to 0.6 s.

| option | by itself | |
|---|---|---|
| A replay rushes: its thread is 8 steps less nice | 74 to 90% of a core | |
| 12 steps | the longest replay after a kill took 0.99 s, for 1.40; five kills each, so chance counts too | kept. It needs `CAP_SYS_NICE` |
| At most 1.25 s of replay for a paced kernel on one host, not 2.0 | 225 checkpoints in 38 s for 167, and 1.8% of the host's CPU for 1.3 | kept |
| Rushing for 0.4 s more, to catch up | a median of 45 ms from the replay's end to the first output, for 62; eight and nine faults | dropped: [the patch](experiments/catching-up.patch) |
| A small checkpoint is loaded on the rushing thread, not on eight others | a median of 63 ms for 64 | dropped |
| Fewer or earlier probes, or a standby after one | not built. Loops on a full host are often 100 ms late, and a keeper that has lost one leader probes them all | |
| A core of the replay's own | not built. The loops are bound to cores, and most do not hear the arbiter | |

Replays rush only while they are at most one for every four cores. When a chip resumes or a host is lost there are many, and they would silence the loops.

| the stall, in seconds | kills | pauses | cuts |
|---|---|---|---|
| before, with the 1.26 s bound of 64 kernels, and so too short | 1.29 | 1.71 | 2.20 |
| after | 0.28, 0.55, 0.93, 1.07, 1.14 | 1.58, 1.62, 1.64, 1.71, 1.87, 1.97 | 1.54, 1.60, 1.61, 1.63, 1.73, 1.74 |
| with three times the day offered | 0.26, 0.29, 0.44 | 1.58 | 1.59 |
| without `CAP_SYS_NICE` | 0.66, 0.71, 1.20 | 2.17 | 2.05, 2.22 |
| the product as it is, by `bench workday --fault` for 20 s | 1.24 | 1.67 | 1.77 |

No kernel but the victim's was taken over in any run.

In three of the slowest, a spared seat had the longer log, and won only 1.9 to 2.0 s after the leader fell silent. It then yielded. By our reading of the times, it had learnt up to 0.25 s earlier that the successor could not win, and had
sat out its backoff. It now stands at once. Only the last row has that change, and its gain was not measured.

A probe's allowance for a crowd divides all the machine's runnable threads by the cores that the instance may use. On 8 of 32 cores that made others' load look like ours, and held a standby back by up to 0.6 s.
With that, and 8 steps, four of ten pauses and cuts took 2.0 to 2.4 s. The builds of the three middle rows divided by 32. The product does not: where the crowd is on its own few cores, it needs that patience.

## Memory
We had expected compilers. But of 5.0 GiB, Go's heaps and runtimes were 3.5, guests' frames 1.1 and mapped files 0.3. An instance had about 8 MB of live data, and 45 MB of memory.

| option | by itself | |
|---|---|---|
| A checkpoint's first 32 MiB are packed in one buffer. The pipeline's thirteen were 7 MB, which a collection found live, and doubled | the 90th percentile of the live heap, with its ballast, fell from 27 to 23 MB | kept |
| Garbage is ample only while collections would otherwise come within 4 s. One burst had made it so until a collection took 30 s | 2 and 6 of 60 instances had it at the end, for 3, 8 and 12; about 25 MB each | kept |
| A ballast of 7 MB on 256 kernels, not 9.8, and less garbage from a checkpoint to pay for that | the collector takes 1.38% of the CPU, for 1.34 | kept |
| Trimming a paced kernel's spare frames, 10 MB on average | not built. To back them again would take about 1% of the CPU | |

| host memory as `bench` gives it, GiB | before | after | thousand jobs an hour, before and after |
|---|---|---|---|
| 60 s | 5.91 | 5.16 | 21.0, 16.7 |
| 40 s, in which only the new build was still translating | 5.88 | 5.60 | 25.4, 21.0 |
| 42 s, both run before | 6.03 | 5.61 | 21.4, 26.8 |

That is 8% less on average, which would make 22.7 GiB 20.9. The figure depends on how far the last build has got, and the jobs on the machine's other load and on the translations' age, so these runs cannot resolve a few percent of jobs.
The profiles can: checkpoints take 0.5 to 0.7% more of the host, and the loops and the collector no more.

## A checkpoint's CPU
We had guessed that packing in one buffer would be cheaper too. A checkpoint takes 19 ms of its leader's CPU either way, and the kernel stands still for 34 ms, now on one thread that has not become nicer.
About 45% is encoding the root of 600 KB, 29% packing pages, 8% hashing them, 5% compressing the root and 5% writing. No instruction of the encoder stands out.
By our estimate, saving early, while no compiler runs, gains as much in pages as it loses in roots. Only a root that is saved in parts would gain much, and that is at most 0.7% of the host.

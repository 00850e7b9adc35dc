# A build on a chip that holds the day

## The problem
The number that matters most is jobs an hour *on a chip that also holds the typical day*. We had always timed `build` and `day` apart. The first run of
both together, which is now `rookery bench workday`, took 57 s for a build that takes 6 alone (10 cores, 80 kernels, a shared host).

The runs called *quiet* are the whole workload on 32 AMD cores that ran nothing else, with 500,000 changes a second offered, in three alternating rounds.

## Forced moves went to compilers
`day` has the balancer force 5,000 moves a second, and it took whichever thread was running when one was due. That was nearly always a compiler or an assembler.
Those above 4 MiB were already spared, but each is smaller for a while. With forced moves and no `day` at all, a build moved 1,066,000 and 1,202,000 pages
for 12,000 and 8,000, and took 14.4 and 19.3 s for 6.1 and 6.6 (the shared host).

Size does not tell a build's processes from `day`'s: the shells and drivers have 16 to 160 KB, and `day`'s about 55. But the cost is in the large ones. So a process of more than
128 KiB is now passed over on a kernel that has lately seen a smaller one (4806d06). Where there is none it is still moved, since the rate was asked for.

## Loops took the core from compilers
With that mended, generated code had only a fifth of the profile, and the host was never idle. `day` takes most of a host even at a quarter of its
rate, because at a low rate each message has a commit to itself. Commits are meant to grow when the host is short of cores, and they did not: a loop
preempted a compiler at once, so its round trips stayed short, and it saw no shortage. Two cures were built.

| quiet | one build, s | `day`'s p99, ms: a local derive | a wide one | commits a second |
|---|---|---|---|---|
| at first (74c3ace) | over 45, 44.0, 41.6 | 254, 129, 167 | 4,736, 1,703, 1,770 | 62, 74, 71 thousand |
| compilers are spared | over 32, 27.6, 28.0 | 131, 91, 92 | 3,288, 1,661, 1,388 | 70, 76, 76 |
| and the longest gap between windows, on any kernel that is at all crowded | 29.9, 24.5, 29.8 | 83, 79, 77 | 993, 1,184, 879 | 60, 62, 59 |
| and instead, loops that preempt nobody (`SCHED_BATCH`) | 21.8, 18.8, 16.7 | 111, 96, 77 | 1,590, 793, 822 | 65, 71, 72 |

**We guessed wrong twice.** The gap was the favourite, and it does save a fifth of the commits, but the build got little of that. And `SCHED_BATCH` had been
[turned down before](typical-day.md#what-lost), unmeasured on a build, because "a loop would then wait behind every compiler". It saves few commits, so its gain must lie
elsewhere. We think that a compiler that is interrupted thousands of times a second loses its caches, but this machine has no counters to show it.
The gap is f06710a.

What the winner costs elsewhere, on a Xeon that ran nothing else, in alternating runs:

| | loops preempt | they do not |
|---|---|---|
| `build` alone, 32 cores, s | 7.98, 6.53, 7.84, 6.87 | 7.75, 7.15, 8.12, 6.46 |
| at scale 0.3, side by side: on 8 cores | 9.81, 8.71, 9.12, 8.76 | 10.3, 8.54, 9.52, 8.62 |
| on 4; on 2 | 21.3, 19.6; 45.6 | 18.5, 18.5; 40.9 |
| `day`, 2,000,000 offered for 12 s, millions a second | 1.68, 1.61 | 1.67, 1.68 |
| `migrate` at scale 0.5, a second | 7,153, 7,014 | 6,684, 7,840 |
| `unmap` at scale 0.5, the mix, a second | 107,000, 136,000 | 99,000, 116,000: **worse** |
| `unmap`, touched by all | 2,243, 3,064 | 1,981, 2,439: **worse** |
| `workday` at 1,000,000: one build, s | 31.9 | 22.5 |

So unmaps across kernels lose 7 to 20%, on a bar that they met only now and then. We took that, since the build is the main job.

## What we saw only afterwards
The list of costs above was too short. The final figures showed two more, and the same switch was then tried on the Xeon:

| | loops preempt | they do not |
|---|---|---|
| 256 busy processes spread over 64 kernels, s; the bar is 2 | 0.55, 0.55, 0.43 | **3.85, 1.56** |
| `xz -T16` on 64 kernels, s | 2.9 | 3.3 |

There twice as many kernels compute as the host has cores, and each search is several hops that now wait for a core. So a bar that was met is missed. On the AMD cores xz
went from about 7.5 s to 11.5 between 65509c9 and 603ee59, and this is the first suspect. The thing to try is to let a loop preempt unless it wakes
often: those of `day` do, and those of these two may not.

## Preempting unless restless
So we tried it. A loop counts its sleeps, and gives up preempting after a period with 400 or more a second, until one with less than 200. All of this was on 10 to 16 cores of a shared Xeon, with two kernels a
core for the spreading and eight for `workday`. The runs of a row alternated.

| | never preempts (46778de) | unless restless | always preempts |
|---|---|---|---|
| **a period of 250 ms:** spreading, s | 1.35, 1.38, 2.46 | 0.85, 1.10, 1.33 | 0.93, 0.48, 0.61 |
| `workday` at scale 0.5, jobs an hour, one run | 65,100 | 64,900 | 59,200 |
| **a period of 1 s** (ee57e67): spreading, s | 1.34, 2.76, 1.27, 3.48 | **2.69**, 0.83, 0.54, 0.74 | 0.76, 0.41, 0.76, 0.63 |
| the same, later | | 0.42, 0.51, 0.68, 0.50, 0.41, 0.45 | 0.49, 0.67, 0.52, 0.39, 0.45, 0.40 |
| `workday` at scale 0.4, jobs an hour, one run | 64,900 | 63,700 | 53,200 |
| its p99 of a wide derive, ms | 220 | 291 | 160 |

**The guess was half wrong.** The short period got back only half of the loss, probably because the balancer's loops do wake often while they search. What tells them from `day`'s is that they stop. With a second the
spreading is as it was at first, but for one run in ten that we cannot explain, and the build keeps its gain. A run of `unmap` is restless too, so it should keep its loss. We did not try xz here.

### Was it a regression?
The final figures of 8f01c16 were worse than those of 603ee59: 74,000 to 91,000 jobs an hour beside 500,000 changes a second, for 99,000 to 140,000. This change was the suspect.
So d572bc7, which is 603ee59 with one fix to hand-back, and 8f01c16 ran in turn, with the Xeon to themselves.

| three rounds | d572bc7 | 8f01c16 |
|---|---|---|
| `workday` at 500,000 for 30 s, which is one or two builds: jobs an hour | 70,300, 75,900, 74,200 | 85,700, 86,600, 76,200 |
| its p99 of the worst kind, ms | 1,825, 721, 644 | 876, 760, 614 |
| `day` at 1,000,000 for 15 s, the same | 217, 254, 197 | 87, 257, 126 |

It was the machine: the old code now gets as little. Figures from two sittings differ by more than most of our changes make. We did not compare them at 2,000,000.

## What is left
The two share the host's cores, and `day` alone wants all of them from about a million changes a second. So beside it a build runs at a fraction of its speed, and the
day falls behind sooner. [performance.md](../docs/performance.md) has the figures. Only a cheaper hop would change that: see [typical-day.md](typical-day.md#what-is-left).

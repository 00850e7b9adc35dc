# Every figure up to d59d5dab

With 256 replicated kernels on 32 cores, Rookery runs `build` about **8 times as fast as qemu-user**, with the same outputs. It holds the whole typical day, and beside it
finishes **about 70,000 jobs an hour, which is 3.5 times** what qemu-user does with the same cores to itself. The bar is 3 times.
**That needs a host that has its cores to itself, and durability `instance`.** Two runs of four were on hosts that did not, and made 2.8 and 1.6 times. With `power`, builds and the whole day do not fit together.

Durability is `instance` unless said. That [has since come to mean `crash`](../bugs/c4-instance-durability-old-disk.md), so no chip still has its speed. a453335, which is the baseline here, had `crash` as its cheapest. Several figures in a cell are separate runs, in order, and
old and new took turns. [workloads.md](../../docs/workloads.md) defines the workloads. All machines were virtual, with AMD EPYC processors, and **they differ by up to three times,** so compare only within a table.
An instance [slows Go's monitor thread](../translator-fifth-look.md#gos-monitor-thread) only if it has `CAP_SYS_NICE`, as it had here. Without that, a busy host can spend about 4% more of its CPU.

## What the fixes cost
**All other figures here are from before the [fixes of bugs](../bugs/README.md) that followed a93e484. With those, `workday` makes about 34,000 jobs an hour where it made 80,000, and misses its bars.**
The chips of `bench` now have `crash` in the place of `instance`, which cost a third in [one earlier run](#at-full-size-256-kernels-on-32-cores). How much is due to the other fixes was not separated.
These are all the runs, of 256 kernels on 32 cores, old and new in turn. Each `workday` lasted 60 s, and qemu-user was not timed again.

| | a93e484 | 88537d5 | *on another day:* a93e484 | 5fed71d |
|---|---|---|---|---|
| `build`, thousand jobs an hour | 151, 150, 189 | 150, 142, 145 | 136 (cold), 162, 165 | 131 (cold), 142, 152 |
| `workday`, thousand jobs an hour | 53.8\*, 80.4, 78.9 | 29.1\*, 49.2, 48.7 | 48.9\*, 70.9, 79.8 | 27.8\*, 44.7, 49.6 |
| its p99 of making a file, ms | 243\*, 115, 115 | 1,018\*, 423, 520 | 384\*, 116, 115 | 523\*, 364, 299 |

\* The host lost time to other tenants.

**The later fixes (n101 to n176) cost `workday` about a quarter more.** These are all the runs, in turn, with `workday` lasting 45 s. Which fix costs that was not separated.

| | edd4859 | afb12cc |
|---|---|---|
| `build`, thousand jobs an hour | 94 (cold)\*, 147, 159 | 102 (cold)\*, 141, 149 |
| `workday`, thousand jobs an hour | fell 30 s behind\*, 43.4, 45.7 | 28.4\*, 31.2, 36.7 |
| its p99 of making a file, ms | 25,228\*, 560, 338 | 1,485\*, 619, 552 |

With those, `run` and `demo` have `crash` too. A signal, an exit, a `chdir` or the last `munmap` of a file waits for the other kernels that it concerns. A whole resume of many hosts takes 1 to 2 s,
a job that changes no folder scans its folders again, and 256 kernels need 1,005 open files. Checkpoints, messages, votes and decrees have changed again.

**Those after that (n178 to n225) cost `build` about 3%, and `workday` no more than its runs differ.** These are all the runs, in turn, again with 45 s.

| | 4acdb66 | e572d3d |
|---|---|---|
| `build`, thousand jobs an hour | 129, 143, 147 | 130, 141, 140 |
| `workday`, thousand jobs an hour | no build ended in time\*, 34.4, 36.4 | no build ended in time, 35.0, 32.8 |
| its p99 of making a file, ms | 15,895\*, 600, 447 | 1,045, 497, 671 |

With those, the first read of many small files is about a fifth slower, and each holds a descriptor or is copied (n176). A job may wait up to 3 s, so that versions of a file are not shown in one second (n192, n218).
A command's arguments count as memory (n215). Two hosts of five whose folders are mixtures of backups wait (n175), and a start is refused while the folder's tallies cannot be read (n221).
Logs, journals, checkpoints and messages have changed again. A folder in which a job has missed a change gets the attribute `user.rookery.missed`, even if it was mounted `:ro` (n103).

**The next (n228 to n276, and the rest of some older ones) cost neither more than its runs differ.** These are all the runs, in turn, again with 45 s. The few fixes from 07e6b79 to 8afc95d touch only starts, `salvage`, `image list`, the copy-back and `check`.

| | 8905146 | 07e6b79 |
|---|---|---|
| `build`, thousand jobs an hour | 133, 144, 149 | 140, 150, 158 |
| `workday`, thousand jobs an hour | no build ended in time, 34.4, 38.0 | 33.3, 45.6, 38.9 |
| its p99 of making a file, ms | 10,127, 744, 522 | 632, 509, 479 |

With those, a process with threads takes two round trips to read from another kernel: a turn through two pipes took 0.9 ms for 0.34, and other readers wait if it is cut off between the two (n180).
The first read of a file costs a commit before the kernel's next message (e15b). A path through a capability that can be revoked costs about two round trips more (n254), and `fstat` of a stdin that is a file asks the client (n253).
On a small disk, a store through a mapping gets `SIGBUS` where a write would get `ENOSPC` (n89), and guests may overflow to `/var/tmp` (p2). An instance does not start while it cannot read its membership or look for its mark (n264, n265).
What `cp -u` replaces with an older file is kept in the store (n195). Logs, checkpoints, messages and the indexes of folders have changed again.

**The last (n277 to n307) cost `build` no more than its runs differ.** These are all the runs, in turn, again with 45 s. On that machine `workday` did worse with both commits than in the table above, and mostly gave no rate. Why was not looked into.

| | 8afc95d | a091957 |
|---|---|---|
| `build`, thousand jobs an hour | 94 (cold)\*, 128, 134 | 113 (cold), 134, 127 |
| `workday`, thousand jobs an hour | fell 28 s behind\*, no rate, fell 16 s behind | no rate, 28.5, no rate |
| its p99 of making a file, ms | 22,383\*, 1,687, 14,485 | 2,361, 782, 1,094 |

With those, a third fewer very long commands fit in a host (n294), and a full one puts 32 MiB more on its disk (n307). A client that dies behind a relay may be missed only after two minutes (n299).
Each time that the copy-back sets costs two `stat`s (n305). Checkpoints, a host's folder, and what clients exchange with hosts and instances have changed.

- **Speed, besides.** With `power` an own log is written twice. So are the new files of a job's folder, on a lasting chip. A job that changes a folder scans it a second time: 100,000 files take 2.1 s for 0.8.
  Vector code is 1 to 4% slower. A change of hosts takes four round trips for two.
- **Availability.** A kernel that no stand-in has the memory for waits for its own instance. Files may take about a ninth of a small disk. Four kernels on three hosts are refused.
  A process that a job leaves on its output holds the job for 1 to 60 s, and fails it unless it is idle. A job is not killed while one of its kernels is blocked.
- **Formats and protocols.** Logs, journals, checkpoints and messages have changed, so a state folder of a93e484 is refused, and left as it is. A store of that build is used as it is,
  and its histories are taken over. That build ignores the histories and seals of this one.

Each bug's file in the journal has its own cost.

## Misses
| what | bar | measured |
|---|---|---|
| `workday` on a host that loses time to other tenants | 3 times; p99 250 ms | 2.8 times and 138 ms; 1.6 times and 346 ms; at worst [no build in 60 s, and 3 s](../short-of-cores.md) |
| `day`, p99 of the worst kind of call | 50 ms | 94 ms |
| `day` with `power`, all of it made with a p99 of | 1 s | 2.9 s; and only 81 and 90% made, on hosts that lost time. [Two designs missed](../cheaper-syncs.md) |
| `build` with `power` against `crash` | 85% | 75 to 89% |
| `migrate`, p99 | 10 ms | 14.6, 15.2 ms |
| Offered twice what it can carry | all processes slowed alike | half of the calls are at most 0.6 s late and the worst 14 s, after 15 s; [two designs lost](../overload.md) |
| 1,000 kernels on 2 cores, memory, against the baseline | no worse | [8% more](#1000-kernels-on-2-cores) |
| Builds beside the day on 16 hosts, against alone | 70% | [58% and about 43%; 88% on faster machines](#on-many-hosts) |
| The day beside builds on 16 hosts, p99 | 500 ms | [830 ms; 19 s with the cores full](#on-many-hosts) |
| lld and `git grep` on 256 kernels, against one | at most 1.1 times | [1.2 and 2.0](#threaded-tools); mold and `git status` 0.7 to 1.3 |
| lld, mold and `git grep` against qemu-user | as fast | [0.77 to 1.27; 0.6 to 0.98; 0.57 to 0.85](#threaded-tools) |
| `go build` and ThinLTO against qemu-user | 2 and 1.5 times | [1.4; and 1.4 in a first run, 1.6 to 1.8 in others](#threaded-tools) |
| `ninja` against qemu-user | 3.5 times | [3.6, 3.4, 3.4, 3.6, 3.1](../translator-fifth-look.md#the-figures-that-judge) with no translations on disk; 4.1, 4.0, 3.8, 4.2, 3.6 again. On 16 cores |
| `single`'s xz against qemu-user | 2 times | [1.35, 1.32, 1.35](../translator-fifth-look.md#xz-is-missed) |

## At full size: 256 kernels on 32 cores
These are of 9710c65, and of bb4ba63, which differs only in how sparse page tables are saved. A virtual core can wait for a real one, and "lost" is how much of the CPU time of a run, which may have had several parts, went so.

**The first machine.** qemu-user 7.2 finished 20,228 jobs an hour, in one run. Both commits used the baseline's image. `build` was run before the other workloads, and after them.

| in turn | a453335 | 9710c65 |
|---|---|---|
| lost, % | 1, 2, 0 | **7,** 0, **9** (seemingly after its `workday`) |
| **`workday` for 90 s, jobs an hour** | not run: see below | **33,100, 72,000, 69,100** |
| against qemu-user | | 1.6, 3.6, 3.4 |
| builds that ended in time | | 2, 5, 5 |
| part of the offer made, % | | 100, 100, 100 |
| p99 of the worst kind of call, ms | | 346, 137, 130 |
| longest wait, s | | 1.8, 0.75, 0.43 |
| migrations a second; host memory, GiB | | 5,821, 5,827, 5,808; 22.3, 24.8, 25.6 |
| `build` alone, thousand jobs an hour: before | 142, 128, 148 | 154, 159, 164 |
| after | 137, 140, 151 | 133, 159, 122 |
| `unmap` at 0.3, the mix, thousands a second | 103, 101, 114 | 132, 145, 165 |
| touched by 4; by all | 23.0, 21.1, 25.1; 1.28, 1.24, 1.65 | 39.2, 38.3, 40.1; 2.19, 2.40, 2.43 |
| `revoke` at 0.05, a second: wide; deep | 6.0, 5.6, 6.7; 0.43, 0.45, 0.49 | 8.5, 9.3, 11.9; 0.71, 0.78, 0.79 |

On another machine a453335 had ended no build in three runs of 45 s. It made 71, 78 and 80% of the offer, with a p99 of 37 to 42 s. In turn with it, 5ba2424 finished 66,400, 68,000 and 73,900 jobs an hour, to qemu-user's 19,411.

**The second machine.** qemu-user finished 18,474 jobs an hour. Each line is one run, in this order. Builds got faster as the translations improved.

| `workday` | seconds | lost, % | part made, % | p99, ms | jobs an hour | longest delay of a call by the fault; the bar is 3 s | p99 from 15 s after it, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| no fault | 90 | 2 | 100 | 138 | 51,400 | | |
| the busiest instance is cut off | 36 | 0 | 100 | 191 | 62,600 | 1.68 | 113 |
| killed | 36 | 0 | 100 | 140 | 66,400 | 1.23 | 111 |
| paused | 36 | 0 | 100 | 133 | 85,600 | 1.54 | 112 |
| with `crash` | 50 | 0 | 100 | 333 | 34,300 | | |
| with `power` | 50 | 0 | **93** | **23,241** | **none ended** | | |
| *on the first machine:* cut off | 36 | 9 or more | 99.5 | 4,341 | none ended | **3.58** | **5,076** |

| `day` alone, one run each | seconds | lost, % | part made, % | µs a change; a453335 takes 20 to 23 | p99 of the best kind and the worst, ms | longest wait, s |
|---|--:|--:|--:|--:|--:|--:|
| 2 million a second | 50 | 0 | 100 | 7.3 | 38, 94 | 0.53 |
| 3 million | 30 | 0 | 100 | 6.5 | 110, 252 | 0.82 |
| with `power` | 50 | 7 | 99.9 | 10.9 | 1,601, 2,931 | 5.4 |
| with `power` | 50 | 17 | 89.5 | 12.4 | 17,297, 21,797 | 37 |

So the highest offer with a p99 under 250 ms is just below 3 million, where the aim was 4. Flat out it makes 4.3 to 4.5 million, and 1.0 to 1.2 with `power`.
`build` with `power` made 80 and 75% of its rate under `crash` on a calm host, and 81 to 89% in four pairs on hosts that lost time. `migrate` made 10,274 moves a second, with a p99 of 15.2 ms.

**`tree`, on a sample.** It was not run whole on 32 cores. These are single runs of 9710c65 on a newer machine, with equal outputs.

| 260 objects drawn at random | seconds | peak memory, GiB (bar) | peak disk in each quarter of the run, GiB |
|---|--:|--:|--:|
| `-j32` | 115 | 19.3 (22.1) | 9.0, 10.7, 4.9, 2.0 |
| `-j256`, which keeps 86% of the rate (80) | 134 | 44.9 (64) | 11.4, 18.3, 7.4, 2.2 |

With all 32 cores busy, 63 of the first 64 took 35.9 s each under qemu-user, and 6.5 on the chip: **5.5 times,** where the bar is 4. qemu-user had not finished the other when it was stopped, and long compiles pay most for checkpoints.

Beside a compiler of 0.8 to 1.5 GB, eight faults of ten stalled for less than 3 s, and the worst for 3.5. Between hosts, in a build of all of LLVM, 33 kills of 50 stalled for at most 3 s,
and [the worst for 27](../large-heaps.md#in-one-job).

Offered 9 million changes a second for 8 s, `day` made 4.6 million, in 13.2 GiB and with no take-over. [It does not slow all processes alike](../overload.md).

## At a quarter: 64 kernels on 8 cores
These and the next table are of earlier code. The load for each core is that of the full size. Rates are given as at full size, so 2 million here is 500,000.

| `day` for 12 s | a fast machine: a453335 | 00ee91a | a slow one: a453335 | 00ee91a |
|---|---|---|---|---|
| CPU a change, µs | 13.6, 13.6, 13.6 | 3.6, 3.8, 3.7 | 15.9, 16.4, 16.5 | 7.6, 8.2, 7.6 |
| p99 of the worst kind, ms | 53, 54, 40 | 38, 37, 36 | 327, 1,517, 1,462 | 138, 138, 46 |
| the same, offered 3, 4 and 6 million; all was made | | 38, 39, 42 | | 91, 412, 1,258 |
| `build` alone, thousand jobs an hour | 94.9, 93.5, 105 | 89.5, 88.6, 98.0 | 54.5, 47.0, 62.8 | 48.2, 48.5, 52.2 |

| by durability | a third machine, 00ee91a: `power` | `crash` | a fourth, aa61aea: `power` | `crash` | `instance` |
|---|---|---|---|---|---|
| `day`, part made, % | 100, 100, 100 | 100, 100, 100 | 90, 91, 87 | 100, 100, 100 | |
| `day`, p99, ms | 1,479, 350, 206 | 65, 55, 51 | 6,838, 7,238, 7,971 | 366, 258, 210 | |
| `build`, thousand jobs an hour | 35.0, 37.6, 40.0 | 42.9, 49.2, 47.3 | 21.9, 23.7, 24.3 | 30.5, 31.4, 32.8 | 30.6, 29.9, 32.9 |

| `workday` for 45 s at aa61aea, with a fault of the busiest instance | kill | pause | cut |
|---|---|---|---|
| longest wait of any timed call, s | 0.45, 0.70 | 2.15, 2.17 | 2.29, 2.09 |
| longest stall on the victim's kernel, s | 0.46, 0.69 | 2.00, 2.14 | 2.06, 2.03 |
| p99 of all calls once settled, ms | 47, 59 | 58, 55 | 56, 55 |

## Sharing, with 64 kernels on 8 cores
| a second, unless said | a453335 | aa61aea |
|---|---|---|
| `unmap` at 0.3: private, millions | 1.11, 1.03, 1.15 | 2.91, 2.90, 2.88 |
| touched by 4 | 14,300, 12,500, 14,200 | 19,900, 21,300, 21,000 |
| touched by all | 740, 692, 724 | 1,062, 1,103, 1,140 |
| the mix | 44,600, 44,600, 43,600 | 60,100, 68,000, 63,300 |
| `revoke` at 0.05: wide; deep | 9.2, 9.4, 6.9; 0.51, 0.51, 0.47 | 11.8, 9.9, 12.9; 0.77, 0.76, 0.74 |
| `migrate` at 0.3, with eight threads for each core | 1,982, 2,526, 2,603 | 5,117, 5,356, 5,744 |
| its p99, ms | 69, 72, 63 | 55, 42, 31 |
| a lone migration, median, ms | 2.54, 0.97, 1.07 | 0.66, 0.56, 0.65 |
| `hotpage`, million adds: pinned | 722, 735, 740 | 669, 690, 666 |
| unpinned | 666, 677, 684 | 1,077, 807, 788 |
| turns | 1,672, 1,679, 1,680 | 7,356, 6,589, 6,409 |

`calls` is 4.7 times as fast as the baseline through a pipe, 4.6 through a socket, 2.7 for pids and 4.1 for `epoll`: see [the-hop.md](../the-hop.md).

## Threaded tools
On 32 cores, in seconds. Every output equalled qemu-user's. "Before" is `rookery bench toolchains` at cb74dfa, where 256 kernels come first, with translations that are still improving.
"Now" is 174a9d9, **with its translations already made,** so a part of the gain on 256 kernels is that. Each figure is one run.

| | qemu-user | 1 kernel | 16 | 256 | 256 against 1 (bar 1.1) | 256 against qemu-user (bar) |
|---|--:|--:|--:|--:|--:|--:|
| lld: before | 6.30 | 6.98 | 8.57 | 8.65 | 1.24 | 0.73 |
| now | 6.32 | 4.29 | 4.48 | 5.00 | **1.17** | 1.27 (1) |
| mold: before | 1.86 | 4.56 | 5.08 | 4.40 | 0.96 | 0.42 |
| now | 2.92 | 2.45 | 2.95 | 2.99 | **1.22** | **0.98,** and 0.62 against the other run (1) |
| `git status`: before | 0.26 | 0.24 | 0.19 | 0.19 | 0.8 | 1.35 |
| now | 0.28 | 0.22, 0.22, 0.27 | 0.19 | 0.16 | 0.7 | 1.76 (0.5) |
| `git grep`: before | 1.11 | 0.80 | 1.71 | 2.35 | 2.9 | 0.47 |
| now | 1.43 | | 0.75 | 1.86 | | **0.77** (1) |
| now, into a file of its own kernel's | | 0.79, 0.90, 0.83 | 1.14, 0.95, 0.99 | 1.08, 0.90, 0.99 | **1.19** | 1.1 to 1.4 |

**The whole command, at 9710c65 on a quiet machine,** gave less. There 256 kernels come first, with translations that are still improving. Each figure is one run.

| | qemu-user | 1 kernel | 16 | 256 | 256 against 1 | 256 against qemu-user |
|---|--:|--:|--:|--:|--:|--:|
| lld | 4.61 | 4.89 | 4.66 | 6.01 | **1.23** | **0.77** |
| mold | 1.79 | 3.11 | 3.29 | 3.01 | 0.97 | **0.60** |
| `git status` | 0.22 | 0.145 | 0.148 | 0.191 | **1.32** | 1.14 |
| `git grep` | 1.15 | 0.67 | 1.30 | 1.35 | **2.0** | **0.85** |
| ThinLTO | 21.6 | | | 15.4 | | **1.40** |

At 6506a80 `git grep` alone, as the first job on its chip, took 1.68 s to qemu-user's 0.96, and had no trial.

In the first table, cells of three are laps in one job. git's other new figures have 5e06e6c too, and were taken beside other work. On 256 kernels the benchmark's `git grep` writes to a file that an earlier job made on another kernel, at a round trip for each write.
**A tree that was made on another kernel is dear too:** `git status` then took 1.6 to 2.2 s, before 5e06e6c halved its commits. [The journal](../short-threaded-tools.md) has the profiles, and the designs that missed.

On 16 cores at 3d33594, beside other work, lld took 4.98 and 5.06 s on 256 kernels and 5.82 and 5.27 on one, and mold 4.30 and 4.13 for 3.99 and 4.28. So the host's drift is as large as these misses.

`xz -T16` on 32 MiB of sources took 3.99, 2.91 and 2.87 s on 256 kernels, and 29.1 and 29.6 on one: **10 times as fast, but 7.3 in a new chip's first run.** The bar is 8.
`hotpage`, on 16 cores at 3d33594, keeps its bounds. Pinned, it made 122 transfers a second (at most 200) and 0.94 of one kernel's adds (0.5), and its slowest thread had 0.90 of an equal share (0.5). There were 7,100 turns a second (1,000).

### cargo, `go build` and ThinLTO
In seconds, on 256 kernels. The programs that were built equal qemu-user's. [The journal](../surveys.md) has their critical paths.

| | qemu-user, 32 cores | cb74dfa, 32 cores | 789c351, **16 cores,** with its translations made | against qemu-user (bar) | 8 slow cores, at about dc37845: 1 kernel | 16 |
|---|--:|--:|--:|--:|--:|--:|
| cargo | 205 | 97.5 | 81.7 | 2.5 (2) | 287 | 108 |
| `go build` | 127 | 110 | 92.0 | **1.4** (2) | 194 | 134 |
| ThinLTO | 26.6 | 16.4 | 14.4, 14.6 | 1.8 (1.5) | 61.8 | |

Each figure is one run, and all of ours but the first of ThinLTO ran beside other work. At cb74dfa that link took 20.9 s on 16 kernels, and 49.2 on one.
**`go build` misses its bar:** it is one chain of compilers, whose threads share too much to leave their kernel.

A second project, a debug build with `syn`, `serde_derive` and `gimli`, took 66 s on one kernel, 30 on 16 and 28 on 256, on 8 cores at 789c351. Its first run, on 256 with no translations, took 41. It was not run under qemu-user.

## On many hosts
256 kernels on 16 hosts of 8 cores, with `crash`. **Builds alone finish 441,000 jobs an hour, 3.54 times those of 4 hosts. Beside 8 copies of `build` all of the day is made, but its p99 is 830 ms, against a bar of 500.
With enough builds to fill the cores it is 19 s.** No run had a take-over: [those were a bug](../false-take-overs.md).

Every figure is one run, of b762561 with counters added, and with settings of priority that took turns within the run. A round trip between idle hosts took 2 to 4 ms, through tunnels that use their own cores, and the machines differed by three times.
**The present code has no good run.** Since then it takes more checkpoints beside the day, and sends the large ones to one keeper. In its one run three machines each lost 2.4 to 3.2 cores to other tenants, and builds alone finished only 161,000 an hour:
a host that is merely half as fast keeps its kernels, and every build waits for it.

| builds alone, jobs an hour | 16 hosts | the same machines as four chips | times their mean | as 16 chips | part of that |
|---|--:|--:|--:|--:|--:|
| 12 copies for 80 s, and 3 on each of four | **441,000** | 109,000, 158,000, 122,000, 110,000 | **3.54**; the bar is 3.5 | 547,000, mostly with no translations on disk | 81%; the bar is 60 |
| before the bug was mended, on other machines: 20 copies | 271,000 | 77,000, 99,000, 79,000, 69,000 | 3.3 | 404,000 | 67% |

| `workday`, with all of the day offered and 5,000 moves forced | seconds | part made | p99 of the worst kind | jobs an hour | part of those alone; the bar is 70% |
|---|--:|--:|--:|--:|--:|
| 8 copies | 120 | 100% | **830 ms** | 255,000 | **58%** of the 12 copies above |
| 12 copies | 75 | 98.8% | **19 s** | none ended | **about 43%,** by the assemblers that were started |
| before, on faster machines: 8 copies, twice | 100 | 100% | 379, 970 ms | 297,000, 389,000 | 88% in the second |

The day and its packets take about half of a host's cores. Its p99 turns on whether a call to another kernel takes more than 14 ms, and beside full cores it takes over 20. [The journal](../full-hosts.md) has the profile, and the designs that missed.

**One large build.** `tree`'s 1,078 objects, compiled by one `ninja` with a job for each core, took 249 s on 16 hosts and 616 s on 4: **2.5 times as fast,** with the same checksums.
On 16 the last 50 s were a few long compiles.

**1,000 kernels on 32 hosts,** of which 20 had 8 cores and 12 had 4, for 100 s: 98.6% of the day was made, with a p99 of 27 s. One build of eight ended, in 90 s. There was no take-over.
The limit is the processors of the small hosts, which had as many kernels as the others. The two that we looked at were 82 to 97% busy, with 1.6 cores in their kernels and 1.7 on 7,000 packets a second, while a large one came to be half idle.

A wait is stamped when the call returns in its kernel, which between hosts may be a few milliseconds before that is committed.

## 1,000 kernels on 2 cores
Two cores of the large machine, while its others were busy. `up` is with `power`. [The journal](../starting-a-thousand.md) tells what had made it three times as slow.

| | a453335 | cb74dfa, with that mended |
|---|---|---|
| `up`, s | 12.5, 14.0, 14.5 | 12.1, 12.3, 11.9 |
| CPU that its processes had used by then, s | 13.8, 16.0, 16.5 | 12.2, 11.9, 11.2 |
| idle for 10 s, % of a core | 0.0, 0.2, 0.1 | 0.1, 0.1, 0.1 |
| memory (PSS), GiB | 2.75, 2.75, 2.74 | 2.97, 2.96, 2.98 |
| a whole `run` of an empty program, s | 15.0, 24.0, 12.9 | 14.3, 11.3, 13.0 |

## Not measured
- At full size: the whole of `tree`, cargo and `go build` on the present code, and `day` alone with `power` on a calm host.
- `configure`, `spawn`, a million files and the demo. [Their last figures](../8f01c16/performance.md) are of 8f01c16.

## Repeating it
```
sudo apt-get install mmdebstrap qemu-user-static debian-archive-keyring
go build ./cmd/rookery && ./rookery image debian debian
git worktree add ../baseline a453335 && go build -C ../baseline ./cmd/rookery

for round in 1 2 3; do for r in ../baseline/rookery ./rookery; do
	$r bench workday --quick --duration 90s; $r bench build --quick; $r bench day --duration 20s
done; done
./rookery bench workday --quick --kernels 64 --scale 0.25 --duration 45s --fault kill    # a quarter, on 8 cores
./rookery bench workday --quick --state DIR --at-once 8 --duration 100s                  # after `rookery host` on each machine
```

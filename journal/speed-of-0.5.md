# The speed of 0.5

**One tree under ninja takes about half of 0.4.0's time on 8 hosts.** `build` is 6% faster. `workday` and `tar x` show no gain, and `workday` may have lost.

## Method
0.4.0 (c3ad71be) and the new code ran in turn, three times each, as root, each with its own store. There were two virtual machines of 32 EPYC cores (family 25, model 1).
*Wait* is the core-seconds for which the machine waited for its host's cores, over a whole row. No run is left out.
[one-tree](experiments/one-tree/run) builds 408 objects at `-j64`, by make, ninja, make and ninja on one chip. All 48 builds gave the same digest. Ratios are of the medians of the second builds, since the first make warms the chip.

## One tree on 8 hosts
The first machine, with `test/hosts/rack ./rookery 8 64 1ms`, in seconds. The compiler had been translated, and ninja had not.

| round | commit | make | ninja | make | ninja | wait |
|---|---|--:|--:|--:|--:|--:|
| 1 | c3ad71be | 20.0 | 37.4 | 14.8 | 37.4 | 9 |
| 1 | 6b1a8a72 | 20.3 | 20.4 | 14.6 | 19.3 | 21 |
| 2 | c3ad71be | 18.5 | 36.9 | 14.9 | 36.9 | 9 |
| 2 | 6b1a8a72 | 18.1 | 20.0 | 14.0 | 19.2 | 5 |
| 3 | c3ad71be | 17.7 | 34.7 | 20.1 | 35.5 | 1 |
| 3 | 6b1a8a72 | 16.9 | 19.1 | 13.0 | 19.7 | 1 |

The builds on one host were to follow there, but our script gave `up` no image, so none started. They moved to the second machine.

## One host
The second machine, which other tenants disturbed. Each run was `bench workday --quick --duration 60s`, `bench build --quick`, and then the tree and `tar x` on a new chip of 256 kernels with default settings.
All had the seed 64817, which had not been used before. qemu-user was timed once for each store, and made 20,031 and 22,227 jobs an hour.
Multiples are of the faster. Other such machines gave it up to 28,800, so they may flatter. The two first builds, which made the translations, gave 113,611 and 114,441.

| round | commit | `workday`, jobs an hour | times | day made | worst p99, ms | host memory, GiB | `build` | times | wait |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | c3ad71be | no build ended | | 99.6% | 26,605 | 19.8 | 126,614 | 5.7 | 314 |
| 1 | 8fc465c5 | 60,038 | 2.7 | all | 152 | 16.8 | 133,684 | 6.0 | 36 |
| 2 | c3ad71be | 68,877 | 3.1 | all | 145 | 21.1 | 116,085 | 5.2 | 42 |
| 2 | 8fc465c5 | 60,481 | 2.7 | 97.7% | 3,742 | 18.5 | 129,793 | 5.8 | 285 |
| 3 | c3ad71be | 73,974 | 3.3 | all | 146 | 20.6 | 123,494 | 5.6 | 167 |
| 3 | 8fc465c5 | 70,820 | 3.2 | all | 150 | 20.7 | 130,860 | 5.9 | 56 |

**In the runs that made all of the day, the new code made 8% fewer jobs,** by the means of two each, though its cores waited less. The ranges overlap, a rate rests on two or three builds, and the machine's speed drifts. So a loss is neither shown nor ruled out. That needed a quiet machine.

A later set had one: 32 EPYC cores, seed 90211, the two commits in turn. All of the day was made in each run.

| pair | c3ad71be: thousand jobs an hour | wait, s | p99, ms | 34875b96: thousand jobs an hour | wait, s | p99, ms |
|--:|--:|--:|--:|--:|--:|--:|
| 0 | 51.6 | 64 | 239 | 74.1 | 2.0 | 155 |
| 1 | 78.7 | 1.0 | 139 | 89.3 | 0.4 | 139 |
| 2 | 88.9 | 0.4 | 138 | 89.6 | 0.2 | 148 |
| 3 | 92.8 | 0.3 | 137 | 87.1 | 0.3 | 140 |

No difference shows. qemu-user made 19,900 and 20,800 there, but was timed only as the machine started, so no higher multiple is claimed.

The same again after the fixes for memory, disk and caches, which include one more sync before output. All of the day was made in each run. The machine grew quiet during the set, which favours the later run of a pair, and qemu-user's time was not kept.

| pair | c3ad71be: `workday`, thousand jobs an hour | p99, ms | `build` | wait, s | 580dd1e3: `workday` | p99, ms | `build` | wait, s |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 45.6 | 623 | 106 | 124 | 52.5 | 188 | 113 | 49 |
| 2 | 73.8 | 148 | 119 | 11 | 97.3 | 138 | 142 | 0.3 |
| 3 | 82.8 | 140 | 152 | 0.4 | 87.8 | 139 | 155 | 0.4 |

The same runs, in seconds. The archive is the image's `/usr/include`: 3,454 names and 24 MB, read from the volume. Each `tar x` includes 0.05 s for `exec`, and was stopped after 20 s.

| round | commit | make | ninja | make | ninja | `tar x`, a volume | a folder on ext4 |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 | c3ad71be | 11.9 | 13.3 | 10.5 | 12.6 | 0.40 | stopped |
| 1 | 8fc465c5 | 11.9 | 12.5 | 10.8 | 12.1 | 0.71 | 17.7 |
| 2 | c3ad71be | 12.2 | 12.8 | 9.3 | 12.6 | 0.36 | 18.6 |
| 2 | 8fc465c5 | 10.7 | 11.6 | 10.6 | 11.4 | 0.40 | stopped |
| 3 | c3ad71be | 11.3 | 13.7 | 10.2 | 13.3 | 0.43 | 17.3 |
| 3 | 8fc465c5 | 10.1 | 15.9 | 10.1 | 11.3 | 0.37 | 19.9 |

Each folder that was finished equalled the archive. A name took 5 ms or more there with either version, for 2 to 3.5 with 0.4.0 and another archive on other machines. We did not find why, nor why one ninja took 15.9 s.

## Each aim
The rows on real hosts were not timed with these runs, and are from the entries beside them.

| | 0.4.0 | now | reach | limit | each change's gain, and what stands in the way |
|---|---|---|---|---|---|
| ninja against make's time, 8 hosts as processes | 2.5 | 1.4, missed | 1.3 | 1 | [a-drivers-trips.md](a-drivers-trips.md) |
| the same on one host | 1.24 | 1.08, met | 1.1 | 1 | the same |
| one LLVM tree, 16 real hosts against 4 | 0.9 | 3.0 by objects a second, and 1.9 by the whole time. The first object comes after 15.5 to 16.8 s | 3 | 4 | [a-builds-driver.md](a-builds-driver.md) |
| its first object, s | 54 to 90 | 16.8, missed | 15 | | the same |
| longest silence on ten hosts, s: one loses power | 86 | 6.8 and 10.1, missed | 5 | 3 | [silent-kernels.md](silent-kernels.md), [an-overloaded-chip-is-only-slow.md](an-overloaded-chip-is-only-slow.md) |
| two are lost and removed: of two cells; of one | 104 to 148 | 6.1, met; 15 to 18, missed | 10 | 4.5; 7 | the same |
| all lose power | 53 | 10.4 to 16.7, met in one run of three | 15 | 6 | the same |
| `workday` against qemu-user on EPYC, in runs with all of the day | 3.1, 3.3 | 2.7, 3.2, missed | 3.6 | about 6 | [small-cuts.md](small-cuts.md) |
| the same on a Xeon | 3.7 to 3.8 | not timed | 4.5 | about 6 | the same |
| a new C++ project under ninja beside the day, on a Xeon | 1.7 | not timed | 2.2 | | |
| `tar x`, a folder's time against a volume's | 40, 52, over 49 | 25, 53, over 49, missed | 11 | | [the-servers-work-for-a-name.md](the-servers-work-for-a-name.md) |

The 25 comes from a slow run in the volume. The silences of 0.4.0 are single runs on other machines: repeated just before this work, they were 24, 60 and 26 s.

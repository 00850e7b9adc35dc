# Small cuts in the day

## The problem
`workday` makes about 3.1 times qemu-user's jobs, and the aim was 3.6. That takes two of the 19 cores that all but the builds' code uses.
**The aim is missed, and no cut was kept.** The best two made the day alone about 1% cheaper, and beside builds no gain showed.

## Where the cores go
[run](experiments/small-cuts/run) times `workday` and samples the host for ten seconds, 13 s into the day. [profile.py](experiments/small-cuts/profile.py) counts each sample once.
These are the ranges of three timed runs on 256 kernels and 32 virtual EPYC cores. *With all* has both changes below, riders, and some unrelated work. The builds' own calls and checkpoints are in every row.

| hundredths of a core | 09feb632 | with all |
|---|--:|--:|
| generated code | 846 to 905 | 797 to 918 |
| calls that need a task; quick ones | 243 to 251; 139 to 143 | 240 to 251; 140 to 146 |
| serving messages and timers | 207 to 217 | 209 to 214 |
| the core; the translator and its windows; the kernel's loop | 126 to 132; 31 to 34; 87 to 89 | 127 to 131; 30 to 34; 87 to 89 |
| moves: out; in | 58 to 59; 73 to 76 | 59 to 62; 72 to 77 |
| replicas; frames that arrive | 161 to 162; 61 to 64 | 164 to 167; 65 to 67 |
| sockets: sending; reading; waiting | 88 to 91; 78 to 81; 52 to 57 | 83 to 95; 73 to 78; 55 to 62 |
| writing logs; syncs | 81 to 86; 13 to 14 | 83 to 86; 13 to 16 |
| checkpoints and the scrub | 92 to 94 | 89 to 93 |
| the look for rot, and leases | 36 to 40 | 37 to 38 |
| Go: the collector; the scheduler; the monitor | 43 to 45; 40 to 42; 12 to 14 | 41 to 44; 40 to 43; 13 |
| **thousand jobs an hour** | **64.4, 67.6, 72.3** | **67.4, 60.5, 59.9** |
| p99 of the worst kind, ms | 156, 149, 157 | 146, 5,712, 160 |
| seconds for which the cores waited for the host's | 7, 6, 7 | 4, 323, 127 |

Other tenants spoilt two runs on the right, and one of those made only 96% of the day. So the rates show nothing. The rows repeat to a few percent, and are the better measure.
qemu-user made 21,600 jobs an hour in that machine's first run, which puts the quiet runs at 3.0 to 3.3 times. The phases of a batch were not timed again: [where-the-time-goes.md](where-the-time-goes.md) has them.

**The limit** is still a day at 3 µs a change, or 6 cores, which would allow about 6 times. The rows other than generated code, with other programs, add up to 19.

## What was built, and taken out again
[The patch](experiments/small-cuts/fewer-wake-ups.patch) has both. They gave the builds nothing, and the first needed a looser bound in `TestAHostsFilesDoNotGrowWithPairsOfInstances`.

| | why | switches of context a second, at an eighth of the day |
|---|---|--:|
| as it was | | 8,577 |
| **Go's poller hears of a loop's events only while that parks**. It takes one more descriptor | Each event also woke an idle thread of the runtime | 7,076; 6,831 |
| **And the loop parks after its own ordinary system calls,** or makes them raw | Each woke Go's monitor for twenty polls and a signal. Two fifths of those were for a status, a stable note or a change of manners | 5,615, with riders |

Those are single runs of 32 kernels on 7 crowded cores. At full size the two were timed only together:

| `day` for 20 s, in turn | before | after |
|---|---|---|
| µs a change | 8.60, 8.52, 8.52, 8.35 | 8.52, 8.47, 8.34, 8.28 |
| millions of changes a second, flat out | 2.15, 2.59, 2.64, 2.50 | 2.61, 2.78, 2.89, 2.60 |
| seconds for which the cores waited for the host's | 7.3, 2.3, 3.6, 2.0 | 3.5, 1.8, 3.0, 0.9 |

Each pair favours them, but the ranges overlap, and each run on the right also waited less. `build` alone and hops between hosts were not timed.

**The wrong guess** was that they would save a third of a core beside builds. There the scheduler's and the monitor's rows did not move. We think that those are of keepers, which sync, and of kernels that compute. Both park anyway.

## What lost
| | result |
|---|---|
| **Riders** ([the patch](experiments/small-cuts/riders.patch)). An acknowledgement with no message to ride on goes to its kernel's keeper, and leaves with that one's next mail for the instance, no later than it was due | In the simulator 33 frames go straight between kernels' instances, for 442. At full size sending and reading fell by at most 0.1 of a core, and replicas and frames rose by as much |
| **Only even keepers relay** ([the patch](experiments/small-cuts/even-keepers.patch)) | Sockets, frames and replicas are 0.72 to 0.75 of the kernel's calls and messages, for 0.74 to 0.76: under 0.1 of a core. Four keepers would be the first to take over every kernel |
| **The encoder prefetches what a record points at** ([the patch](experiments/small-cuts/prefetch-in-the-encoder.patch)) | A cold root of 156 processes takes 3.0 ms for 2.9, in alternate saves. That is the sixth time that prefetching has lost |

Rings in shared memory would save most of the sockets' 2.2 cores. They were not tried, since kernels must talk only through sockets.

## What stands in the way
No piece that was found is as much as a third of a core. These are the largest, from the same profiles, and together they come to 1.2 of the two that are needed.

| | cores | why it stays |
|---|--:|---|
| the leader's write of its log, and the `fstat` before it | 0.27 | To put it off changes the rule of the commit |
| the scrub, and reading back at a status | 0.21 | It is a promise. The samples probably caught the first round of all instances, so its mean is less |
| the look for rot: `getrusage`; `/proc/vmstat`; leases | 0.15; 0.10; 0.06 | We found nothing cheaper that counts all threads' faults, or all reads from disks |
| `readlink`, which each static program's start makes | 0.14 | Half of it is the ordinary walk |
| fresh pages for a checkpoint's stage | 0.12 | To keep them would hold up to 64 MiB in each instance |
| flushes for the builds' output | 0.12 | |
| the path that an open records | 0.07 | A cache would need to hear of renames |

Allocation is 1.1 cores across all rows. The codec's decoder makes a fifth of the objects, and no other place 5%. Twice the garbage would save at most 0.2 of a core, for several GiB.

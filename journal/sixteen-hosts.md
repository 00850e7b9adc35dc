# The day on 16 and 32 real hosts, stage by stage

## The question for real machines
On 32 cores, with hosts as processes, a hurried trip beside builds is 18 ms, of which the delay is 4 and no other stage is more than 3.5. There the hosts share a disk, and their packets cost little.
**On 16 real hosts, which stage holds the rest of 25 to 45 ms, and would a rule with one crossing for each hop carry the day there?** And what do today's builds, the day beside them, a host's loss and 1,000 kernels give?
Only 32 machines hold 1,000 kernels. As two chips of 16 they answer the other questions side by side.

## The method
[A throwaway patch](experiments/hosts-lab) stamps each frame at each stage, and lets settings take turns of a second within one run. It times a create's question and answer beside endless compiles, whose outputs are not compared. Each column is one run.
Stages are means over all mail, in ms for a whole trip: four crossings, two keepers, two receivers. *Hurried* trips are those of threads that are 100 ms late, which have the cliff at 14.4.

The rack is 8 hosts of 4 EPYC cores, with 64 kernels, a quarter of the day and 1 ms a crossing. The real hosts are virtual machines of 8 EPYC cores with 16 kernels each, at least 2 ms apart, whose tunnel runs on those cores.
**Of 32 such machines, a third lost 2 to 5 of their 8 cores to other tenants.** *Calm* is the 16 that had lost least a minute before, so it flatters what one would draw.

| a hurried trip | rack, day alone | rack, with builds | 16 calm hosts | 16 as drawn |
|---|--:|--:|--:|--:|
| cores stolen, of each 8 | 0.1 | 0.0 | 0.8 | 2.1 |
| the sender gathers, or waits for its commit | 0.2 | 0.5 | 1.7 | 12 |
| exchanges wake | 0.5 | 1.3 | 4.1 | 7.6 |
| held in trunks | 0.3 | 0.4 | 1.9 | 3.1 |
| the network, and far exchanges wake | 5.0 | 6.4 | 21 | 40 |
| keepers wake | 0.8 | 1.6 | 6.4 | 24 |
| keepers write and sync | 1.4 | 3.5 | 6.2 | 15 |
| receivers wake | 0.4 | 1.9 | 6.4 | 18 |
| in their inbox, and their engine is busy | 0.2 | 1.9 | 4.7 | 19 |
| **the trip** | **8.5** | **18** | **52** | **151** |
| one that is not hurried | 19 | 24 | 51 | 141 |
| the limit, 2R + 2S of idle machines | 5.2 | 6.2 | 6 | 7 |
| **with mail sent straight and no commit at all,** which bounds every rule | | 26 for 70, on a run with much stolen | **21** | **78** |

The day alone had its syncs emulated at 0.6 ms, and a p99 of 152 ms. On the calm hosts the tunnel took 0.4 cores of 8, the exchange 0.7, the keeper 0.4, kernels' loops 2.2 and compilers 2.1, and 0.9 were idle.
Each host sent 59,000 frames a second in 6,900 packets: 18 MB, and 20 more of checkpoints.

- **No stage holds the trip.** It is twelve to twenty wake-ups in a row, and each waits for a core, be it behind a compiler or another tenant. The copy that completes a quorum is by choice a slow one.
- **No commit rule would carry the day on these machines.** With one crossing for each hop the trip is 2 to 2.7 times shorter, and still over the cliff. On the rack it would be under it.
- **Hurrying buys nothing once many are hurried.** A third of all frames were, so the others rode along.
- **Beyond the cliff the wait cannot grow gently.** A thread that must make 69 trips a second, and gets 20, is later by 0.7 s each second. Such threads make over 1% of the calls, so the p99 is a part of the run's length. What degrades gently is the part that is made.

## What each setting gains by itself
Hurried trips in ms; compilers' billions of instructions a second. Like turns differ by about a tenth.

| | rack | 16 calm hosts |
|---|---|---|
| as it is | 18.4; 22.8 | 51.8; 63 |
| loops preempt compilers | 16.9; 23.5 | 54.0; 55 |
| compilers in `SCHED_IDLE` | 15.4; 18.9 | as drawn: 186 for 151 |
| half of the turns | 16.2; 18.7 | 51.6; 39 |
| keepers always sync beside their loop | 17.3; 22.9 | 52.7; 62 |
| slices of 0.1 ms for exchanges and keepers; niceness -10 | 17.8; 18.9 | |
| a trunk writes at most every 1 ms; every 2 ms | | 54.2; 59. 45.1; 65 |

**None was kept.** Those that gain on the rack lose or do nothing on real hosts. The last saves 37 to 66% of the packets, and gained 13% there, 12% with 4 ms on other machines, and nothing in a third run.
It would add up to 8 ms to a trip on a quick network, so it needs a rule that follows the network's own round trip, and more runs.

**The rack had a fault of its own.** Linux shares cores among sessions first, and all its exchanges were in the caller's. Each host now has one. A quarter of `workday` with `--at-once 8` for 30 s, one run each, with half a core stolen: 91.7% made and a worst p99 of 16.5 s before; 96.9% and 9.2 s after.
With compilers in `SCHED_IDLE` and each host's instances in its exchange's session it was 99.6% and 2.8 s, but little was stolen in that run. No build ended within 30 s in any.

## The workloads, with the product as it is
Single runs on the 16 calm hosts, which by then lost 1.0 to 1.4 cores each. Every build that ended was compared with qemu-user's, and the day checks its own answers. On 16 hosts its flat-out phase was cut short.

| | measured | aim |
|---|---|---|
| `build --at-once 12` alone | the first four batches took 67 to 68 s, and the rest over 70: at most 210,000 jobs an hour | |
| the same in `workday`, whose forced moves fall on the builds | the first took 99 s | |
| beside the day, for 100 s | between 118 and 157 s, so about half of the first row's rate | 70% |
| the day there: made; median `mmap` and create; worst p99 | 79.9%; 77 and 213 ms; 69 s | all; 500 ms |
| its threads that were behind at the end: half; 90%; the last | 0.11 s; 43 s; 88 s | |
| a host killed beside 8 batches, at a quarter of the day's rate: its 16 kernels ran again, half; the last | 0.9 s; 2.9 s | 3 s |
| the p99 of each second then: before; at worst; back under 0.7 s | 0.15 to 0.9 s; 3.4 s; after 15 s | 15 s |
| 8 hosts rolled and rolled back under three batches | 16 changes in 64 s. Batches took 70 s for 45, and none of 738 small jobs failed or took over 1.7 s | none fails |
| 1,000 kernels on all 32, with 2.1 cores of each stolen; the day for 40 s beside 8 batches: made; worst p99 | 66.9%; 31 s, with 114 take-overs and no fault | all; 1 s |

At its full rate the day has no catching up to measure, since it never keeps up. The lost host's removal, 24 s after the kill, put the p99 at 1.1 to 1.8 s until the run ended 8 s later. Two of those 8 batches had not ended when the chip was stopped, and nor had seven on 1,000 kernels, where the first took 110 s. [Those take-overs](#the-take-overs) were looked into later.
`bench`'s own p99 was too high after a host's loss: that host's stamps were missing, so their replays counted, and gave 4 s where no kernel had stood for 0.2. `test/hosts/series` reads those of all.

| cores of a host's 8 | tunnel | exchange | keeper | kernels and compilers | stolen | idle | MB a second: sent; to disk |
|---|--:|--:|--:|--:|--:|--:|---|
| `workday`'s builds alone, with their tail | 0.3 | 0.4 | 0.2 | 1.6 | 1.0 | 3.8 | 16; 24 |
| beside the day | 0.4 | 0.7 | 0.2 | 3.1 | 1.4 | 1.3 | 35; 43 |

So builds alone mostly wait, in round trips one after another: some 2,200 core-seconds of compiling would take 17 s of these 128 cores. Three batches on 8 hosts took 42 to 49 s, and 62 to 65 for 146cbe8f, minutes later on the same machines.
One LLVM tree on 16 hosts was not run.

**Shares followed the other tenants.** With no fault, `workday` had 62 take-overs. Some host was always a third slower than the median, and another one a minute later, so the chip was weighed anew as often as it may be: 20 moves of seats in seven minutes, of which 4 were given up.
Each change that comes soon after the last now doubles how long the weights stand, up to 16 minutes. That was not run on real hosts.

## A rule that weakens no promise: not built
Rule 6 of [provisional entries](provisional-entries.md) is there because a seat syncs an entry before it has proof of its causes. If it keeps the entry in memory until then, no disk ever has one that is not proven, and recoveries stay as they are and ask nobody.
Execution still takes R for a trip. But commits then follow at R + 2S, and execution can be ahead of them only by what is in flight. It also needs 16 to 20 vouches for each batch, where the bound above sends none.
Since even that bound is over the cliff on the machines that the rule was meant for, it was neither modelled nor built.

## A second question for real machines
Those figures are worse than 6d5399bb's, which were from other machines. With hosts as processes the trip is under the cliff for both, and no host is slower than another, so they cannot say which is to blame.
**In turn on the same 16 machines, does today's code make less of the day than 6d5399bb, and what reasons do the take-overs give?** Then: what does a host that is cut off cost, and does one tree scale from 4 hosts to 16?
Only 32 machines can say the same of 1,000 kernels, whose batches have yet to be checked.

The machines were of the same kind, and took 140 core-hours. Other tenants' share of each changed within minutes, so every figure has what was stolen beside it. Each row is one run.

### There is no regression
Twelve batches of `build` start at once, and the day is offered for 40 s beside them. All batches of all runs were equal to qemu-user's. The day checks its own answers, and its flat-out phase was cut short.

| in this order | cores stolen of 8: mean; most | made, % | worst p99, s | a batch, s | take-overs |
|---|---|--:|--:|--:|--:|
| 16 hosts: 6d5399bb | 1.7; 4.2 | 71.5 | 33 | 160 to 166 | 31 |
| 091e1c92 | 0.8; 2.6 | 90.5 | 21 | 101 to 112 | 4 |
| 6d5399bb | 0.9; 2.2 | 91.1 | 18 | 99 to 109 | 6 |
| 091e1c92 | 0.7; 1.5 | 94.6 | 18 | 87 to 99 | 0 |
| 6d5399bb | 0.9; 2.7 | 89.8 | 23 | 133 to 144 | 27 |
| 091e1c92 | 1.7; 5.1 | 65.3 | 39 | 193 to 214 | 16 |
| 1,000 kernels on 32 hosts, 8 batches: 41cfda60 | 0.9; 2.8 | 97.7 | 16 | 73 to 91 | 0 |
| 6d5399bb | 1.4; 4.0 | 60.0 | 41 | 152 to 164 | 124 |

**What is made follows what is stolen, and not the version.** Each makes 90 to 95% with under a core stolen, and 65 to 72% with 1.7. The runs could not show a difference of a few points. On 32 hosts the two had unlike theft, so that pair shows only that the release collapses too.
Two suspects were none: the trunks' gap of 2 ms had never been merged, and `long-slack` does nothing on several hosts. So no switch was timed alone. The day's 40,000 processes were made in 8 to 13 s, where 6d5399bb took 20 to 34.

### The take-overs
`status` has each kernel's last reason. Over those runs and the tree's below:

| kernels | why |
|--:|---|
| 164 | Its seat was moved, since the hosts were weighed anew |
| 28 | Its host ailed. One that had lost half of its cores took 34 ms for a sync, where the median took 1.3 |
| 7 | "The last leader did not answer" |

So nearly all are moves that the chip meant, and the counter does not tell those from failures. The 114 above were not kept with their reasons, but that run's logs show three times that a host gave up its kernels, of which each had 31, and a move of seats.

**The last row is a fault, and is mended.** A seat that stands late deposes the winner of an election, and cannot win itself, since the winner's first entry has put its log behind. The others then probed for 1.6 s a leader that they knew they had not got.
A seat with no leader now stands at once when it is asked to elect one that is behind it. In the simulator 4 of 100 cuts of a host met that, and now none of 1,000. To compare only the logs' lengths left 1 of 600. On real hosts the mended code met no fault. The audit's `five-seats`, `fans` and `two-hosts` kept every promise with it, through 28 faults.
That those seven had this cause is inferred from their reason, which names no leader.

**A longer memory for the hosts' speeds was tried on paper, and lost.** We replayed 27 minutes of each machine's theft against the rule. The figure is how much too much the worst host has in the next three minutes.

| the speed is the median of | changes | overload |
|---|--:|--:|
| nothing: all count alike | 0 | 2.9 |
| **1 minute, as it is** | 22 | 2.3 |
| 2; 5; 10 minutes | 16; 12; 5 | 2.4; 2.8; 2.8 |

That leaves out how long weights stand, and what a change costs. A run that was to force one measured nothing, since a host ailed then.

### A gap between a trunk's writes gains nothing
[Gaps of 0, 2 and 4 ms](experiments/trunk-gaps.patch) took turns of two seconds, in two runs on 16 hosts. Late threads made 13,619, 13,784 and 13,867 timed calls in one, and 15,471, 16,159 and 15,168 in the other. That is 1 to 4% for 2 ms, within the noise, so the idea is dropped.

### A host is cut off
That was 15 s into a quarter of the day's rate, beside 8 batches, with 1.4 cores stolen, and before the election was mended. All batches were right, and 98.6% was made.

| its 16 kernels | s after the cut |
|---|---|
| had a stand-in | 1.5 to 1.8 |
| ran again: the first; half; the last | 1.8; 3.4; 4.9 |

Three met the spoilt election, and two of those were the last. Without them the last was 4.4 s. One keeper won 13 of the 16, being the first to run out of probes, and so replayed them on one host. To spread them was not tried.
The day had no catching up to measure: its p99 was 9 s before the cut, and rose at about the same rate after it. The calls of each second fell by a seventh for three seconds.

`bench` now leaves out what only a replay has timed, if a host's stamps are missing. Here its worst wait was 30,656 ms, as was that of `test/hosts/series` with the lost host's.

### One tree does not scale
`ninja` builds the objects of `bench tree` in one folder, at `-j` of all cores. No run went to its end. Every object that two runs had made was the same in both, and 11 of them were compared with qemu-user's.

| | stolen | the first object, s | the 100th | the 250th | objects a second, from the 50th |
|---|--:|--:|--:|--:|--:|
| 4 hosts, 64 kernels | 0.6 | 8 | 73 | 185 | 1.4 |
| 16 hosts, 256 kernels | 1.5 | 90 | 155 | 279 | 1.3 |
| again, with 6d5399bb | 1.5 | 15 | 137 | | 1.0 |
| again, with today's code | 1.0 | 54 | 140 | | 1.3 |

**The limit is `ninja` itself.** On 16 hosts it had used 0.5 s of CPU in 300, and 103 of its children were zombies, while half of the cores were idle. For each object it makes about 15 calls in a row on the folder, its output and a child's:
it reads and removes the depfile, appends to two logs, and opens, truncates and stats its lock. It ran on another kernel than its job's anchor, so most of those should be trips. They were listed, and not timed. On 4 hosts the cores were the limit. `cmake` took 369 s on 16.
Why today's first object came so late was not found. In a traced run on a chip that had used the folder, it came after 10 s.

For 3.2 times, `ninja` would have 0.2 s for an object, and so 15 ms for a call. That is the day's cliff again. Neither of two designs was built: to keep a process that lives on its folder at the gateway, and to lend it the names that it makes and removes.

## Where each aim stands
Hosts have 8 cores. R is the network's round trip, and S a sync.

| | measured | aim | designs tried | the limit, and what stands in the way |
|---|---|---|---|---|
| 16 hosts, the day beside builds: made; p99 | 65 to 95%; 18 to 39 s | all; 500 ms | syncs beside the loop, own copies, six settings of priority, trunks' gaps, and mail with no commit as a bound | A trip must take under 14 ms. 2R + 2S is 6, it takes 52, and with no commit 21: wake-ups wait for cores. **Missed** |
| a quarter of `workday` on a rack of 8: p99 | 9.2 s, above. Not measured again | 250 ms | the same; `SCHED_IDLE` gave 2.8 s, for a sixth of the builds | The limit is 6.2 ms, and a trip takes 18. **Missed** |
| builds on 16 hosts beside the day, against alone | about half, above. Not measured again | 70% | restraint; fewer turns | 88%, by the day's CPU. Builds wait in trips, which the day lengthens. **Missed** |
| 1,000 kernels on 32 hosts: made; p99 | 97.7%; 16 s | all; 1 s | as in the first row | The same cliff, with 3.7 cores of 8 idle. **Missed** |
| one LLVM tree, 16 hosts against 4 | 0.9 | 3.2 | opens that send nothing, and a gateway that keeps programs away. Both are for compilers | 4, by the cores. `ninja` waits 0.75 s for each object. **Missed** |
| a host is killed: longest stall; caught up | 2.9 s; 15 s at a quarter of the rate, above | 3 s; 15 s | own copies; threaded stand-ins | Met only at that rate: at the full one the day is behind with no fault |
| a host is cut off: the same | 4.9 s; it was behind before | 3 s; 15 s | the same; the second election | 1.5 s to notice, and up to 2.3 s of replay with a core. **Missed** |
| jobs that fail in an upgrade under load | none of 738, above | none | draining; rolling | Met |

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

At its full rate the day has no catching up to measure, since it never keeps up. The lost host's removal, 24 s after the kill, put the p99 at 1.1 to 1.8 s until the run ended 8 s later. Two of those 8 batches had not ended when the chip was stopped, and nor had seven on 1,000 kernels, where the first took 110 s. Those take-overs were not looked into.
`bench`'s own p99 is too high after a host's loss: that host's stamps are missing, so their replays count, and gave 4 s where no kernel had stood for 0.2. `test/hosts/series` reads those of all.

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

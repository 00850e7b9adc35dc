# The hop between hosts, and an idle host

## The problem
[The new commit](the-new-commit.md) left many hosts with `power` as they were. An entry went to the keepers, they synced it and answered, and only then did its mail
leave: three crossings and a sync for each message. Nobody had timed many hosts since. And an idle host cost more the more hosts there were.

All runs here are of hosts as processes (`test/hosts/rack`), on 8 cores of a virtual machine whose other 24 and whose disk were busy with other work. **Each figure is one run.**
Nothing here ran on real hosts. [A throwaway patch](experiments/hop-between-hosts/knobs.patch) switched the variants of the hop.

That Linux had no `netem`, so the delay is `fault slow-network`. It used to hold back only the first bytes of a burst, and is now a true delay line.

## The roofline
Let R be the network's round trip and S a sync, here 1 ms and 0.2. Hosts lose power apart and a running chip is never rolled back. So a message may be taken only when a majority
of its sender's seats, on as many hosts, have synced its entry. In general the receiver's host has none of them, so that takes two crossings and a sync, and a call **2 R + 2 S**.

| a call through a pipe, 4 hosts, ms | crossings and syncs | with R = 1 ms | with no delay |
|---|--:|--:|--:|
| before | 3 R + 2 S = 3.4 | 5.1 | 1.40 |
| now | 2 R + 2 S = 2.4 | 3.5 | 0.91 |
| now, 8 hosts and five seats | 2.4 | 3.7 | |

With no delay 0.5 ms is left over the syncs. It is twelve wake-ups, since each crossing passes two exchanges and reaches an instance. The delay adds a timer to each.

## The options
| option | crossings | verdict |
|---|--:|---|
| A path through both keepers | 3, and 4 with five seats | No gain |
| The leader syncs too, and one keeper relays, as on one host | 2; 3 with five seats; 1 if that keeper is on the receiver's host | Not built. Every window would be a sync of its own, which [has made a storm before](hurrying.md#with-power) |
| Mail goes straight, and the keepers send the receiver receipts | 2 | Not built. Three frames for a batch, and the receiver must hold mail, bound it and time it out |
| **A fan: each keeper of a quorum passes on a copy, and the receiver takes the last** | 2 | **Built.** Keepers do just what relays did, and the receiver holds nothing. Mail is sent four or six times, so a message of over 16 KiB still waits for the commit |
| Causal logging, or a receiver that runs on mail which is not committed | 1 | Not built. A take-over would have to gather entries from every other kernel's log, or roll those kernels back. So one blocked kernel would block all take-overs |

### The rules
They add to C1 to C8. [spec/relay](../spec/relay) has them, with `-fan`.
- **N1.** While no change of members is under way, a leader may choose a *fan*: voters other than itself that are a quorum. Each is sent the entry and a copy of the mail, which names its seat and the size of a quorum. [A fan has since come to have all four keepers](waves.md#the-day-beside-builds).
- **N2.** Each passes its copy on by C4, and so only after its sync.
- **N3.** The receiver keeps, for each sender, the greatest stamp that has come by each seat in the latest term. It takes a copy if a quorum of seats have reached its stamp, and otherwise drops it.
- **N4** came [later](syncs-beside-the-loop.md): a leader that has synced the entry may send a copy of its own.

The model holds with three seats (24,360 states), with a restart (454,116), and with five seats (217,829). Counting the leader, a seat twice, another term or an earlier stamp each fails within 10 steps.
**A wrong guess:** that a learner in a fan would fail too. It held, also with five seats (2.8 million states). The code admits none all the same. A change between three seats and five is argued and not modelled:
a fan that was chosen before it has a stamp before it, which is committed once a fan can be chosen after it.

## What each change gained
An eighth of the day on 64 kernels, R = 1 ms. The machine's noise is about a tenth, so the cores show only that nothing got much dearer.

| 4 hosts | calls a second | median create, ms | median traded `munmap`, ms | cores |
|---|--:|--:|--:|--:|
| before | 196 | 29 | 43 | 3.0 |
| keepers answer lazily, and an entry shares a write with its mail; no fan | 191 | 31 | 44 | 3.6 |
| and fans for urgent mail | 267 | 31 | 44 | 3.7 |
| **and for all** | 283 | 23 | 32 | 3.3 |
| fans, but each entry is sent and answered at once, as before | 273 | 39, and it fell behind | 42 | 3.4 |

**Three eager keepers of four.** With five seats the fourth now gets its entries every 200 ms, until another is slow. On 8 hosts that took 4.1 cores for 4.4, with the same waits.

**Syncs stay on the keeper's loop.** They are already in groups, and were 4% of the day's CPU. What arrives during a sync must wait for the next either way, and a thread of their own would add two wake-ups to 0.2 ms. Not built.
Frames were [already batched by pair of hosts](trunks.md).

## The day beside builds
The fans did nothing for `workday`, which fell seconds behind with a third of the cores idle. Two rules for many hosts were at fault. A thread was hurried only when it was 200 ms behind, which is just when it counts as hurried in vain,
so hosts held their compilers back (we read that in the code, and did not count turns). And a slack of 3 ms, chosen for two kernels a core, made twice the windows of one host.

| an eighth of `workday`, 64 kernels on 4 hosts of two cores, R = 1 ms | windows a second | jobs an hour | p99 of a create, ms |
|---|--:|--:|--:|
| *one host of 8 cores* | 6,300 | 24,300 | 115 |
| before | 12,100 | 8,200 | 1,782 |
| fans | 12,000 | 7,900 | 1,668 |
| and one host's slack | 6,300 | 12,200 | 263 |
| **and its patience of 100 ms** | 6,800 | 16,900 | 141 |
| one host's slack, also for hurried kernels | 6,300 | 15,300 | 235 |
| the same, with no restraint and no bound loops | 6,300 | 15,200 | 583 |
| the same, with those and 100 ms | 6,900 | none ended | 3,823 |

The bold row was built, but the slack grows only with the kernels that share a core, so 16 hosts of 8 cores keep the 3 ms that real ones had chosen.

**That table is noisy, and its worst rows may be the disk's.** The code that was built then fell behind too, with a p99 of 6.8 s, and of 11.8 s with R = 3 ms. Other work had by then made a sync take 1.6 ms on average and 37 at the 99th percentile. So these have their state in memory:

| syncs are free | jobs an hour | p99 of a create, ms |
|---|--:|--:|
| fans | 11,000 | 1,121 |
| as built | 13,800 | 165 |
| as built, R = 3 ms | none ended in 25 s | 619 |

So the day holds while a call takes well under the 14 ms that its busiest threads have, and **a disk that stalls for tens of milliseconds still makes it fall behind**, where one host would only delay its output.
With R = 3 ms, and on the disk, the old code had a p99 of 4.5 s and ended no build either.

## Live folders
Processes that each make and write 100 files in a live folder, R = 1 ms, in files a second:

| processes | 1 | 8 | 32 | 63 |
|---|--:|--:|--:|--:|
| 4 hosts of two cores | 92 | 710 | 1,780 | 2,370 |
| 8 hosts of one, five seats | 68 | 390 | 1,120 | 1,570 |

128 cores finish at most 190 compiles a second, of a few names each. So one gateway and one server should do for 16 hosts. A quarter of `build` made 41,700 jobs an hour on 4 hosts before the fans, 31,900 on 8 with them, and 45,100 on one host on other cores.
Those share 8 cores, so they say nothing of scaling.

## An idle host
| cores for each host | 4 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|
| before | 0.061 | 0.056 | 0.073 | 0.089 |
| now, in a chip's first minute | 0.038 | 0.044 | 0.052 | 0.048 |
| now, after that | 0.022 | 0.023 | 0.024 | 0.032 |

The last two rows ran on busy cores, and the sum that times the processor had been replaced in between.

Three things grew. Each host asked every other for a heartbeat twice a second, each heartbeat listed all hosts, and every 3 s each made a TLS connection to every other to compare trees.
Now a heartbeat tells only of its caller and has the sum of the trees, and while all is well a host asks four others at each beat. These were not timed apart. Half of the whole was a constant, the sum that times the processor.
Once its usual time is known, which takes a minute, it runs every 2 s for as long as the host is idle and all is well.

The price: on more than five hosts the news of a silent or ailing host takes a few beats to reach all, an idle host's slow processor is noticed up to 1.5 s later, and a tree that a host has missed some seconds later. Take-overs rest on none of these.
Each host still reads every other's clock once a second, up to 50 readings, since that is what finds a broken link. That is most of the growth that is left, by one profile.

## What went wrong
- `TestAnAilingLeaderIsOustedWarm` failed once the timing changed, and with the old hop on other seeds. It counted the simulator's own shadow as a standby.
- `TestASavedHeapIsNotKilledWhileItIsCopied` failed for want of 44 KB. A journal on a tight disk kept two segments of garbage, for which a guest could be killed. It now keeps one.
- With `--least-moves` and no day, a build sent 14 to 26 times the messages and took up to twice as long, and a lone `configure` five times. The forced moves then fall on them. `workday --at-once` times its "build alone" so, which flatters the ratio.

## For real hosts
Do 16 hosts of 8 cores finish 3.7 times the builds of 4, through one user's gateway? And does the whole day hold beside them where a round trip takes 2 to 4 ms, and a packet costs a hundred times what it does on a loopback?

**No, twice.** One run each of 78d91ed8, on virtual machines of 8 AMD EPYC cores that were at least 2 ms apart, with 16 kernels a host. Every output was right, and there was no take-over.

| | thousand jobs an hour |
|---|--:|
| `build --at-once 3` for 80 s on 4 hosts, `failures = 1`; four such chips | 92, 102, 105, 105 |
| `--at-once 12` on 16 hosts, `failures = 1` | 220 |
| the same with five seats | 226 |
| the same, with 5,000 forced moves a second | 144 |
| the same beside the day, for 100 s | no build ended |

So 16 hosts give 2.2 times the builds of 4. The last figure, of older code with `crash` and snapshots of folders, was 3.5. The batches go in waves: for 15 to 20 s every host is about 90% busy, and then for 25 s it is 70 to 90% idle.
All twelve jobs were anchored at the one kernel that is home to the user's folders, and its instance was twice as busy as any other. We take the idle part to be 48 runs of `configure` that wait for it, but [a smaller rig](one-gateway.md) did not bear that out.
Since that hides the cost of seats, the third row does not show that five are free.

The day was 94% made, with a p99 of 42 s for its worst call (19 s on older code with `crash`). Half of the threads ended under 50 ms behind and a tenth over 20 s, while three hosts that were sampled were a fifth idle.
That fits the busiest threads being bound by a round trip for each create.

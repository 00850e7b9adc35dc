# Running ahead, and what else the day needed between hosts

## The problem
On 16 hosts the day collapsed, and nobody knew why. It turns on one process. The busiest one that is not wide makes 6,200 changes a second, and 70 of them create a file
with a random name in a shared folder. Only the folder's home can say that the name is free, so each is a round trip, one after another. **If a call takes more than 14 ms, that
process falls behind for good,** and so do the next few, which are a hundredth of the day between them.

A call was two messages and two commits: six crossings of the network. It took 14 ms on idle hosts, and 60 to 100 beside builds.

All figures are single runs on virtual machines with 8 cores, whose round trip is 1.6 to 2.7 ms at best and 2.2 to 4.3 as a median. Their network goes through tunnels that use their own
cores, and they differ among themselves by three times. Durability is `crash`. Times of calls and commits are means on the first host, from counters that were added for the purpose.

## Fewer crossings
| `day` at a quarter on 4 hosts, 20 s | a create of a process that is behind | p99 of the worst kind |
|---|--:|--:|
| commit, then run | 13 to 15 ms | 875 ms |
| run at once, and hold what comes of it | 11 | 110 |
| and the keeper passes messages on | 8.5 | 79 |

**Running ahead** saves no crossing. It saves the wait for the window in flight, and the guess of how far to let the kernel run meanwhile. Beside builds that guess was the worst of it: a compiler that was
allowed a commit's worth of ticks, and got a third of a core, kept mail waiting for 12 to 16 ms. With it mail waits for less than 1. No rollback had to be written, since a leader that
loses its term drops its machine anyway.

**Escorts** save one crossing in three. The keeper's copy is the commit, and the keeper knows first. The model has both (`spec/windows -ahead`), the simulator has two planted bugs
and a loss after each event of a hop, and there a hop takes 2.1 crossings for 3.1. The model delivers no frame late, so it does not show why the keeper checks the term.

Two things went wrong with escorts, and neither gave a wrong answer.
- A message that leaves directly can overtake one that went by the keeper. A gap is reported only once, so a second overtaker was lost until the poke: half a second, a few times a second on each host.
  The receiver now keeps overtakers.
- The sender forgot that it had told the receiver to take its time over acknowledging, poked it, and so switched escorts off on most links.

*Not built:* delivering a message before its window commits, which would make a hop one crossing. The receiver's log would then depend on the sender's, and a lost sender would roll others back.

## Fewer packets
A packet costs these hosts about 50 µs in the tunnel, and 16 hosts batch far less than 4.

| a host of 16, beside builds | packets sent, a second | `rookery host`, % of a core |
|---|--:|--:|
| a goroutine for each direction (4 hosts; fewer frames) | 9,000 to 15,000 | 100 to 120 |
| one loop, one trunk for commits and mail, used both ways, and 300 µs between its packets | 17,000 | 60 |
| frames at leisure | 9,000 | 57 |

Most calls of the day have half a second to spare. So a kernel whose threads mostly sleep sends *at leisure*: its frames wait up to 3.5 ms for others to the same host. A thread that
has gone without rest for 100 ms is pressed. Its question goes at once, and is marked so that the answer does too. Taking the slack from a pressed thread's whole kernel, as on one host,
made 74,000 commits a second for 52,000, and the wide processes' p99 was 930 ms for 340.

The trunks do not use BBR. That was a guess at its pacing, and the one run that tried it was spoilt by a busy machine, so it is not known to help.

## Idle cores
A call wakes some twenty threads in turn. And a compiler's thread that has lost its core in the middle of a slice holds its kernel until it gets one again.

| `workday` at a quarter on 4 hosts | commit | a pressed create |
|---|--:|--:|
| eight turns on eight cores | 9 ms | 39 ms |
| compilers under `SCHED_IDLE` | 9 to 10, and four take-overs | 37 to 42 |
| eight turns, and hardly any checkpoints | 4 | 25 to 31 |
| four turns | 3.7 | 18 |
| four turns, hardly any checkpoints, `SCHED_IDLE` | 3.1 | 12 |

Half the turns cost the builds almost nothing, since eight left a core idle too. A fixed half would waste a host under a light day, so the arbiter now watches Linux's idle time,
and keeps a quarter of the cores idle while there are paced threads (`headroom.go`).

## What the busiest processes really waited for
With calls at 14 ms, the p99 was still 3 to 8 s. We had looked only at calls that cross kernels. Counting every wait of a process that was behind showed two more things.
- **A quarter of its time went on `wait`.** A compiler is always runnable, so each child whose trial ran out was sent away, after a search of 60 ms. A trial is now 16 times as long between hosts, as a move is.
- **The program that gives the orders was moved by force.** It was the only one awake. It then wrote to 256 pipes from afar, and the whole day began seconds late. That is also what had stopped the builds
  when the day was light. Between hosts a forced move now passes over a process with many descriptors, and a large one that has not run for long enough to repay it. It prefers one that has time to spare.

**A wrong guess** was that placement should know hosts. A hop on one host is two crossings too, to the keeper and back, so a near kernel is no nearer.

[performance.md](../docs/performance.md#on-many-hosts) has the results.

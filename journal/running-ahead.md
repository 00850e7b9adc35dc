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

Most calls of the day have half a second to spare. So a kernel whose threads mostly sleep sends *at leisure*: its frames wait for others to the same host. So does any entry that has been run ahead. A thread that
has gone without rest for long is pressed, and the messages that it causes go at once. Taking the slack from a pressed thread's whole kernel, as on one host,
made 74,000 commits a second for 52,000, and the wide processes' p99 was 930 ms for 340.

| 16 hosts, four of them slow, 35 s; pressed after 200 ms | packets sent, a second | p99 |
|---|--:|--:|
| slack of 6 ms, 2.5 ms between packets, and the exchange wakes at most every 100 µs | 8,900 | 4.9 s |
| 3 ms and 5 ms | 7,100 | 1.3 s |
| the same, and the exchange wakes when it likes (kept) | 7,500 | 0.84 s |
| 2 ms and 8 ms | 7,400 | 1.6 s |

A third of the checkpoints gave builds alone about a tenth more in their first 40 s. We left that, since it triples the replay of a take-over.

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

So we had the arbiter watch Linux's idle time, and keep a quarter of the cores idle while there were paced threads (`headroom.go` in b9dcbac). **That lost, and is gone.** It was judged before the causes below were found.

| on 16 hosts | a quarter kept idle | none |
|---|---|---|
| four of them slow, 35 s: p99; assemblers started on one host, thousands an hour | 0.84 s; 13 to 18 | 4.3 s; 26 to 33 |
| all calm, 100 s: p99; jobs an hour | 694 ms, with replays counted; 247,000 | 379 ms; 297,000, and one take-over |

On slow hosts it halves the builds, and the p99 still misses 500 ms. On calm ones it cost a sixth of them, for no gain that one run could show. A second run without it, of later code, had a p99 of 970 ms and
two take-overs with no fault, so the choice is for jobs, and the tail is not settled.

## What the busiest processes really waited for
With calls at 14 ms, the p99 was still 3 to 8 s. We had looked only at calls that cross kernels. Counting every wait of a process that was behind showed two more things.
- **A quarter of its time went on `wait`.** A compiler is always runnable, so each child whose trial ran out was sent away, after a search of 60 ms. A trial is now 16 times as long between hosts, as a move is.
- **The program that gives the orders was moved by force.** It was the only one awake. It then wrote to 256 pipes from afar, and the whole day began seconds late. That is also what had stopped the builds
  when the day was light. Between hosts a forced move now passes over a process with many descriptors, and a large one that has not run for long enough to repay it. It prefers one that has time to spare,
  unless that only falls further behind where it is.

One run showed waits of 21 s and no stall. We take them for replays by backups, whose stamps were on another host than the first, and so counted again. They now count once.

**A wrong guess** was that placement should know hosts. A hop on one host is two crossings too, to the keeper and back, so a near kernel is no nearer.

## The results then
`workday --state --at-once 8` on 16 hosts, one run each. The last three are on the 16 calmest of 20 machines. [full-hosts.md](full-hosts.md) has the later ones.

| code | seconds | part made | p99 of the worst kind | jobs an hour: alone | beside the day |
|---|--:|--:|--:|--:|--:|
| before, with 6 copies | 50 | stopped after 84 s | | 241,000 | 173,000 beside a quarter of it |
| a quarter of the cores kept idle, and half the checkpoints | 60 | 100% | 501 ms | 256,000 | 2 builds of 8 ended, in 57 s |
| a quarter kept idle, at the worst time, with 10 copies | 90 | 99.7% | 11.5 s | 229,000 | none ended |
| the same, with four slow hosts | 100 | 100% | 6.6 s | | 4 of 8 ended, in 84 to 94 s |
| the same, with packets shared for longer | 100 | 100% | 694 ms, with replays counted | 347,000 | 247,000 |
| no cores kept idle; one take-over | 100 | 100% | 379 ms | | 297,000 |
| with computations bound to cores too; two take-overs | 100 | **100%** | **970 ms** | **440,000** | **389,000** |

So builds keep 88% of their rate, against a bar of 70. The p99 met its bar of 500 ms in one run, and not in the last. No fault was made, and the take-overs were [a bug](false-take-overs.md).

Slow hosts make it worse: with no cores kept idle, a run of 35 s among those four had 4.3 s. `day` alone with `power` made all of its 20 s, with a p99 of 2.4 s.

| builds alone, jobs an hour | 16 hosts | the same machines as four chips | times their mean | as 16 chips | part of that |
|---|--:|--:|--:|--:|--:|
| 20 copies, with a fast machine that was then lost | 281,000 | | | | |
| 20 copies | 271,000 | 77,000, 99,000, 79,000, 69,000 | **3.3** | 404,000 | 67% |
| 28 copies, at a calmer time | 394,000 | 103,000, 128,000, 111,000, 145,000 | **3.2** | | |

The bar is 3.5 times. These came before computations were bound to cores, and four hosts were not timed again. A full host spends about 4.3 cores in its kernels and 1.8 on the network, where most bytes are checkpoints, and idles for one. Each build also waits for the slowest host, and one host has all the clients.

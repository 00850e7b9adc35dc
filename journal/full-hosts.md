# Full hosts: what builds and the day wait for

## The problem
On 16 hosts builds were 3.2 times those of 4, for a bar of 3.5, and the day's p99 beside them missed 500 ms in most runs. **The first is now just met. The second is not, and nor do builds keep 70% of their rate beside the day.**

The machines change speed within minutes, so we had settings take turns within one run, by the clock, and counted by turn. Turns of 10 s were a mistake: copies of `build` move in step, with a period of about 40 s,
so each setting met the same phase every time. Only the table with turns of 2.5 s is free of that. All figures are single runs, with counters added.

## Checkpoints
| builds alone on 4 hosts, for each host | checkpoints sent | a commit | a `stat` elsewhere | assemblers started, thousands an hour |
|---|--:|--:|--:|--:|
| one for each 1.25 s that a kernel has run | 57 MB/s | 12.6 ms | 38 ms | 101 |
| only those that are cheap | 2.5 | 6.6 | 20 | 116 |

About a third of that 1.25 s went on waiting for a core. A replay need not wait, if the arbiter gives out one turn fewer meanwhile. So between hosts the debt now counts work, and at least half of the time (b762561). Most compilers then end before they are copied:
13 MB/s on 16 hosts, and 27 on 4, whose bound is lower. The ratio became 3.54, and 3.75 by the assemblers that were started in the middle of the runs.

**Beside the day that was wrong, and is taken back** (0e46547). There, with the bound of 256 kernels, it had brought a quarter of `workday` from a p99 of 19 s to 1.6. But the day's threads take no turns, and after a fault they all have arrears, so a replay gets a sixth of a core.
With half of 256 instances lost on 8 hosts, three draws of 46 took over 10 s, and the worst 13.2. Afterwards one of 33 did, with 10.5. A replay of higher priority would have both gains, but needs a privilege, and we did not build it.

Checkpoints also have a loop of their own in the exchange now, since that was 70% busy and a chunk holds it for about a millisecond. That is by argument: no run has timed it.

## Where the cores go
| cores of a host of 8, on 16 hosts | kernels | keeper | `rookery host` | tunnel | idle |
|---|--:|--:|--:|--:|--:|
| 12 copies alone | 4.9 | 0.1 | 0.5 | 0.5 | 1.7 |
| 8 copies beside the day | 4.7, of which 1.6 are computations that give way | 0.2 | 0.65 | 0.6 | 1.7 |
| 12 copies beside the day | 4.9 | 0.2 | 0.7 | 0.65 | 1.1 |

The rest is Linux's, or other tenants'. A profile of the whole host is flat: 35% translated code, 22% Rookery, and 30% Linux, where the largest entries are waking and switching threads. Cores are idle in the troughs, when all copies are in `configure` or linking,
and at the peaks because a turn keeps its core while its kernel serves a window elsewhere. Turns of 12 for 8 did not fill them. The host with the clients does a third less than the others.

## The p99
The busiest process falls behind for good if a create takes more than 14 ms ([running-ahead.md](running-ahead.md)). With 8 copies it takes 10 in the troughs and 16 at the peaks, so the p99 of five seconds swings between 0.23 and 2.4 s. With 12 there are no troughs.

| 12 copies beside the day, in turns of 2.5 s | a create of a process that is behind | ticks, 10⁹ a second and host |
|---|--:|--:|
| **eight nice computations, each bound to a core** (kept) | 26.5 ms | 4.83 |
| the same, unbound | 25.3 | 4.22 |
| six, unbound: two cores kept free | 20.4 | 3.82 |
| eight under `SCHED_IDLE`, bound | 23.1 | 4.85 |
| the same, unbound | 20.5 | 3.31 |
| twelve under `SCHED_IDLE`, unbound | 22.8 | 3.18 |

None comes near 14. About 4 ms of a create are spent in its two kernels' inboxes and engines. The rest is four crossings, each of which wakes an exchange and a tunnel at both ends, on cores that are themselves virtual.
`SCHED_IDLE` gains an eighth for nothing, but lets any other program on the host stop a kernel, and changes no verdict. These settings were one-line edits, and are not in the history.

So two designs have missed the p99: **cores kept idle** by the arbiter (`headroom.go` in b9dcbac: 501 ms with two builds of eight ended, and 694 ms with 71% of the jobs), and **no idle cores, with computations that give way,** which is kept for its jobs.
A cheaper day would help both figures. So would a call of fewer than four crossings, for which we know no safe way.

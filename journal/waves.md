# Waves on 16 hosts, and the day beside them

## The question for real hosts
`build --at-once 12` on 16 hosts went in waves, and gave 2.2 times the builds of 4 ([hop-between-hosts.md](hop-between-hosts.md#for-real-hosts)). Hosts as processes show none ([one-gateway.md](one-gateway.md)), and nor do four real ones.
What do the jobs wait for in the troughs? And why does the day fall behind there?

All runs are single, on virtual machines of 8 cores with 16 kernels each, 1 to 3 ms apart at best, whose tunnels use their own cores. Other tenants took up to half of some machines, and one set was twice as slow as the next. **Compare only within a table.**
[A throwaway patch](experiments/waves/trace.patch) summed every wait by its program, call and request.

## The cause was the gateway
| one batch, with no queue | idle cores of 8 | a flush to the gateway, ms | a search for room, ms |
|---|--:|--:|--:|
| Lua is compiled, for 24 s | 1.8 | 40 to 120 | 40 to 80 |
| its 72 archives are made, for 14 s | 6.6 | 460 to 790 | 20 to 30 |
| zlib is compiled | 2.8 | 25 to 45 | 25 to 30 |

- **In the trough its host's network was full.** A build writes 49 MB, mostly by `ar` and `ranlib`. Each byte comes in once, and leaves for two keepers, for the server, and again in checkpoints. Every `configure` waited behind that.
- **At the peak its core was.** It applied windows for 60% of the time, and on the small rig half of its CPU went on guests.

**Wrong guesses:** the queue, since the waves were the same without it; and the disk, where a sync took 0.5 to 0.9 ms.

| built | by itself |
|---|---|
| A file's home packs its changes with zstd, and only the server unpacks them (`foldermsg/packed.go`) | A batch sends the gateway 170 MB for about 410, and the server 180 for 590 |
| A gateway to which 24 kernels flush in a second keeps programs away (`fs/folder_crowd.go`) | Not timed apart |
| From the third job on, anchors spread, as had been [built before](one-gateway.md#what-was-tried) | Not timed apart |

Together they took a batch from 65 or 74 s to 46 or 48, on other machines, and the worst flushes to 63 ms. One host does none of this.
Fewer checkpoints of the gateway gained nothing. Nor did these three at once: nice compilers, no parking of brief programs, and reusing the kernel of a short compile (45.7 s for 46.5, though a flush took half as long).

| 9a25dd88 for 100 s, `failures = 1`, the same 16 machines | thousand jobs an hour |
|---|--:|
| four chips of 4 hosts, `--at-once 3` | 64, 90, 87, 88 |
| 16 hosts, `--at-once 12` | 304 |
| the same with five seats, one batch | 286 |

That is **3.70 times** the mean, with no slack: against the three better chips it is 3.45. The slow one had a machine that lost a fifth of its time to other tenants, and three take-overs with no fault, which we did not look into.
A third of the cores are still idle, while all the jobs are in `configure`.

## The day beside builds
Its busiest processes need a round trip in 14 ms, for a create of a random name, [which cannot be spared](creating-afar.md#a-random-name-needs-its-round-trip). A wide one's threads need 30.
Keeping either within a host would gain nothing, since a message to a neighbour also goes through keepers elsewhere.

| five seats, 12 builds, 36 s | a call, ms |
|---|--:|
| as it was | 35 to 43 |
| checkpoints fetched one chunk at a time | 30 to 49 |
| hardly any checkpoints, which had been half of the network's bytes | 35 to 55 |
| and **fans of all four keepers, of which the third copy counts** (kept, with checkpoints) | 22 to 25 |

Some hosts are always slow, and a fan of three waited for its slowest. The fourth costs a third more frames. `spec/relay` already let any voter pass a copy on, and the receiver count to a quorum.

**A convoy at the start.** 64 kernels that one futex had woken each guessed that they would write its page, and got it in turn, which took 1 to 5 s. Between hosts, shared memory no longer guesses by the page.
With both changes the day alone was all made for 15 s, with a p99 of 307 ms. On the slowest set of machines a create's was 6 s.

| with fans of four, 36 s | a call, ms | compiles a second |
|---|--:|--:|
| turns restrained to 2, as threads are behind | 23 to 31 | 48 |
| 4 turns | 33 to 42 | 62 |
| **8 turns** (kept) | 38 to 48 | 77 |
| 8, and a slack of 10 ms | 35 to 41 | 79 |
| 8, and loops that preempt compilers | 38 to 55 | 73 |

No row comes near 14 ms. On the slowest set TCP itself saw round trips of 10 to 13 ms under load, and a call takes two. There `SCHED_IDLE` and fewer packets could not be told from the noise.
So restraint slows the builds and does not save the day. It now needs four kernels on a core, where the cores are what is short. **That is a trade:** the threads that are behind fall behind faster.

| whole runs of `workday --at-once 12`, each on other machines | a build, s | made | worst p99, s |
|---|---|--:|--:|
| restrained, 150 s | 133 to 177 | 93.6% | 58 |
| restrained, and brief programs not parked, 120 s | 125 to 133 | 93.4% | 51 |
| the same with 8 turns, on calmer machines | 67 to 83 | 96.1% | 34 |
| **as kept:** 8 turns, and brief programs parked, 100 s | 81 to 92 | not known | not known |

A batch alone took 45 to 49 s on the last machines, so **builds keep 54% of their rate, for a target of 70.** That run met our limit of 235 s about a minute after its last build, before it had printed the day's figures. The flat-out phase had taken about as long in the others.

1,000 kernels on 32 hosts, still restrained, with 8 builds at once for 100 s: 190,000 jobs an hour, 98.5% made, a p99 of 18 s, and no take-over. A third of the cores were idle, so the limit there is the round trip too.

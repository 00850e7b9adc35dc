# A day that the kernel was not tuned for

The quick paths were made for the calls of `day.c`, so `day` could not show what another program costs. `bursty` was written from
[docs/workloads.md](../docs/workloads.md) and the capability calls' page, before its author read the quick paths, and without reading `day.c`. Its author had seen `episodes.h`.

| choice | why | what else was considered |
|---|---|---|
| Zipf, with its head cut for processes of one thread | uncut, the busiest would have to make 73,000 calls a second, and one round trip in every few dozen calls forbids that on any protocol | making all the hot ones wide, as `day` partly does: but then they cannot change |
| Calls that are given up are sampled too | the part within 50 ms then comes from one sample, and cannot rise by dropping calls | multiplying by the part that was made |
| One call in 128 is timed, of every kind | so that part needs no weights. Rare acts get only about 50 samples in 10 s at a quarter | a rate for each kind |
| Every thread is told of a phase by pipe, and answers | the answers carry the counts that the audits need | none tried. It costs 6 s of CPU a phase at a quarter, 15 to 20% of "flat out" at `--duration 10s` |

At a0a14b66, on a quarter (64 kernels, 8 cores of a busy host, 10 s, one run each; `day` under `perf`):

| | `day`, crash | `day`, power | `bursty`, crash | `bursty`, power |
|---|--:|--:|--:|--:|
| CPU a change, µs | 9.2 | 11.4 | 46 | 47.5 |
| changes a second flat out | 1,060,000 | 540,000 | 119,000 | 63,000 |
| calls within 50 ms | | | 54% | 45% |

The guess was that missing the quick paths would be the cost. Half of the traps do miss them, against a tenth in `day`, but the acts on private memory that miss them still cost under 10 µs.
The cost is messages: 0.5 a change against 0.07. Most are for pipes, sockets and eventfds that stay where they were made when their only users move.
A question by pipe takes 17 messages, one by signal 24, and a lent capability 31.

**`storm`** was first only threads that map, touch and unmap by themselves, and was 33 times as fast as qemu-user. Handing regions to other threads left it 3 times as fast.
It is slower only when threads also compute: with 0, 2,000 and 20,000 hashes a region, the traded variant ran at 2.9, 1.3 and 0.32 of qemu-user's speed.

## No regression since 0.3.0
0.4.0 had 69% of its calls within 50 ms, where 92.5% was on record, and the long slack was suspected. But that record is of 0.2.0 on a Xeon.
These are 12 s each with three seeds, in turn, on 256 kernels and 32 virtual EPYC cores. The cores waited 120 to 590 core-seconds for the host's in each pair of runs, so they scatter widely.

| | 6d5399bb | 091e1c92 | that, `--without long-slack` |
|---|---|---|---|
| calls within 50 ms, % | 22, 45, 57 | 33, 61, 69 | 59, 62, 49 |
| part of the calls that was made, % | 58, 86, 93 | 70, 97, 96 | 92, 95, 88 |
| million changes a second flat out | 0.27, 0.26, 0.22 | 0.14, 0.29, 0.22 | 0.25, 0.33, 0.30 |

So the long slack stays. Flat out it may cost something, but those runs cannot tell. Once that host was calm, a patience of 40 ms had 77%, and so had a slack of 8 ms, with 0.38 and 0.44 million flat out.

**The roofline is the CPU.** A quarter of the calls come in bursts of 2.5 million a second. At 23 µs a call 32 cores make 1.4 million, so half a second of burst takes another second to work off.
99% needs under 13 µs a call, whatever the pacing.

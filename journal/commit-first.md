# Commit first, then run

## The problem
A call that returned must survive the crash of its kernel, and the chip must make 2 million such calls a second. A compile makes
about 540 of them, one after another. So what does saving cost, and how often must it be paid?

All figures are from one shared 32-core Xeon VM with Go 1.26, unless a row says otherwise. Trust the ratios, not the absolute
figures. The programs are in [experiments/](experiments). They are throwaway, and where they stand in for guests they only spin: they
show a floor for the fabric and the log, and predict nothing about the finished system.

## What a commit on two of three replicas costs (24 cores, one run each)
| | idle: p50 | 256 processes flat out | CPU each |
|---|---|---|---|
| etcd Raft 3.6, goroutines (`raft-commit`) | 48 µs | 270,000 a second | 93 µs |
| bare append and acknowledge, one epoll loop (`lean-commit`) | 73 µs | 765,000 a second | 32 µs |
| between three 8-core VMs, bare, over TCP on an overlay network (`cross-host`) | 1.6 to 2.4 ms | 13,000 a second a host, with 64 processes each | |

- Raft under one epoll loop reached 353,000 commits a second among 24 processes (`commit-order`). Once calls were batched, the
  library and the bare protocol gave the same throughput, so the library stays.
- Between those VMs each host moved only 60 to 170 MB a second. Checkpoints must be frugal there.
- `fdatasync` takes 0.27 ms for one writer, and 10 ms each for 256 writers (24,000 a second in all; `native-traps/fs.c`).
- 1,000 bare Go processes on 2 cores: heartbeats to two peers every 100 ms used both cores, and every 500 ms half of one.

## Commit after running, or before? (`commit-order`: Raft, 24 cores, median and range of three runs)
The first plan was the usual one: run, commit, then let the call return. That is 540 waits a compile, a second of them
between hosts. Committing the window first replaced it.

| | run, then commit | commit, then run |
|---|---|---|
| 24 kernels, one thread each, private calls of 2 µs: calls a second | 353,000 (345–362) | 10,850,000 (9,710–11,200) |
| 24 kernels, 1 ms of work a call, 8% cross-kernel: calls a second | 16,300 (15.5–16.5) | 20,200 (19.0–20.6) |
| the same on 256 kernels | 16,000 (15.0–16.2) | 19,200 (19.1–19.3) |
| its cross-kernel p99 | 51 ms (48–51) | **90 ms** (90–91) |
| the same, with `sched_yield` every 100 µs: calls a second | 15,200 (15.0–15.2) | 15,900 (15.8–16.9) |
| its cross-kernel p99 | 8.5 ms (8.3–8.7) | 7.2 ms (7.1–7.4) |
| 256 kernels, 40,000 threads, 10% cross-kernel, flat out: calls a second | 3,970,000 (3,650–4,020) | 4,440,000 (3,690–4,480) |
| the same at 1.5 million offered, commits at least 3 ms apart: cross-kernel p99 | 12 ms (11–18) | 13 ms (12–14) |

Committing first wins where there is little to batch, and ties where there is much. Two lessons for an overloaded host:
- The host's scheduler sets the tail. Yielding between slices cut p99 twelvefold, and cost 17% of throughput.
- Committing as soon as possible is too soon. A 3 ms gap cut commits from 216,000 to 73,000 a second and halved p99 (one run).

## The choice
Commit the window first, with etcd's Raft. A kernel is deterministic, so an entry that holds its inputs and a budget of ticks already
holds all that it will do in that window. A private call then returns at once and is saved, and nothing is ever rolled back.
The one figure that got worse, the tail on an overloaded host, came from the host's scheduler and went away with yielding.
The price is the discipline of [docs/design.md](../docs/design.md), section 2, which `test/rules_test.go` enforces.

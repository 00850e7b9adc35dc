# Changing descriptors and mappings away from their home

## The problem
In `day`, a thread of a process that spans kernels paid a round trip to its table's home for each `cap_derive` and each `close`. The busiest processes
have hundreds of threads and one home, so they fell seconds behind. With that mended, what was left of their messages was the trade: a thread swaps
a pointer in a mailbox that it shares with a thread on another kernel, and then protects, reads and unmaps the region that the other had filled.

## Blocks of descriptors
The home delegates a block of free numbers, and the holder keeps those slots itself ([caps/delegate.go](../internal/kernel/caps/delegate.go)). There are two kinds.

- `cap_derive` may return any free number. Each kernel can have blocks of 4, from the top of the first 1,024 down, which is room for some 240 kernels.
- `open` must return the lowest. One kernel at a time can have up to 16 that begin at the lowest free number, and a close below them recalls them. That
  serves a process in which one far thread does the opening. Where threads on several kernels open by turns, each `open` and `close` still costs one round trip.
  Each `open` depends on the last call, wherever that was made, and a `close` that told nobody would make every `open` ask every kernel.

A block is given only after two derives, or three opens in a row from one kernel. Each block that comes back having saved fewer than four round trips doubles that.
So a program that hands every new descriptor to another kernel sends within 1% of what it sent before (`TestBlocksThatAreAlwaysRecalledCostLittle`).

A lower `RLIMIT_NOFILE` needs no recall: the limit is itself a grant, and the holder heeds it at each use. Only numbers are delegated. A derive from a capability whose
home is another kernel still goes there, as every use of it does.

## Loans of small ranges
| one trade | before: messages | hops | now: messages | hops |
|---|--:|--:|--:|--:|
| the mailbox's page: asker, home, owner, asker | 3 | 3 | 3 | 3 |
| `mprotect` and the read | 5 | 2 | 2 | 2 |
| `munmap` | 2 | 2 | 0 | 0 |
| in all | 10 | 7 | 5 | 5 |

The answer to the `mprotect` now carries the mapping and the pages, where a second request used to follow it. It also lends the range
([vm/loan.go](../internal/kernel/vm/loan.go)). The borrower owns every page, so nobody else can be using them, and its `munmap` keeps promise 2 alone. It tells the home with its next change.

Considered, and not built:
- Telling the home at once. That would keep the home's books exact, for one more message and commit. Instead each reader of those books recalls the loan: `fork`,
  `mremap`, `mincore`, the limits, `/proc`.
- Lending read copies. The home could then still read its own, and every miss in its TLB would have to test for a loan.
- Lending at a fault. It would spare the `munmap` of a consumer that never protects, but would make the maker's own `munmap` wait for two recalls in place of one.

## Measured
`day` at a quarter of its size: 64 kernels on 8 cores, 12 s, alternating runs.

| | part of the offer made | µs a change | messages a change | p99 of the worst kind |
|---|---|---|---|---|
| a453335 | 95.6%, 95.1% | 18.6, 18.6 | 0.189, 0.186 | 7.3 s, 8.1 s |
| with blocks | all | 15.8, 15.7 | 0.088, 0.088 | 346 ms, 341 ms |

The second row also has whatever else had changed since a453335.

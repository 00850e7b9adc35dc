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
| the mailbox's page | 3 | 3 | 2 | 2 |
| `mprotect` and the read | 5 | 2 | 2 | 2 |
| `munmap` | 2 | 2 | 0 | 0 |
| in all | 10 | 7 | 4 | 4 |

The answer to the `mprotect` now carries the mapping and the pages, where a second request used to follow it. It also lends the range
([vm/loan.go](../internal/kernel/vm/loan.go)). The borrower owns every page, so nobody else can be using them, and its `munmap` keeps promise 2 alone. It tells the home with its next change.

Considered, and not built:
- Telling the home at once. That would keep the home's books exact, for one more message and commit. Instead each reader of those books recalls the loan: `fork`,
  `mremap`, `mincore`, the limits, `/proc`.
- Lending read copies. The home could then still read its own, and every miss in its TLB would have to test for a loan.
- Lending at a fault. It would spare the `munmap` of a consumer that never protects, but would make the maker's own `munmap` wait for two recalls in place of one.

## Pairs
The mailbox's page went from asker to home to owner to asker. Two kernels that have handed a page to each other four times in a row now ask each other
([vm/pair.go](../internal/kernel/vm/pair.go)). The home goes on listing one of them, which has the page back before it answers the home. Telling the home of each turn would have saved the
hop and not the message. The trap is the futex: within a pair no tenure dates a sleeper's check, so asking to sleep ends the pair.

Two round trips are left, and both are needed: one to learn the pointer, and one to stop the maker's kernel from writing to what it points at.

## Measured
`day` at a quarter of its size: 64 kernels on 8 cores, 12 s, alternating runs.

| | part of the offer made | µs a change | messages a change | p99 of the worst kind |
|---|---|---|---|---|
| a453335 | 95.6%, 95.1% | 18.6, 18.6 | 0.189, 0.186 | 7.3 s, 8.1 s |
| with blocks | all | 15.8, 15.7 | 0.088, 0.088 | 346 ms, 341 ms |

The second row also has whatever else had changed since a453335. Each step against the commit before it, in two runs each:

| step | offer, a second | messages a change | µs a change | median wait for `munmap traded`, ms |
|---|---|---|---|---|
| before blocks | 250,000 | 0.221 | 30.6, 30.7 | |
| blocks | 250,000 | 0.098 | 27.0, 23.9 | |
| blocks | 500,000 | 0.088 | 15.9, 15.1 | 28.1, 15.9 |
| loans | 500,000 | 0.072 | 16.1, 15.4 | 28.1, 20.6 |
| before pairs, with the quick paths | 500,000 | 0.073 | 13.1, 13.2 | 9.6, 10.0 |
| pairs | 500,000 | 0.070 | 13.0, 13.0 | 8.4, 7.9 |

The guess was that loans would save half a microsecond a change. They save a fifth of all messages, but no gain in CPU could be told from the noise: the host was full, and
a kernel with fewer messages to apply still commits about as often. In `hotpage`, a strict turn between two kernels takes 2.1 messages for 3.1,
and eight runs made 4,200 to 5,900 turns a second for 2,200 to 2,900. One pair of binaries had its `pinned` phase 12% slower with pairs, in every run. So was its phase on one kernel, which
sends nothing, and four other builds showed no such gap (559 million additions a second against 570, in runs from 502 to 662). The cause was not found.

# Pages that a thread wants in every round

## The problem
Eight threads on 16 kernels and 8 cores, with durability `crash`. Figures are seconds inside the program, from single runs. The host's other cores
were heavily loaded and its speed drifted, so compare only within a row.

| before these changes | qemu-user | Rookery, unpinned |
|---|--:|--:|
| OpenMP matrix product, 1400 x 1400 | 7.01 | 2.02 |
| a queue under a mutex: 1,000 items of about 6 ms | 0.80 | 1.50 |
| a table with a shard for each thread, and one access in 20,000 to a random shard | 1.57 | 3.31 |
| OpenMP stencil, 2000 x 2000, 400 steps | 9.44 | stopped at 10, about half done |

All four spread without being pinned, so the guess that the thresholds for gathering were stale was wrong. qemu-user's floating point is slow, which flatters two rows.
The stencil was no faster than on one kernel. A log of every wait showed a step of about 42 ms: 6 to 7 of computing, some twenty faults
in a row for each thread on the edges of its part, and 14 ms in libgomp's two barriers. Reading ahead also took pages from deep in a neighbour's part.

## What was tried
The stencil for 60 steps, pinned. Each row has its own baseline, which was run just before it.

| change | seconds, before and after | commits | verdict |
|---|---|---|---|
| Ask for what followed the same fault the last time | not timed without logging | 35,000; 19,000 | The first fault of a step is on the thread's own record, so it fetched the edges of the *other* grid |
| **Ask for what followed it both of the last two times** (`vm/habit.go`) | 2.89; 2.43 | 33,400; 20,800 | Kept. That run included the next row |
| A thread that spun on a page does not guess that it will write it | 2.73; 2.79 | 34,400; 34,600 | No gain |
| A page is central after a rush of 4 kernels, not 12 | 2.43; 1.84 | 20,800; 20,800 | Not kept: see below |

Pages are pulled and not pushed, so there is no new message, and `spec/pages` did not change.

With rushes of 4, a queue of short items under a mutex sent 50,000 messages for 29,000, in the same time. Charging three times as much for each request that shuns
the home made that 34,000. The planted bug that does a remote atomic twice then hangs its test, in place of giving the wrong tickets that are expected of it.

## Spinning passed for computing
With rushes of 4, a stencil of 1000 x 1000 once stayed spread, on cores that other work may have shared, and took 2.97 s, where a gathered one took 0.70. Two fifths of its instructions were spins, which the score
of a trial counted as work. Fewer faults make such a trial look better still. So a thread that is alone on its kernel is now looked at after it has waited to read a page, and its spinning is left out (`sched/spin.go`).
It was not timed by itself. In the simulator, three threads that take turns and spin between them are gathered within a second with it, and only later without.

## Both together
Unpinned, in turn.

| seconds | before | after |
|---|---|---|
| stencil, 2000 x 2000, 60 steps | 2.99, 2.62 | 2.29, 2.33 |
| stencil, 1000 x 1000, 200 steps, which is gathered | 1.01, 1.17 | 0.99, 0.99 |
| matrix product | 1.59, 1.80 | 1.79, 1.73 |
| `gofmt` on Go's package `ssa`, which sends 39 messages either way | 6.3, 6.4, 4.8 | 4.9, 6.6, 6.6 |

## What is left
- A queue of items of 0.3 ms takes 4.6 s, against qemu-user's 0.85. It stays spread, though one kernel would need about 3.
- Every page of an edge passes through the grid's home, which also computes.
- Futex queues still stay at their page's home, and a wake does not carry the page. That costs a round trip at each barrier.
- No linker or compiler was timed with these changes.

[experiments/habits](experiments/habits) has the programs, and the patch for atomic operations.

# A hot page: hold it, gather its threads, or leave it at home

## The problem

A page that several kernels write goes from one to the next, and each transfer is up to four messages in a row, each behind a commit.
Popcorn Linux sets no limit to that. We asked that ten pinned writers cause at most 200 transfers a second, get half the throughput of
ten on one kernel, and that the slowest get half an equal share; and that two threads still take 1,000 strict turns a second.
[hot-pages.md](hot-pages.md) tells how the chosen policy was tuned. This is why it was chosen.

## What was built

All are switches in commit 49dee6b (`vm/experiment.go`), and gone in the next.

- **No hold.** An owner keeps a page only for the access that asked for it, and at most 4,000 instructions. With less, nothing would get done.
- **Holds.** An owner keeps a hot page for up to 25 ms, while its bytes keep changing.
- **Gathering.** A thread that waits for pages more than it computes moves to its process's home, if its affinity allows.
- **Accesses go home.** Once a kernel has fought over a page, it sends the instruction's operation to the home, and asks for the page no
  more. This was built only for the four instructions that the workload uses, so it is the idea at its cheapest.

## Figures

`rookery bench hotpage --durability crash` on 64 real instances, three runs each, with the variants taking turns. The 32-core host was
shared, with a load average of 380 to 710, so times rank the options and no more. The two rows without holds did a twentieth of the work,
which would have taken minutes, and so start-up weighs more in them. Ten threads on one kernel made 289 to 353 million adds a second in
the full runs, and 133 to 224 million in the short ones.

Ten writers, pinned to ten kernels. Gathering can do nothing here.

| | million adds a second | transfers a second | commits a second | messages for a million adds | slowest's part of an equal share |
|---|---|---|---|---|---|
| no hold | 3.1, 2.8, 3.3 | 1,808 to 2,178 | 3,636 to 4,347 | 2,400 to 2,810 | 0.86 to 0.93 |
| holds | 187, 206, 161 | 25 to 34 | 83 to 104 | 0.72 to 0.78 | 0.67 to 0.82 |
| accesses go home | 134, 113, 116 | 13 to 16 | 5,733 to 6,177 | 80 to 92 | 0.00005 to 0.00007 |

The same ten, free to move.

| | million adds a second | transfers a second | commits a second | messages for a million adds | slowest's part |
|---|---|---|---|---|---|
| no hold | 2.9, 3.2, 2.9 | 2,039 to 2,150 | 3,895 to 4,170 | 2,590 to 2,800 | 0.86 to 0.98 |
| gathering alone | 119, 137, 147 | 563 to 918 | 1,298 to 2,134 | 20 to 28 | 0.56 to 0.75 |
| holds alone | 199, 227, 193 | 28 to 33 | 96 to 111 | 0.76 to 0.78 | 0.71 to 0.74 |
| **holds and gathering** | 243, 281, 212 | 27 to 31 | 78 to 103 | 0.47 to 0.56 | 0.28 to 0.47 |
| accesses go home | 124, 108, 122 | 10 to 12 | 6,242 to 6,853 | 88 to 110 | 0.00005 to 0.00006 |

## The choice

**Holds and gathering.** Holds are the only option that meets all three marks for pinned threads, and are worth a factor of 60. Gathering
alone recovers most of that when threads may move, and nothing when they may not. Together they are the fastest, but the least even:
the whole phase lasts two seconds, and the threads that are gathered last lose much of it. Holds help only a thread that keeps
changing one page, so gathering is also what is left for programs that share many, like Go's compiler.

**Sending accesses home** looks well by its total, and that is an illusion: the thread at the home makes nearly every add, and the other nine make
one each round trip. It also costs the host sixty times the commits. It would suit a page that many kernels touch seldom, such as a
counter, and that we did not measure.

## What the comparison showed by the way

Strict turns came out at either 4 or 8 messages a turn, and about 2,000 or 600 turns a second. The slow kind came in one of six runs with
holds, and in all six without. We first took that for an effect of holds. But two threads that begin with a read settle at 8 on bare kernels too:
a kernel learnt that it had written the page when its copy was cut down to a read copy, and forgot it when that went as well. Now it
remembers, and `TestTakingTurnsIsOneTransferEach` requires 4. With accesses sent home, turns ran at 982 to 1,452 a second.

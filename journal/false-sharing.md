# Pages that all threads read and some write

## The problem
In a ThinLTO link, three pages had three quarters of all the time that threads waited for pages they had had before. Each is read all the time: the C library's settings at every `malloc`, and LLVM's flags.
Other words of them are written a few thousand times: a reader-writer lock, and the main arena. Each such store recalls every copy, and every thread stands still until it has the page again.

Grants smaller than a page cannot help these readers. A page that is partly here cannot be in a [window](windows-on-memory.md), so each `malloc` would take a fault of the host's. Sending each store to all
readers keeps memory sequentially consistent only if they then send nothing until all have it, and two processes that do so can wait for each other. Neither was built. Two other designs were.

## Elision, which was kept
Most of the lock's sections only read, and leave the page as they found it. If nothing else runs meanwhile, such a section is a read. So at an atomic operation that faults, the interpreter runs up to 2,000 instructions on a
draft of the page, with a log of its other stores. If the draft is as it was, the section is kept, and otherwise undone (`riscv/elide.go`, `vm/elide.go`). No message changes, so `spec/pages` did not.
A link elides about 30,000 sections of that lock, and still takes it in earnest about 1,000 times.

Three things had to be added, each because a lock that is once taken in earnest makes everybody take it so:
- A page that is absent is fetched to be read, and so is any other that the section lacks.
- A failure does not count for much against a page on which elision has worked, since the release that follows fails too.
- A guess that a page is migratory is left unproven by an elided section, or the page would never be shared again.

## Leases in logical time, which lost (0ddc1d2 to 64bd3de)
As in Tardis, a reader was given a copy that no store recalls, good until it heard of anything that came after a store. Every message carried an epoch. It was model-checked for sequential consistency (`spec/leases`, 31 million states),
raced against the rest of the protocol, and killed at each step.

| the link, seconds; single runs | elision and leases | elision alone | neither |
|---|--:|--:|--:|
| 8 cores, the first version of each | 20.9 | 23.4 | |
| 8 cores, later | 21.7 | 19.2 | |
| 8 cores, a team of 16, with naps | 45.8, gathered; 29.2 | 38.3; 34.3 | 47.6, gathered |
| 32 cores; all were gathered | 42.7 | 38.9 | |

That is a draw, and elision against neither is one run. A lease ends at any message from a later epoch, and a kernel with several threads always has an answer on its way. So the leases of quiet pages ended as often as those of the hot one: a page with 20 stores
was fetched 4,000 times. And a store could go unseen for 25 ms, which is allowed but surprising. So they were dropped.

## Naps, which lost too (f0dd5b8)
What is left is a convoy. All threads come to LLVM's code generator together, and queue behind whichever is registering the next pass under the write lock. For about four seconds the chip is no faster than one kernel.
Hardware that elides locks has its readers wait for the lock to be free, and try again. Here that gave 38.3 and 34.3 s against 30.0 and 30.9, with more stores and not fewer: a nap ends at the next message, and the chain of hand-overs outlasts sixteen.

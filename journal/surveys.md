# Surveys: finding out that threads would fight, before any leaves

## The problem
cargo and `go build` should be twice as fast as under qemu-user, on 32 cores. At cb74dfa they were 2.1 and 1.2 times, and a ThinLTO link 1.6 times for a bar of 1.5. We traced what each thread ran and waited for, by tenths of a second.

Figures are single runs on 256 kernels. Most are from a virtual machine of 8 cores **whose speed changed by up to two times from one minute to the next,** so we went by counts and timelines, and ran alternatives in turn or side by side.

**Both builds are one chain.** Of cargo's 574 thousand million instructions, 257 are two crates, one after the other. Each has three phases.

| rustc's phase, in the last crate at cb74dfa | seconds | can it spread? |
|---|--:|---|
| the front end: one thread | 4 | |
| a worker for each module, which frees what the main thread has allocated | 27 | no: one fault for every 10,000 instructions |
| ThinLTO: 16 new workers, with heaps of their own | 21, on one kernel | yes, but it did so only by luck |

The second phase failed a trial whenever it had earned one, at 0.3 to 0.5 s each. So the third mostly began in debt. When its trial came, seconds later, its threads had heaps to move, and it failed too.
Each of Go's compilers also failed a trial or several.

## What was kept
| change | what was seen |
|---|---|
| **A survey before each trial.** Four threads are interpreted for 256,000 instructions each, and the core names the pages that they use. It costs about 5 ms | rustc's second phase mostly has 5 to 200 pages that one writes and another uses, Go's compiler 24 to 65, and rustc's third phase none. `go build` sends 150,000 to 190,000 messages for 550,000 |
| **A debt is pardoned** for a new batch of threads, if the last that left has ended | The last crate's third phase spread at once in the three whole builds that we traced afterwards: 11 to 13 s for 21 |
| **One request a kernel** for a page that it has lost | ThinLTO: 126,000 requests and answers for 244,000, and 17.7, 15.7 s for 21.2, 19.3 |
| **A fork keeps eight runs of pages on their way.** It used to ask for the next 127 again at each wait | rustc forks its linker, and that took 4.7 s once its threads had spread. 288 MiB on six kernels: 1.1, 1.1 s for 6.2, 4.2 |
| **A thread that retreats brings back at most 4 MiB.** It used to bring all that its kernel had, which was the heaps of workers that had ended | At the end of some ThinLTO links nothing ran for 4 s, while the home took them in, kernel by kernel |
| **A fault brings a large block only once a quarter of it is here.** It used to bring 256 pages after any 32 faults, among them other threads' | `regex-syntax` moved 42,000 to 79,000 pages for 91,000 to 118,000, in 17.9, 16.9, 14.7, 18.9 s for 15.8, 20.9, 16.8, 19.0. ThinLTO moved a seventh fewer, in the same time; xz is level |
| **A thread may save up 2 s against a retreat,** not 0.1. Those whose heaps others read went home with them, to no avail, and left again, up to 61 times in a crate | `regex-automata` with what it needs: 30.8, 36.2, 34.3 s for 37.2, 41.4, 44.8, on a drifting machine |
| A quick path for `clock_gettime` | Go's compiler calls it 7 million times in a build, which was 2% of its kernel's time. Not timed by itself |

**Wrong guesses.** That a survey or two would do. A worker's first milliseconds clash with nobody, and its last seconds have runs of five surveys with no clash, yet a fault for every 20,000 instructions when it does leave: it frees in bursts.
So the older the threads, the more surveys must clear them. And that a lone scout could be surveyed: it has nobody to clash with, so a batch whose maker sleeps still gets its trial.

## What lost
| design | |
|---|---|
| Spread everything, and never gather | rustc's second phase ran 0.04 to 0.17 thousand million instructions a second, for 2 on one kernel. `go` had run 0.3 after a minute and 620,000 faults; gathered, its whole build of `runtime` takes 15 s |
| **Readers back off** from a page that they keep losing, as on Ethernet (a4fab3f), so that one thread gets through LLVM's first uses alone | ThinLTO 13.6, 12.8 s for 12.3, 11.3; `regex-syntax` 16.5, 17.6 for 14.3 to 15.6. Followers that fail to elide a lock write its page too, and one that may hold a lock cannot be made to wait |
| Loops that spin for 0.4 ms before they sleep; slices of 50 µs for 200; both. Each is an edit of a few lines, and was not committed | ThinLTO on 8 cores: 12.4, 18.1; 14.9, 18.0; 17.9, 20.6, against 14.0, 14.6. On 16: 18.2; 23.8; 20.8, against 17.0, 18.1 |
| Turns of 48 or 256 slices for threads that share a core, for 8 | rustc: a draw. Go's compiler ran 4 to 8% and 16 to 25% more instructions, so a process with a thread on a timer keeps the short turns |
| A smaller team | ThinLTO on 32 cores, with teams of 8, 12, 16, 24 and 32: 18.0; 10.3; 16.7, 13.0; 15.3; 16.3, 14.6 s, before the stall at its end was mended. So it gains nothing beyond a dozen kernels. Threads that share nothing do, and the team stays as it was |

## `go build` misses its bar
It needs 63 s on 32 cores, and took 92 on 16 at 789c351. Its chain is about 235 thousand million instructions, of which the package `ssa` is 101. qemu-user runs four workers and the collector side by side there, and we run them in turn.

Two designs missed: **threads on many kernels,** which is hundreds of times slower than one (above), and **all on one kernel, with surveys in place of trials.** This is a profile of the second, for the thread that runs `ssa`'s kernel:

| of 24 s | |
|---|--:|
| generated code, at 2.1 to 3.4 instructions a nanosecond | 18.9 |
| checkpoints, and waiting for them | 1.9 |
| showing pages again after those | 0.5 |
| surveys, which have since been made a third as frequent | 0.5 |
| calls, faults and the rest | 2.2 |

With no overhead at all the chain would still take 70 to 85 s. Only a faster translation can close that.

## What is left
**Readers of words that never change, on pages that others write.** In a ThinLTO link on 16 cores, threads computed for about 70 s and waited 390 for pages that they had had before. A third of that is the C library's settings beside its main arena, and
a third LLVM's flags beside a lock ([false-sharing.md](false-sharing.md)). The rest is new to us: whichever worker first uses a pass describes it in its own heap, and every worker reads that for every function. Whether those
pages are also hot is chance, so a link has 20,000 such faults or 70,000.

A lease on a *word*, which ends only when that word changes, would suit them, where leases on pages did not. The owner would compare the lent words before each message. But the reader cannot map the page, and so takes a fault of the host's for each load.
That is too slow for the C library's settings, and it is a new protocol. It was not built.

## Offers, vacancies and errands
Each was switched off in turn, for `unmap --scale 0.1` on 64 kernels, three times. These are thousands of unmaps a second, and the messages for one.

| | touched by 4 | touched by all | the mix |
|---|---|---|---|
| all on | 27.2, 24.9, 25.3 (8.0) | 1.06, 1.49, 1.35 (211) | 48.8, 54.7, 44.9 (2.9) |
| no offers | 14.2, 14.1, 12.6 (17.5) | 0.79, 0.76, 0.77 (351) | 37.1, 41.4, 33.6 (5.1) |
| no vacancies | 15.4, 14.6, 13.7 (14.5) | 0.69, 0.70, 0.75 (339) | 41.0, 41.3, 33.2 (4.5) |
| no errands | 15.0, 14.0, 12.9 (8.0) | 0.97, 1.02, 0.91 (200) | 41.6, 38.4, 35.9 (2.8) |

**All three pay there, so all stay.** In the toolchains we counted their uses, which are too few for a time to show. Of a million messages or so, cargo took up 0 to 14 offers, `go build` 1 to 17 and ThinLTO 19. None used a hole.
cargo ran 415 errands on 16 cores, and none on 8, where a team is too small for a rush.

# Rounds, barriers and pipelines

## The problem
Threads that work in rounds, or hand buffers on, gained little by being spread. We logged every fault, message and move, and read single rounds of the log.

Figures are seconds inside the program, for 8 threads on 8 cores, with 32 or 64 kernels and durability `power`. The host's other cores were overloaded, and one binary's runs
differed by up to a third. So trust the counts and the logs more than the seconds. The programs are in [experiments/habits](experiments/habits) and [experiments/rounds](experiments/rounds).

| what the log showed | |
|---|---|
| Four of the stencil's threads stayed on one kernel | A move needed 16 ticks of unbroken crowding for each byte, and every barrier broke it |
| Once they did leave, they were often gathered | To bring their 10 MB each took longer than their grace |
| 15 ms of a step of 40 went on libgomp's barriers | Spinners' reads were guessed to be writes, so the page went down a chain of them. And the first thread lost it after each store |
| A stage of the pipeline waited for each page by itself | A habit reached only 256,000 ticks ahead, and a history was shorter than two laps of a ring |

## What was kept
| change | by itself |
|---|---|
| **Crowding adds up over rounds** (`sched/balance.go`) | All seven leave, for four to six. No gain in time: two runs of three were then gathered |
| **Grace for what a thread must fetch** | About one run in six is still gathered, for about half |
| **A page with a counter is central for three kernels,** and a read of it is no guess at a write | Stencil 2.92, 2.56, 2.20 for 2.55, 2.55, 2.97 |
| **A lock's page stays pinned** through its holder's next 16 faults, in the pins' usual order | A queue of long items sends 3,350 messages for 4,930. Stencil 2.84, 2.85, 2.51; with the last row 2.05, 2.21 |
| **Slices of 25 µs, and 5 for a window's first,** while other kernels ask for pages (`Hints.Consulted`) | Nothing alone: 3.45, 2.95. With the last two rows 2.03, 1.94, and short items 1.38 for 1.83 |
| **The first thread stays at its home** while siblings compute there | Not timed alone. It had left in most runs, and its stores then took the central page away |
| **A habit follows a run of pages** however long that takes, and a history has 1,024 uses | Pipeline 3.50, 3.58 for 6.20, with 35,000 commits for 74,000. The host was slow for the 6.20 |

All are hints or placement: there is no new message, and `spec/pages` did not change.

## All together
Five runs in turn, or four of the old code.

| 8 threads, median seconds | qemu-user | before | after | times qemu-user's speed |
|---|--:|--:|--:|--:|
| stencil, `s 2000 60` | 1.22 | 2.72 | 2.17 | 0.56 |
| matrix product, `m 1000 0` | 2.01 | 0.73 | 0.93 | 2.2 |
| queue of long items, `q 1000 2000000` | 0.74 | 1.22 | 1.10 | 0.67 |
| queue of short items, `q 10000 100000` | 0.37 | 3.32 | 3.62 | 0.10 |
| sharded table, `h 16000000 20000` | 0.55 | 1.30 | 1.24 | 0.44 |
| pipeline, `p 200 300` | 0.77 | 4.28 | 3.36 | 0.23 |

**The matrix product lost a quarter,** in every pair of runs. We have not found which change did that. The short slices are the first suspect.

## What lost
| design | |
|---|---|
| Rushes of three, and no guess, for every page with a lock | The stencil gained as much, but a mutex's queue sent 27,000 messages for 11,000 |
| A consulted kernel stays on its instance's loop, with or without yielding between slices | Stencil 2.20, 2.18; 2.19, 1.88, 1.81. Within the noise, and it would compete with the keepers |
| `vm/intent.go` for private pages with locks | Pipeline 3.26, 3.44 for 3.49, 3.43, and the rest level |

**Wrong guesses.** That a page waited for the end of a slice of 200 µs, and that this was why a hand-over takes 0.4 ms. Most of it is CPU, spread over logs, sockets, `mmap` and the look for rot.
And that a hint could be set in any fault. `QuickStore` skipped it, so a replay without quick paths diverged, which `TestKillAtEveryStep` caught.

## Linkers and compilers
Their threads stay on one kernel, so these are ms of its thread, from profiles of one run each.

| | before | after |
|---|--:|--:|
| lld: compressing its output into chunks, now on four threads | 300 | 95 |
| lld: showing runs of pages, now staged for a mapped file. The host was a third slower for the second | 385 | 346 |
| Go's `runtime`: surveys, which now end at the fourth clash | 640 of 12,700 | not profiled |
| the same: looks for spins, which now resolve a page of code once | 144 | not profiled |

**None of that shows in the wall times,** which scatter by more. Generated code is half of lld's time, two thirds of mold's and over three quarters of the compilers' chains.

## What is left
- lld's six checkpoints take 0.4 s of its thread. Its output takes 47,000 faults, since only a fault tells a store from a hole.
- In rustc's ThinLTO phase a fault takes 2 ms, and 33,000 of 43,000 are for pages that the kernel had before. It is the false sharing of [surveys.md](surveys.md).
- A trial that falls in a program's setting up may fail, and the next is seconds away. With 32 threads on 8 cores that befell the stencil and the matrix product.
  The home's time in faults counts as lost, though it would have spent that anyway.
- The speedometer counts the cost of messages as computing, by up to 2.8 times. So a queue of short items stays spread. To mend that would also gather more threads wrongly.
- Edges still pass through their home, which sends about half of all messages. Futexes were 2% of the pipeline's messages and 1% of the stencil's, so their queues were not moved.

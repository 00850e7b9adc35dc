# What a forced move costs

## The problem
`day` forces 5,000 moves a second, of processes with 14 private pages. At about 700 µs each they added 1.8 µs to every change.

All runs here are `day` at a quarter of its size, on 64 kernels and 8 quiet virtual cores, for 12 s unless it says otherwise. Touching memory
for the first time is dear there. Other work made the rest of a change cheaper meanwhile, so compare only within a row.

We first counted every message by its type, for five seconds of the offer. A request and its answer are one row.

| | cause | messages | bytes each, before and after compression |
|---|---|--:|--:|
| create (`addName`) | files | 54,997 | 99, and 78 back |
| a lent name goes back | files | 24,749 | 59 |
| change of a far mapping | memory | 31,898 | 55, and 14 back |
| faults and hand-overs of pages | memory | 51,812 | 27 to 83 |
| descriptors at the table's home | descriptors | 29,266 | 46, and 36 back |
| **a whole process (`arrival`)** | placement | 7,081 | **13,572; 4,723** |
| a reference goes back | descriptors | 3,709 | 33 |
| searches and invitations | placement | 2,955 | 18 to 45 |
| all | | 210,242 | |

So a move was one message, as designed, and it had three quarters of all bytes. In one of 12,972 bytes, 10,900 were lines of pages, 982 the process's
attributes, 372 its descriptors, 318 its registers and 312 its mappings. The pointer at the pid's maker costs nothing: a move does not update it.

## What was done
| step | bytes encoded | bytes sent |
|---|--:|--:|
| lines of 64 bytes that differ from the program's file, compressed | 13,572 | 4,723 |
| words that differ, each against the file or the word before (`vm/diff.go`) | 5,313 | 3,848 |
| each message as a delta against the last to that kernel (`node/series.go`) | 5,400 | 862, or 681 at thrice the rate |

- **What fork shared is shared again** (`vm/merge.go`). Each move used to fill 14 fresh frames, and the next checkpoint had to write them.
  A frame that siblings share is never written, so its diff is kept too.
- **A third of the moves sent a second message**, which we had not guessed: 2,395 for 6,659. A mapping's reference was copied and then released, and if it was the kernel's last,
  its home was told. Now the reference itself goes along, as a descriptor's always did.
- **Young processes and their parents are passed over** while another can be found. A child that ends far from its parent gives up each inherited descriptor at that
  one's home. In `TestForcedMovesSpareShortLivedChildren` 513 moves took 1,297 messages without this.

To find the whole cost of a move, with its logs, checkpoints and garbage, we offered 300,000 changes a second with no forced moves and with 4,000.

| | µs a change, no moves | with moves | µs a move | memory with moves, GiB |
|---|---|---|---|---|
| before (eb2fd49) | 15.5, 15.4 | 28.3, 29.2; 96% of the offer made | 600, 570, in overload | 5.9, 5.9 |
| diffs of words, merged frames and flat plans in the codec | 15.1, 15.4 | 22.8, 23.0 | 510, 500 | 3.9, 3.9 |
| deltas; one pair, with a profiler running | 15.1 | 18.3 | 210 | 2.3 |
| all of it, on later code (1cfb678) | 10.8, 10.8, 10.2 | 16.4, 15.8, 15.2 | 370, 330, 330 | 2.2, 2.2, 2.2 |
| the same, for 45 s | 10.3 | 15.1 | 335 | 3.2 |

**The aim was 250 µs, and it is missed: a move costs about 335.** We trust the 210 least, since it is one pair. The first row flatters the old code, which made fewer changes.
By the profile, leaving takes 107 µs, decoding and arriving 131, and the collector 22, nearly all of it cache misses in many small objects. The other 110 are logs, wake-ups, and
the shared page that each process touches when its part of the day ends, which is now on another kernel.

At the day's own rate the gain is within the noise of two runs. Before the deltas it was 12.4 and 10.6 µs a change at 679f813, against 11.9 and 11.7 at fe0f0f1, and the worst
p99 was 295 and 206 ms against 111 and 72. `build` took 12.0 and 11.5 s against 12.1 and 12.1.

## Threads that move alone
`migrate` spent its time on bytes too: 64 KiB go into three logs at the pages' home, and three more at the destination. Those pages now go as the same diffs,
where that saves a quarter.

| `migrate`, 64 threads on the 8 cores | moves a second | CPU a move, ms | p99, ms |
|---|---|---|---|
| before | 1,103, 1,167 | 5.9, 5.7 | 143, 187 |
| diffs | 3,171, 3,311 | 2.2, 2.1 | 83, 67 |
| **16 threads**, which is the load on each core of the whole workload: a453335 | 3,015, 3,074, 3,208 | 2.1, 2.0, 2.0 | 9.0, 9.0, 8.7 |
| the same, 1cfb678 | 5,099, 5,444, 4,708 | 1.2, 1.1, 1.3 | 7.5, 7.6, 7.6 |

**That gain depends on the data.** `migrate` fills its pages with consecutive numbers, which shrink to about a quarter. Random bytes go whole, and gain nothing.
Sending pages from owner to owner would halve the bytes whatever they are, for one more hop. It was not built.

## What lost, and wrong guesses
- We took a byte to cost 1 ns, and so expected little from a shorter message. Going from 3,877 bytes to 681 took 170 µs or more off a move: each copy in a queue,
  a log or the heap is a first touch of memory, and the length of a log brings on checkpoints.
- A trial of 131,072 ticks for a new program, not 32,768, was to stop `day`'s children from being placed. There were 201 searches against 241, so that is not why they leave. It was not kept.
- Leaving cold pages behind was not built: the process would span kernels, and could never again move whole.

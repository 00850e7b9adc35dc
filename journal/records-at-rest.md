# A checkpoint writes only the records of files that have changed

## The problem

A checkpoint wrote the pages that had changed, and all of a kernel's other state as one graph. With a million files on one kernel that
stood it still for over four seconds, again and again, though no file had changed ([hot-directories.md](hot-directories.md)).

## Options

- **Mark each change where it is made.** Dozens of places assign to an inode, a name or a file's pages. One that is forgotten loses data, silently,
  and only after a take-over.
- **Freeze idle files into bytes, and thaw them when they are used.** It would save memory too, but listing and lookup would each need a second
  path. Not built.
- **Mark a record when it is fetched.** Kernel code starts each step from the top and finds its records by name, so the map is the one door.
  `Get` marks, and the few hot readers say `Look`. A mistake in the usual direction only writes too much. This is `kernel/shelf`.

The graph is the difficulty: a task that waits points into a record, and must point at the same one after a load. So each kind of record says
when it is *settled*, with no pointer leading in or out. A checkpoint packs settled records into blocks of 128, and leaves the rest in the graph.
A block is packed when the checkpoint is taken and not when a record is made, so files that live between two checkpoints cost nothing, and a
kernel with few files has no blocks at all. Maps nest, so one directory of a million names and 50,000 of twenty are both cheap.

In the kernel's simulations a block has two records, and every checkpoint encodes the blocks that it keeps and compares them with what it
wrote before (`shelf.Doubt`). So a change that missed the door stops the test.

## Figures

`experiments/hot-directories/hoarder.c` on a chip of four: one process makes the files, computes for 20 s, and reads them all. It tells the
longest time that it stood still, by its own clock. One run each, at a load average of 130 to 300 on 14 cores, where any guest stands still for 0.15 s.

| longest stall, s | making | computing | reading |
|---|---|---|---|
| 1,000,000 empty files in one directory, before | 3.02 | 4.45 | 3.67 |
| the same, at c5ccb37 | 0.15 | 0.11 | 0.16 |
| 400,000 files of 32 bytes in 20,000 directories, before | 0.15 | 5.84 | 0.15 |
| the same, at c5ccb37 | 0.15 | 2.80 | 0.15 |

The last stall is not mended by this. Each of those files has a page, and the survival layer put the first checkpoint off until all 400,000 were
waiting for it: 1.6 GB, as for any guest that fills so much memory at once. A checkpoint also still names every page that it keeps.

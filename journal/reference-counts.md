# References are counted by generation

## The problem

A pipe's reader sees the end when the last descriptor of its write end is closed, on whichever kernel that happens. So the home
of an open file must learn when the last reference has gone. It must not learn of every copy: make forks a compiler and the
compiler moves to another kernel at `exec`, with its standard streams and the jobserver pipe. The design allows no round trip for
that, and the balancer moves 5,000 threads a second besides.

Within one kernel a count is an integer, so `fork` and `dup` are free in every scheme. The question is what happens when a
reference crosses to another kernel.

## Options

- **Holder list.** The home lists the kernels that hold the file. A new holder must be listed before the old one may go.
- **Weighted.** A reference has a weight, a copy takes a part of it, and the home waits for the whole. A kernel whose weight has
  run out must ask for more, and wait. We tried giving away a half and 1/1024, of 2^48. The last holder on a kernel takes all.
- **Indirect.** Each kernel counts the copies that it has sent, and reports to the kernel that it had its own from.
- **Generational** (Goldberg, 1989). A copy of generation g is of generation g+1. Whoever gives up a reference reports its
  generation and how many copies it made. The home adds the reports up by generation, and is done when every sum is zero.

`journal/experiments/reference-counts` plays the same processes against each, on 256 kernels. These are counts, not times.
A *stall* is a move that has to wait for the home. *Exit* is the most round trips in a row that one exit waits for.

| round trips / stalls / exit | make starts 40,000 jobs | one process moves 100,000 times | 10,000 processes each start the next |
|---|---|---|---|
| holder list | 61,959 / 30,979 / 1 | 99,588 / 99,174 / 1 | 19,893 / 9,928 / 1 |
| weighted, a half | 31,796 / 816 / 1 | 1 / 0 / 1 | 10,152 / 187 / 1 |
| weighted, 1/1024 | 30,981 / 1 / 1 | 1 / 0 / 1 | 11,934 / 1,969 / 1 |
| indirect | 40,001 / 0 / 1 | 100,001 / 0 / 34 | 10,001 / 0 / 54 |
| generational | 30,980 / 0 / 1 | 1 / 0 / 1 | 9,965 / 0 / 1 |

The plan had been weights or indirect counts. No share of the weight suits both a wide family and a deep one, and a stall means
that exporting a table can wait, which every caller would have had to be ready for. Indirect counts never stall, but leave a
trail of kernels that hold nothing, and an exit that must have its effect before it returns then walks that trail.
Generations have neither fault, and the code is 140 lines (`internal/kernel/caps/count.go`).

## What we added

In the original, every reference reports by itself. Here all those on one kernel stand as one, so a reference that arrives where
there already is one must be merged. A report is a short vector of sums, and reports may be delayed and may come in any order, so
the kernel adds the newcomer's report to its own and sends both later. It keeps the older generation: otherwise a process that
goes back and forth would make the vector longer with each hop. In `TestMovingSendsNothingAndStaysSmall`, 100,000 moves among 15
kernels send nothing and no ticket exceeds 64 bytes.

## What holds no reference

A kernel where only a thread of the process runs has copies of table slots, and those are names alone. Had they been references,
an exit would have had to collect them from every such kernel before a pipe could end. A call holds no reference on the caller's
side either: the home keeps the file open for calls that wait there. A call whose request finds the file gone starts again, as if
the close or the `dup2` had come first ([n117](bugs/n117-dup2-makes-ebadf.md)).

A write of more than 256 KiB is several operations, and another thread could close the last descriptor between them. So in a process
with several threads it keeps the file open with one more, which only waits ([a5](bugs/a5-calls-that-pretend.md)).

## The cost that is left

An exit cannot know whether its reference was the last, so it waits for one round trip to each home of a file that it had open,
all side by side, unless another process on its kernel has the file too.

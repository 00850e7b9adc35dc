# A program that has just been built

A file that a job has written can change, so its code was translated page by page, by each kernel for itself, with no traces and no window. A second-stage
compiler, or a test program, is such a file.

## Options
- **Seal the file at `exec`**, so that it becomes part of the chip's disk. Then every host would need it before any log could name it. Not built.
- **Texts of a few hundred KiB**, each translated when a kernel has all of it. Most calls would cross between them, and traces could not. Not built.
- **A copy that only the core knows of.** Once time has been wasted on a mapping, the core hashes all its pages and treats them as an immutable text,
  until one is written or taken away (`riscv/copies.go`). The copy goes in the cache of translations, so the host has it once. Chosen: it is one more invisible cache.

The core must have every page for that, since to run a page that the kernel lacks would skip a fault. So a kernel fetches the rest of a program once
faults have brought an eighth of it (`vm/program.go`). A large program with a small hot part never gets that far, and is still translated by pages. So is code
that a guest generates in memory.

## Measured
A copy of `cc1` (56 MB) in `/tmp` compiles `lparser.i` twice on each of two other kernels. Seconds by the guest's clock, on two cores of a shared machine, three
runs each in turn. From the image it takes 0.85 to 1.1 s.

| | the first time on a kernel | again |
|---|---|---|
| by pages | 4.6 to 5.5 | 2.3 to 3.0 |
| as a copy | 1.9 to 3.1 | 0.87 to 1.5 |

The very first run on the host also waits for the translation, and took 6.2 s against 4.8. A kernel that runs the program holds all 56 MB of it.

## What went wrong
- The interpreter at first fetched from the copy, and so missed a store to its own next instruction. A test that already had that case found it.
- A sweep's pages are not pinned, so a writer could have kept a thread in sweeps for ever. That was found by reading. Each sweep now doubles the faults that the next needs.

## Freeing copies
At first a process kept 1,024 copies or 2 GiB of them and freed none, so a chip that lived long went back to pages for good. Counting references would have had to
cover a core that still names a file whose copy it has just ended, and a translation being made in the background. Go's collector knows both, so each copy has a
*keeper* that every `Text` of it points to, and the mappings of the copy and its translations go when that is unreachable (`jit/keep.go`). The engine itself holds the
latest half of the limit, for the next process. The limit now bounds only what has not been freed.

# Letting the host's page tables stand in for the TLB

(These windows show memory. They have nothing to do with the windows of a kernel's log.)

The design assumed a software TLB, since pages come and go millions of times a second and Go owns the signal handlers. The first estimate agreed: mapping
a compiler's pages one by one in the host would cost 60 ms of a job that takes 150 ms natively. The estimate was wrong about the job, which takes
over a second when translated, most of whose code was looks at the TLB. [translator.md](translator.md) has the method.

## The bound first
A hack with flat guest memory, and so no cost of mapping, gave these medians of 24 runs at a load average of 10:

| native | TLB | flat, with a test of each base | the same without traces | flat, with no tests |
|---|---|---|---|---|
| 0.39 s | 1.23 | 0.83 | 0.95 | 0.78 |

A small C program gave the price: 5.2 µs to take a fault and map one page of a memory file, and 1.9 µs to unmap it; 0.56 and 0.34 µs a page in runs
of 16. For some 7,000 pages that is 50 ms against a gain of 400. So it was built.

## What was built
A view that has run 8 million instructions with few changes, or that runs a text of 16 MiB, gets 64 GiB of the host's address space, or as much more as it has used. Frames live in a memory
file of the kernel's own, so they can be mapped there again, and immutable files are mapped again from the store. A fault goes to a handler of thirty
instructions in front of Go's, which turns it into an ordinary exit. The window is filled from the same `Resolve` as the TLB, and emptied by the same `Flush`, so it is as invisible.

It is the wrong cache for a process that maps and unmaps all the time. So a window earns credit for each instruction
and pays for each change, and when it is in debt the view goes back to the TLB, for four times longer after each failure. Both kinds of code stay for that reason.

With all costs in, the TLB takes 1.39 times as long as a window (1.30 to 1.51, 16 paired runs), and a window 2.0 times as long as native.
In a whole build on 256 kernels, the calls that fill and empty windows were 4 to 5% of the host's CPU, and generated code 55 to 64%.

## What went wrong
- Changes were first charged by the clock. On a crowded host a compiler then took 8 s once, where the others took 1.3: most likely it was charged for being
  preempted, lost its window, and translated `cc1` again for the TLB. A change now costs a multiple of the shortest seen, which still tells a slow host from a fast one.
- The calls were ordinary system calls, which kept Go's monitor thread polling. They are raw now.

## Frames in runs
One host call can map only frames that adjoin. So the pool hands out the lowest free frame, not the latest, and a fault at the end of eight written pages brings up to
15 more. A more eager rule, as many again as the run behind, from 2 to 32, cut the calls in half a build from 255,000 to 199,000 but mapped 1,013,000 pages for 857,000.
That is about a draw, with more to checkpoint, so it was dropped.

## Frames by address
One thread of xz was slower than under qemu-user. It touches 94 MB at random, so neighbouring pages had scattered frames, each needed a call after every checkpoint,
and it ran on the TLB. Now a view with more than 128 frames gets a block of the pool for each 2 MiB of its addresses (`blocks.go`). xz keeps its window,
and takes 0.86 of the CPU (0.83 to 0.87, 4 paired runs).

With frames sure to adjoin, the eager rule above pays after all. A fault brings four pages for each written one behind it, up to 32. A small compile takes 878 faults of the
host's for 1,382, and 0.97 of the time (0.96 to 0.99, 8 paired runs).

**Huge pages lost** here, and came back [another way](translator-fourth-look.md#huge-pages-from-the-start). A full block can be collapsed into one, even where the host gives memory files none by itself. But on this virtual machine that took 1 to 6 ms.

| time against no huge pages, 4 paired runs each | xz | a C++ compile |
|---|---|---|
| once a view has run 2 billion instructions (91f25be) | 0.91, 0.94 | 1.04 |
| for a block that is written all over a second time (47379dd) | 0.95 | 1.07 |

## Wide windows
Go's heap, and a thread on another kernel, lie far above 64 GiB, and so went through the TLB. A window is now the least power of two that holds all that its view has used.
A process reserves at most 80 TiB for them, which is two for threads on the last of 256 kernels; a view that gets none uses the TLB. Go's compiler, in its third run on two
cores, took 8.4 s for 12.3 on one kernel, and 9.2 for 18.6 on eight (one run each, with all else that changed that day). Its first run on one kernel took 17.2 s for 14.9.

## More compilers than spaces
The whole `build` on one kernel had been stopped twice, half done after 390 s, and we did not know why. One profile showed it: 46% was in the host's kernel, mapping and unmapping, and a fifth
in generated code. A core keeps caches for 48 views, and took the idlest one's. Eighty compilers run in turn, so the idlest is always the next. Each turn lost a window, and got a new one at
once because its text was huge. The credit that should end a window which does not pay was kept in the space, and so was lost with it.

| side by side, one run each, two cores each of a shared host | thousand million instructions after 127 s, of 404 |
|---|---|
| as it was | 68; not done at 400 s |
| a view that lost a window that way must earn the next | 147; done in 301 s |
| and spaces without a window are taken first (3c9c115) | 206; done in 241 s |

The first alone ends with nobody in a window. With both, most keep theirs, and the rest share a space and use the TLB. More spaces would only move the cliff: the host has room for 64 windows.
A chip with a kernel for each compiler never met this, but a small one under a bare `make -j` does.

## What it costs elsewhere
Frames in a memory file get no huge pages unasked on a usual host, and are dearer to touch first: 3.0 µs a page against 1.2. Tools count a page in a window twice in a
process's resident size. A debugger must pass SIGSEGV on.

## A window that is still being filled
lld lost its window twice in a link, on one kernel too, and then needed a second translation of LLVM for the TLB. Its credit was capped at 100 ms, and to fill 700 MB costs more than that in one go.
But that is paid once, and to give the window up wastes it. So a window may now be in debt by what the pages that it still shows have cost. Churn hides pages again, which writes that off.

Counting the calls showed two more causes. The output file was filled through a mapping, one fault for each page, so files now get frames ahead as heaps do. And the count of the host's mappings was
only a bound, which never fell when the host joined two. At the limit the window was emptied; now it first asks `/proc/self/maps`.

| one link, on one kernel | lld: before | after | mold: before | after |
|---|--:|--:|--:|--:|
| calls that show frames | 97,300 | 50,200 | 40,500 | 9,000 |
| those of a single page | 77,900 | 30,400 | 36,200 | 2,600 |
| windows lost | 2 | 0 | 0 | 0 |

"Before" already has the debt, which alone did not keep lld's window. What is left of single pages is heaps that grow by one `mprotect` for each.

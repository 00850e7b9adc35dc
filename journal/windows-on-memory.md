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
A view that has run 8 million instructions with few changes, or that runs a text of 16 MiB, gets 64 GiB of the host's address space. Frames live in a memory
file of the kernel's own, so they can be mapped there again, and immutable files are mapped again from the store. A fault goes to a handler of thirty
instructions in front of Go's, which turns it into an ordinary exit. The window is filled from the same `Resolve` as the TLB, and emptied by the same `Flush`, so it is as invisible.

It is the wrong cache for a process that maps and unmaps all the time, or whose threads use other kernels' arenas. So a window earns credit for each instruction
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

## What it costs elsewhere
Frames in a memory file get no huge pages on a usual host, and are dearer to touch first: 3.0 µs a page against 1.2. Tools count a page in a window twice in a
process's resident size. A debugger must pass SIGSEGV on.

# h3: the loader ignored alignment and overlapped the stack, and a frame could go below the alternate stack

**How it showed.** Data with `aligned(65536)` in a position-independent program was not aligned. A program with 40 GiB of .bss had its stack inside that. Nested handlers that used up the alternate stack overwrote the data below it.

**Found by** the search for bugs at a93e484.

**Cause.** `p_align` was never read, segments were not compared with the stack's addresses, and a frame was not compared with the alternate stack's.

**Fix.** The program and its interpreter are moved by a multiple of their greatest `p_align`. A segment that reaches the gigabyte kept for the stack, or the page that handlers return to, is refused with ENOMEM. A frame that does not fit on the alternate stack, with its vector registers, ends the process with SIGSEGV.

**Test.** `TestASegmentIsAlignedAsItAsks` and `TestAProgramThatReachesTheStackIsRefused`, in internal/kernel/proc, and the case `no_frame_goes_below_the_alternate_stack` of `TestCornersOfTheInstructionSet`.

**Cost.** None.

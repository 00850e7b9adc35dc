# za4: under `rvwmo` a right program with restartable sequences lost updates

**Showed** Four threads that each added to their CPU's counter 2,000 times got sums such as 6,037, with every seed.

**Found by** a model that tested what the code assumes of the outside, at c3ad71be.

**Cause** To the model each thread was a hart, though all were told that they ran on CPU 0. On a real machine such threads share a hart, and need no fence. The same held for threads that were pinned to one CPU.

**Fix** The store that enters a sequence is a fence on every hart, and so is a switch to a thread that is pinned to one CPU with another.

| lost | why |
|---|---|
| to look at the sequence's pointer at each switch | A library that clears it after its commit would be missed |
| to give each thread a CPU of its own | No two would then meet in a sequence, and a missing abort handler would never show |
| a fence at every switch | That is sequential consistency |

A mask of all CPUs is kept as no mask, so at first a chip of one core gave a seed another run than a larger one. `TestASeedGivesOneRunWhateverTheChipDoes` showed that.

**Test** `TestThreadsOfOneCPUNeedNoFence`.

**Cost** A program that uses either shows fewer weak outcomes among its other threads.

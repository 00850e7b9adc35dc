# n2: a process group could outlive its members

**How it showed.** `TestSIGKILLEndsABrawl` was left with a group in 6 seeds of 250. Such a group could still be joined, and its number was never used again.

**Found by** `TestSIGKILLEndsABrawl`.

**Cause.** A parent that ends or leaves lists its children among its group's roots. One that had just left the group was listed too, and never taken off.

**Fix.** A process that hears of such a listing takes itself off if it is in another group, unless it is just joining that one. So does a zombie that is adopted.

**Test.** `TestSIGKILLEndsABrawl`, in internal/kernel. Only some seeds show it.

**Cost.** None.

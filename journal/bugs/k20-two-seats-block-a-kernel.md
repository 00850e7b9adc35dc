# k20: two processes that are down together block a kernel

**How it shows.** On more than seven kernels, with two of a kernel's three seats down, it waits, and so does whatever needs it. `status` and waiting clients say for whom. It goes on when they are back, and nothing is lost. **Found by** a review of the documents' limits.

**It is no bug.** The brief has a call survive the crash of any one instance, and lets a kernel that is cut off from a majority delay its calls. One seat of three cannot go on: it cannot tell two that are dead from two that are cut off from it and are
confirming writes, and what it confirmed would be on one disk. The same holds for two hosts that are lost together, so neither is removed while the other is silent (`TestASecondLostHostIsWaitedFor`).

Five seats would move the bound to three processes, and need five hosts. The cases in which fewer than two seats are down and a kernel waits are a7's.

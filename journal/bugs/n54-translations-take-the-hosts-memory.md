# n54: translations that the cache could not take ran the host out of memory

**How it showed.** With `--host-memory 256m` and a store on a small disk, a job ran 150 programs of 1.6 MB, one at a time. Its instance then had 3.9 GB of its own.

**Found by** a tester of the core.

**Cause.** What the cache refused was kept in private memory, with no bound that knew of the host. The fix of n17 made that common.

**Fix.** The instances of a host keep at most an eighth of its `--host-memory` so, in equal parts. That counts translations, copies of programs, and images that are copied for want of a lease. A text that finds no room is translated page by page, in its core's arena of at most 128 MiB. [p2](p2-stand-in-exceeds-host-memory.md#heirs-and-stand-ins-that-grow) has bounded those since.

**Test.** `TestWhatNoCacheTakesIsBounded`, in internal/riscv/jit.

**Cost.** Beyond the bound, programs run more slowly, which was not timed. `cc1` needs 146 MB, so on a large chip whose store is full or gives no leases, compilers do. Nothing changes where the cache has room.

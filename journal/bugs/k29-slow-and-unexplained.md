# k29, k30, k31: what was slow, and what was never explained

All three were **found by** the authors, on real hosts, and written down as limits.

**Found by** a reading of what the documents and the journal admitted at a93e484.

**k29 is no bug.** A process that writes a few bytes at a time to a pipe on another host pays a round trip for each, since each write must be saved before it returns. That is slow, and every write ends and is right ([large-heaps.md](../large-heaps.md)).

**k30 is no bug.** A take-over beside a large heap, a replay from far back and a program that `--least-moves` keeps moving are delays, which the brief allows. Nothing was lost, and each is among the misses in [performance.md](../../docs/performance.md).
The one stall of that row that had a cause of its own was [h4](h4-slow-instructions-deafen-kernel.md). None was timed again, for want of real hosts.

**k31 is not settled, and has nothing to go on.** Its stalls of 6 to 12 s, and its three lost runs, left no record and did not come again. Most came before the fixes for slow hosts and trunks. No reproducer can be written of them.

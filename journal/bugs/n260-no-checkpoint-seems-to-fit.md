# n260: after stores beside a heap, a kernel crawls though all would compress

**How it showed.** On a disk of 200 MB a guest with a heap of 25 MiB stored a repeated byte over a mapped file of 60 MiB, and ended. In about two runs of three its kernel then did not take 60 MiB of input in 100 s.
Nothing was seen to be lost, and `up` worked. It is older than the fix of [n89](n89-unsaveable-kernel-crawls.md), and was also there while the guest got `SIGBUS` ([n256](n256-harmless-store-gets-sigbus.md)).

**Found by** an attack on the fix of n256.

**Cause.** No checkpoint is admitted, as a build that printed each refusal showed. The chain still holds the dead heap (27 MB at each of three seats), and 55 MB of rewritten pages count as if none compressed.
So a new chain is put at 63 MB, which is 108 MB more for the three, and 89 MB are free. No process is left whose death would help. A fix would have to measure a checkpoint before it is admitted.

**Tried.** Pages on trial were counted by their compressed size in the estimate of the next checkpoint, and then all pages were put on trial once writes were held. The kernel crawled all the same, so neither was kept.

**Fix.** Every rewritten page is measured, from when writes are first slowed and not only once they are held: see [n161](n161-heap-is-taken-for-swollen-files.md). The reproducer then passed three runs of three.

**Test.** `TestAStoreThatSwellsNothingIsNotRefused/heap`. It allows the reproducer's 15 s, or three times what a new chip needs at the same time. The reproducer stays as `test/audit/stream-after-stores`.

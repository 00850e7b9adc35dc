# n256: a store that swelled nothing got SIGBUS on a small disk

**How it showed.** On a disk of 200 MB, beside a heap of 25 MiB, a guest stored one repeated byte over another in a mapped file of 60 MiB, and died of `SIGBUS`.
On one of 100 MB so did a process that only counted in one mapped page, after another had been refused for swelling its own file. Both ran before the fix of [n89](n89-unsaveable-kernel-crawls.md).

**Found by** an attack on that fix.

**Cause.** Stores were refused wherever writes were, which is on suspicion ([n161](n161-heap-is-taken-for-swollen-files.md)). The 64 pages that were forgiven went to whoever came first, and a page used one again after each `msync`.

**Fix.** Where writes are held, up to 32 pages at a time may be stored to, and each is compressed before and after. A store waits or is refused only once its file has been seen to swell by 256 KiB, or all of the kernel's by 1 MiB (`vm/disk.go`).

**Test.** `TestAStoreThatSwellsNothingIsNotRefused`, in test. Without the fix its case `noise` fails, and `heap` does in some runs.

**Cost.** While writes are held, a guest that stores to more than 32 pages by turns faults on each. Files can swell by about 1 MiB more for each kernel. A checkpoint has the pages that are on trial.

An independent attack took a kernel over amid such stores, and found them intact. It found that stores which swell a file by more than 256 KiB get `SIGBUS` even where the disk could have taken them, which is what is left of [n161](n161-heap-is-taken-for-swollen-files.md).

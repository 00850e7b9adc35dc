# c2: removed files stayed on the disk for ever, and then the logs found no room

**How it showed.** A file of 14 MB was written and removed on each of 16 kernels, which left 385 MB of chains on a disk of 500 MB. Pipes then filled the rest with journals, and the chip stopped. This was the open finding of docs/promises.md.

**Found by** the search for bugs at a93e484.

**Cause.** A kernel dropped its garbage only if more than 16 MB had gone, or if its own claim made the disk short. The idle kernels that held it had no claim, and never looked again. The room for logs was a share of what was left.

**Fix.** A leader with garbage goes on reading the host's claims, and begins a new chain as soon as anybody there lacks room. A seat that is refused says so in its claim. Logs have a fixed amount set aside: eight times `MaxLog`
for each kernel, and `MaxLog` is made smaller if that would be more than a quarter of the disk. Where the disk is tight, logs are cut sooner, journals keep half as much garbage, and under pressure no backup is spared a checkpoint.
The rest is in [c1](c1-heaps-fill-the-disk.md).

**Test.** `TestGarbageIsGivenBackWhenAnotherKernelNeedsTheRoom` in internal/sim, and the scene `small-disk` of test/audit.

**Cost.** With less than 128 MiB of disk for each kernel there are more checkpoints, and files may take about a ninth of it and not a seventh. An idle kernel with much garbage wakes every 2 s.

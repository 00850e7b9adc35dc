# A removed file keeps a time that was set

**Open.** The audit's scene `mirrors` broke P29 at d041412f. In a live folder, `fstat` of a removed open file gave the mtime that the job had set earlier, where Linux's tmpfs had a later one. No file's bytes differed.
It needs no fault, and 54df3ffc does it too. Which call should have moved the time is not known.

To repeat it, build `test/audit/mirror.c` for both machines. Run `mirror 11415608 300` in a folder on tmpfs that has `a/b`, and files `c`, `d` and `a/c.o` of 300 bytes: on the host with `STAY=1`, and by `rookery run --kernels 6 --dir`. Step 130 differs.

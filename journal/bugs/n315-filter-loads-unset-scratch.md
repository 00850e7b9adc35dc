# n315: a seccomp filter could load scratch memory that it had not stored

**How it showed.** Such a filter was installed. Linux gives `EINVAL`.

**Found by** a model that read the kernel at 0b1bbdee.

**Cause.** The library's check of a program does not follow its scratch memory.

**Fix.** `storesBeforeLoading`, one pass, since all jumps lead forward.

**Test.** `filter_may_load_only_what_it_has_stored` in guest/tests/refusals.c, which failed at 0b1bbdee.

**Cost.** None.

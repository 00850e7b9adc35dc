# be4: `brk` and `mremap` grew locked memory past its limit, and gave it no pages

**How it showed.** What `mremap` added to a locked mapping, or `brk` under `MCL_FUTURE`, was called resident but got memory only when it was touched (K36). Neither call heeded `RLIMIT_MEMLOCK`.

**Found by** its author, who had written the first part down as a limit. A model that mended that found the second.

**Cause.** Only `mmap` and the calls that lock had those two steps.

**Fix.** Both calls have them. Past the limit `mremap` gives `EAGAIN`, and the break stays where it is.

**Test.** `locked_memory_grows_resident_and_within_its_limit` in guest/tests/advice.c.

**Cost.** An `mremap` that grows looks its mapping up first, which is a round trip if that is homed elsewhere and has not been used here.

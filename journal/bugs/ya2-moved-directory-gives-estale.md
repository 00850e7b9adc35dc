# ya2: calls in a directory that the host kept renaming gave `ESTALE`

**Showed** The host renamed a directory to and fro every 10 ms. `openat` and `getdents` inside it failed.

**Found by** a model that tested live folders at c3ad71be.

**Cause** The gateway asked by path eight times, and then gave up. And the server could take a file that moved between its `readlink` and its look for one that had left the folder.

**Fix** A try counts only if no directory on the path has changed since the last, so only the host's own `ESTALE` ends a call. The server reads the link again.

**Tests** `TestNoCallLosesARaceWithTheHost`.

**Cost** None.

**A wrong turn** The first fix allowed 256 tries in vain. Where folders overlap, the chip's names can stay out of date until a listing gives up, and in 2 of 2,000 seeds of `TestTheChipEndsAsTheHostAfterARace` calls then took over 100,000 steps. They did end. It is 8 again. Why the names stay out of date was not traced.

**What is left** Calls still go by path, so they crawl while the host renames a directory above them faster than a round trip.

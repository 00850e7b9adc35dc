# bl5: a `stat` of `/tmp` can still take nine seconds

**Found by** a model that tested the latest fixes at e8b4d6ed. It is what the fix of [ap10](ap10-stat-of-tmp-is-late.md) left, and it is open.

**Showed** ap10's reproducer failed in five runs of five: the second or the third `stat` took 8.7 or 9.3 s. With a rest of 20 s between the faults, all took 6.6 s.

**Cause** By reading; it was not traced. A late answer is passed over only if a later question has been answered. But `witnesses.ask` gives its retry to the paused keeper the same `echo` as the question to the living one, so that answer still stretches the timeouts. `majority.onPong` and `group.onNote` also count trips that waited out a pause.

**Why it is open** No further fix was tried. The first to try is `>` for `>=` in the comparison with `lastAnswered`.

**Test** `test/open/ap10-stat-of-tmp-is-late`.

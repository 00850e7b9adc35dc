# ap10: a `stat` of `/tmp` could take nine seconds while a kernel was blocked

**How it showed.** The manual says seven. From the second such fault of a chip on, a `stat` that began at once took 8.7 to 9.3 s. Its answer was right.

**Found by** a model that tested the promises at 6d5399bb.

**Cause.** When a paused keeper went on, it answered the roll calls that had waited for it. Each asker took that for a round trip of 1.5 s, and stretched its timeouts. At the next pause it waited 3 s before it asked the other keeper, and its kernel stood still for want of a lease. The folder's home counts such a standstill as only half a second of its patience.

**Fix.** An answer does not count as a round trip if a later question has been answered already. The `stat` then took 6.6 to 6.8 s.

**That was only half of it.** In later runs one `stat` of three still took 8.7 or 9.3 s: see [bl5](bl5-stat-of-tmp-still-takes-nine-seconds.md).

**Wrong guesses.** That late answers restart the count, that the gap between pings is added, and that the home would have to count its own pause, which would trade a late answer for a wrong one.

**Test.** `TestAKeepersSecondPauseStopsNoKernel`, in the simulator.

**Cost.** None is known.

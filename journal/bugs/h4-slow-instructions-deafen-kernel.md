# h4: costly instructions after quick ones made a kernel deaf for minutes

**How it showed.** After a scalar loop, a loop of `vfrsqrt7.v` held an alarm of one second up for minutes at vlen 1024. After a kill at vlen 128, the heir would have replayed for about twenty.

**Found by** the search for bugs at a93e484.

**Cause.** Every instruction was one tick, though one may cost 100,000 times another. Slices and windows are counted in ticks at the rate that was last measured, and an heir must run the last window in full.

**Fix.** Both engines count the worst that each vector instruction may cost, as they complete it. A thread is gauged at intervals of its own instructions, and until the next gauging each of them moves the kernel's position on by the mean of the last interval. If the interval turns out dearer, the position jumps by the rest, at its end or at a trap. Scalar arithmetic in a rounding mode that the host lacks is estimated, by reading the loop that the thread is at. Nothing else sees any of it: not the clock, the scheduler, `instret` or a report. A window has at most 2^31 ticks, so an heir runs blind for some seconds.

The first fix read the loop for vector instructions too. That missed any which came after 96 cheap ones, or in a function that the loop called.

**Tests.** `TestCostlyInstructionsMoveThePositionFurther`, in internal/kernel, and `TestNoRateMakesAWindowEndless`, in internal/replica. The translator's comparisons with the interpreter include the count.

**Cost.** A thread with vectors leaves generated code every 512K instructions at vlen 128, and every 64K at 1024. The count is one more host instruction for each vector instruction, about 3% in `BenchmarkVectorLoop`. Translated vector loops pay for a cost that they do not have, so their windows are shorter than 100 ms, which slows them where a commit takes more than some milliseconds. Threads and checkpoints have new fields.

**What is only bounded.** Scalar instructions are not counted, so some that are slow escape the estimate. They are a hundred times cheaper than the worst on vectors: the leader stays responsive, and an heir's one blind window takes a minute or two at worst.

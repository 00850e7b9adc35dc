# h4: costly instructions after quick ones made a kernel deaf for minutes

**How it showed.** After a scalar loop, a loop of `vfrsqrt7.v` held an alarm of one second up for minutes at vlen 1024. After a kill at vlen 128, the heir would have replayed for about twenty.

**Cause.** Every instruction was one tick, though one may cost 100,000 times another. Slices and windows are counted in ticks at the rate that was last measured, and an heir must run the last window in full.

**Fix.** A thread is gauged at intervals of its own instructions: the kernel reads the loop that it is at, and takes the mean of the worst that each instruction may cost, by its kind, the vector type and the rounding mode. Until the next gauging each instruction moves the kernel's position on by that. It is the same for either engine, and nothing else sees it: not the clock, the scheduler, `instret` or a report. A window has at most 2^31 ticks, so an heir runs blind for some seconds.

**Test.** `TestCostlyInstructionsMoveThePositionFurther`, in internal/kernel, and `TestNoRateMakesAWindowEndless`, in internal/replica.

**Cost.** A thread with vectors leaves generated code every 512K instructions at vlen 128, and every 64K at 1024. Translated vector loops pay for a cost that they do not have, so their windows are shorter than 100 ms, which slows them where a commit takes more than some milliseconds. Threads and checkpoints have new fields.

Still open: a gauge is an estimate. A loop whose costly instructions all come after 96 cheap ones, with no stopping place between, pays nothing, and can still make a kernel deaf. Scalar arithmetic that is slow only for its operands pays nothing either, though a window of that ends within a minute. To be exact, both engines would have to count each instruction's cost.

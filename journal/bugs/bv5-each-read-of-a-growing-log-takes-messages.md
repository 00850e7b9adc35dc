# bv5: each read of a growing log takes a round trip (open)

**How it showed.** The case "by tiny reads" of `TestAJobReachesTheEndOfAGrowingLog` took from 25 s to over five minutes on crowded cores, and so failed now and then. The bytes that it gives are right. 4,500 reads on three kernels take 3,000 to 6,000 messages, where 0.2.0 takes 58.

**Found by** a model that ran the tests at 1ab65d8f.

**Cause.** Since the fix of [ai7](ai7-open-files-show-appends-out-of-order.md), nothing of a restless file is granted, so each read asks its home, and that asks the gateway. That fix stays, since its bug gave wrong answers.

**Fix.** None. A wrong guess was that reports take the bytes away too soon. With no unasked report for as long as the last fetch had taken, four runs took from 4 s to over 90, so that was not kept. A grant that serves reads and not `fstat` has not been tried.

**Test.** `test/open/bv5-each-read-of-a-growing-log-takes-messages` counts the messages. The case itself is there for [au1](au1-reading-a-growing-log-crawls.md), where each read fetched the whole file. It now runs on one kernel, with the same reads and the same limit, and took 2 to 22 s in nine runs.

**Cost.** None.

With au1's fix taken out, the case on one kernel fails. A model that read the change still called it weaker, since no tiny read crossed kernels. The case "by both sizes" now makes the last 720 on three.

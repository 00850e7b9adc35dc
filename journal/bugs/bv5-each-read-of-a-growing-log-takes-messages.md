# bv5: each read of a growing log took a round trip

**How it showed.** The case "by tiny reads" of `TestAJobReachesTheEndOfAGrowingLog` took from 25 s to over five minutes on crowded cores, and so failed now and then. The bytes that it gives are right. 4,500 reads on three kernels take 3,000 to 6,000 messages, where 0.2.0 takes 58.

**Found by** a model that ran the tests at 1ab65d8f.

**Cause.** Since the fix of [ai7](ai7-open-files-show-appends-out-of-order.md), nothing of a restless file is granted, so each read asks its home, and that asks the gateway. That fix stays, since its bug gave wrong answers.

**Fix.** Such a file is granted with a mark, and only reads use that grant. They had asked only whether it had calmed, which the next `fstat` finds out as well. The 4,500 reads take 44 to 48 messages.

A wrong guess was that reports take the bytes away too soon. With no unasked report for as long as the last fetch had taken, four runs took from 4 s to over 90, so that was not kept.

**Test.** `TestSmallReadsOfAGrowingLogTakeFewMessages`. The case "by tiny reads", which is there for [au1](au1-reading-a-growing-log-crawls.md), ran on one kernel for a while, and is back on three.

**Cost.** None.

# bw5: `up` evicted a running job's second copies

**How it showed.** The second copies filled their quarter of an 80 MB disk. After three `up`s a running job had 3 of its 10.

**Found by** a model that tested the fix of bi3.

**Cause.** That fix had each instance copy all that it had ever read with `Spare.KeepUsed`, for which the oldest copies make way.

**Fix.** All that `up` copies goes through `Spare.Refill`, which takes only room that is free.

**Left.** By reading, an instance's own renewal every ten minutes, or its replay, can still evict a job's copies from a full quarter. To forbid that too would let the copies of ended jobs keep out those of the image for ever. To rank copies by who needs them was not tried.

**Test.** `TestUpEvictsNoSecondCopy`.

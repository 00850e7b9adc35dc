# n143: the modelled time of equal threads on equal cores was called unsound

**How it showed.** Two threads did the same work on the default chip, which has two big cores. The report gave the right 0.667 s, and called it unsound, since it might be 1.0 s. So it did for four threads on 16 kernels.
`rookery bench modelled-cargo` failed for the same reason.

**Found by** a tester of the fix of [k27](k27-unseen-wait-is-called-sound.md), which had caused it.

**Cause.** The model keeps the fastest cores for the threads that have computed most. Threads that keep each other's pace overtake each other in every lap, so one of them kept going to a little core while a big one stood idle.

**Fix.** A thread keeps no core free for those of its own convoy (`player.coreFor`).

**Test.** `TestEqualThreadsOnEqualCoresAreSound`, in internal/insight. The events of one run of `modelled-cargo`, whose time is 32.9 s, gave 38.2 s in that playing before, and 35.2 s after.
That is sound, but not by much: the limit is 35.9 s. The workload's second run, on a quarter of the host, was not made.

**Cost.** None. Only the playing that tests soundness changes.

# ab1: a loop of short programs starved every other job of its kernel

**How it showed.** Beside `while :; do grep -q x f; done`, `echo hi` did not run in 40 s, and `--timeout` could not end it.

**Found by** a model that tested clients and connectors at 0b1bbdee.

**Cause.** A thread that wakes with some of its slice left goes first. A parent gets a new slice after `vfork`, and so does each new program, so the two were urgent for ever. No slice ended, so the balancer never ran either.

**Fix.** The urgent may pass the others over for two slices. Then they all go to the back, but for those that hold pages which another kernel wants.

**Test.** `TestALoopOfShortProgramsStarvesNobody`, which hung at 0b1bbdee.

**Cost.** On a core where woken threads run without a pause beside a computation, one of them now waits for a slice.

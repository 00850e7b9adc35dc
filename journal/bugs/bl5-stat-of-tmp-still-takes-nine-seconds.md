# bl5: a `stat` of `/tmp` can still take nine seconds

**Found by** a model that tested the latest fixes at e8b4d6ed. It is what the fix of [ap10](ap10-stat-of-tmp-is-late.md) left.

**Showed** ap10's reproducer failed in five runs of five: the second or the third `stat` took 8.7 or 9.3 s. With a rest of 20 s between the faults, all took 6.6 s.

**Cause** By reading; it was not traced. A late answer is passed over only if a later question has been answered. But `witnesses.ask` gives its retry to the paused keeper the same `echo` as the question to the living one, so that answer still stretches the timeouts. `majority.onPong` and `group.onNote` also count trips that waited out a pause.

In the simulator, with a keeper and a kernel paused together several times in a row, a bystander stood still twice in each later pause: from 1.25 s to about 3 s, and again from 4 s.

**Fix** Whatever has raised the lag, the lease does not grow with it. So neither do the two waits that renew the lease. An instance whose witness has not answered within the plain patience asks the next one too, without giving the first up.
A witness widens its roll call within that time. Only the host's own lateness lengthens either.

**Not chosen** To keep each kind of late answer out of the lag. There are at least three, and the first fix had missed two. To give the witness up sooner: on a slow network each would be left before it could answer.

**Test** `TestPausesInARowStopNoOtherKernel`, in the simulator.

**Cost** Where a round trip takes longer than that patience, 150 ms on up to 128 kernels, both keepers are asked and call every instance.

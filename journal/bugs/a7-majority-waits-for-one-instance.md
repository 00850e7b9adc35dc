# a7: a majority that was up waited for ever for one instance

**How it showed.** On five kernels, instance 4 stayed down, and 0 and 1 were restarted with good disks. Three kernels had no leader until 4 was back. **Found by** a review of the documents' limits.

**Cause.** A restarted seat never votes on the strength of its disk, so the groups needed a recovery. That waited for every seat, and only the kernel's own could coordinate it.

**Fix.** A recovery leaves out seats that have not answered for 10 s, and counts each as a bad disk (internal/replica/absent.go). It goes on only if the bad disks would be no majority even with one more that is old and passes for good,
or on several hosts with all those of any one host. So four or five seats can do without one, and six or seven without two. The first seat that is there coordinates. One that was left out gives up its Raft id at the first word from
the new epoch, and joins as after a restart.

That broke an invariant of lineages, as the model shows in 16 steps (`-variant fence-unheard`): the winner of a round may begin its epoch, and be left out of the next. Its good disk then looked like one of another history, and was given up.
So a seat now notes the round of each fence, and only an epoch that nobody has heard of counts against a disk.

**Test.** `TestARecoveryDoesWithoutAbsentSeats`, `TestARecoveryWaitsForASeatThatMayHaveTheOnlyCopy`, `TestAWinnerThatIsLeftOutKeepsItsDisk` and `TestChaosWithHastyRecoveries` in internal/sim, two planted bugs, and spec/recovery with `-absent`.

**Cost.** Two old disks of five, which are outside the promise, used to do no harm. With a third seat absent they now can. A lineage has the rounds that failed too, among its 256. While a seat rejoins, up to three seats survey the group, where one did.

Still open: with three seats, which is any chip of three kernels or of more than seven, a kernel that has lost its quorum to restarts waits for all three. So does one with a bare majority of five or seven. No fix is possible while one disk may be an old copy.
Let A be absent, and B have restarted. In one history, A and B confirmed a write while C was cut off, and B's disk was then put back to before it. In another there was no such write, and B's disk is good. B and C hold the same bytes and hear the same in both.
So if they go on in the second they do in the first, and lose a confirmed write to one bad disk. With five or seven, A and C stand for several seats each. `TestARecoveryWaitsForASeatThatMayHaveTheOnlyCopy` plays the first history, and `spec/recovery -variant two-reports` finds it.
The proof needs all that knew of B's log to have ended, as when its host restarts. Where only the instance does, as in the reproducer, its supervisor could vouch for the disk, if it were told of each entry before that is acknowledged. That was not built.

It also waits if the absent seats and the disks that are known to be bad leave no room for an old one, as with one of each among five. That is caution and not need: a disk that cannot be read for a while counts as bad, and is not the one bad disk of the promise.

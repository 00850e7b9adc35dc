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

## Memos
**How it showed.** On three kernels, one instance stayed down and another was restarted. No job ran until the first was back. So it was for any kernel with three seats, and for a bare majority of five or seven.

**Cause.** The restarted seat could not tell its disk from an old copy. This was taken for a proof that nothing could be done, but the proof below needs all that knew of the disk to have ended, and the supervisor had not.

**Fix.** The supervisor gives each instance some shared memory, its *memo*, in which each seat notes how far its disk has got before it acknowledges anything (internal/replica/memo.go). A seat whose disk has all of that is sure of it, and a majority that is sure recovers without the rest.

A memo alone is not enough: that of a machine which has been replaced, and wakes, agrees with its disk too (`spec/memos -variant own-word`). So each Raft id has the name of its memo, each seat notes under which name the others are held, and all of the majority must know each other by their present names.

**Test.** `TestABareMajorityRecoversByItsMemos`, `TestTheMemoOfAReplacedMachineDoesNotCount` and `TestChaosWithHastyMajorities` in internal/sim, two planted bugs, `TestTwoInstancesOfThreeRecover` on real processes, and spec/memos.

**Cost.** About 60 bytes are copied to memory with each write to a log, and each instance uses a page or more. Reports and fences are longer. A Raft id has 33 random bits besides the 24 of its memo's name, where it had 59. While a seat rejoins, a second one surveys a group of three.

## A supervisor that restarts
**How it showed.** An instance was away, the supervisor was killed and replaced, and then another instance restarted. No job ran until the first was back.

**Cause.** Each supervisor made its own memos, under a new name.

**Fix.** An instance keeps its memo open, and a new supervisor takes those of the instances that live, through `/proc`, each with its name (internal/chip/memos.go). The others get new memos under a new name. The protocol is as it was.

One piece of memory for a whole host was built first, which any instance or `rookery host` could hand on. It was taken out, since instances may share nothing that one can write (`TestInstancesShareNothingWritable`).

An independent attack put back an old copy of a disk from before and after one and two changes of supervisor, and of an instance that ended with it. The chip waited for the third seat each time, and lost nothing.
It also saw that an instance which is down when the supervisor is replaced gets a new memo, however long before it had ended.

**Test.** `TestMemosOutliveTheSupervisor`.

**Cost.** One more descriptor in each instance.

## Still open
A bare majority waits if the instance of one of its seats was down when its supervisor was replaced, as it always is under `rookery host`, and that seat has not been in a quorum since: for one, if a host of three is lost and another restarts. For a machine that has restarted, no fix is possible.

Take three seats, and any protocol that (1) confirms a write that two seats have saved while the third is cut off, and (2) loses no confirmed write to one disk that is put back to an old copy. The promises ask for both. Compare two histories, which agree until C is cut off:

| | A | B | C |
|---|---|---|---|
| first | confirms a write with B, as by (1) it must, and is lost | its machine restarts, with its disk put back to the moment of the cut | hears nothing |
| second | is lost | its machine loses power at the moment of the cut, and restarts with its own disk | hears nothing |

Then the cut ends. B has the same bytes on its disk in both and nothing else, C has the same memory and disk, the clocks may agree, and A is silent. So whatever B and C do in the second history they can do in the first, by induction on their steps. If they ever confirm
anything without A, they do so in the first without the write, against (2). So in the second they must wait for A, though no disk is bad. It does not help that C has lived throughout. With five or seven seats, A and C stand for two or three each.
Only something on B that a restart keeps and a copy does not bring back, such as a counter in hardware, would tell the two apart. `TestARecoveryWaitsForASeatThatMayHaveTheOnlyCopy` plays the first history, and `spec/recovery -variant two-reports` finds it.

The proof does not cover processes that end on a machine that stays up. Two places would outlast them all, and neither was built. A file in `/dev/shm` can be overwritten with an old copy along with the folder, which loses confirmed work in silence.
A System V segment cannot. But nothing removes it when a host is killed and its folder removed, a machine has only 4,096 for all its programs, and a copy of the folder would find the original's.

Seats that are not sure also wait if the absent ones and the disks that are known to be bad leave no room for an old one, as with one of each among five.
test/open/a7b-one-absent-and-one-bad shows it, with a long `lost_after`. With the default the four hosts removed the fifth, and went on within 25 s.

A fix of that was tried and taken out: to take an empty disk for the one bad disk of the promise, and the rest for good. The reproducer then passed, and a confirmed job was lost in silence where a second disk was old (`TestARecoveryWaitsBesideAnEmptyDisk`).
Five seats bear two bad disks, and the chip is to refuse where it cannot be sure. The two cases are the two histories above, with the absent seat and the emptied one as A, so no rule can go on in one and wait in the other.

**Since then.** What is left is a limit in docs/hosts.md. The reproducers have become the tests in test/waits_test.go.

## A host's processes restart (0.4.0)
Of the limit above, the part that no proof covers is gone: a host's memos are System V segments (`control/chip/supervisor/segments.go`). The three objections to them:

| objection | answer |
|---|---|
| nothing removes them | Each begins with a label that has its folder's path. Any host that starts removes those whose folder has gone, unless they are attached |
| a machine has 4,096 | A host takes one for each instance and one more. If one cannot be made, that instance gets a file as before, and the name is not used again |
| a copy of the folder would find the original's | The label has the folder's device, inode and time of birth, and the chip and the host's place |

A segment that is removed and made again would be blank, which says that its instance has never run. So each label counts the segments of its name, and a name is kept only with all of them.
The protocol is as it was, and `spec/memos` already lets a claimant restart with its memo, with its own disk or an old one.

**Also considered:** to shut the lost seat out of the voters at once, so that the survivor which never restarted has all that is committed. That would cover a restart of the machine too. But then "A is cut off, C dies, A comes back" stops a kernel which runs today, so it only trades one of the two histories above for another.

**Tests.** `TestKernelsRunWithOneHostLostAndOthersRestarted`, and `TestARestartedHostsMemosShowThatItsDisksAreOld` for the first history. A restart of the machine is acted out by moving the files to another folder.

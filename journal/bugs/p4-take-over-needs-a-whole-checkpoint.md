# p4: after a restart, a process that had been saved was killed as too large to save

**How it showed.** A process with 250 MiB of noise, on a disk of 1.5 GB, read a long stream. With no fault it ended well. After one restart of its instance it was killed.

**Found by** the search for bugs at a93e484.

**Cause.** A new leader's first checkpoint begins a new chain. It wanted room for three more copies beside the three that were there, and nobody had claimed any.

**Fix.** Seats take turns at a new chain if they must, and each drops its old one before the next begins, so one more copy is enough. The host keeps room for one copy of its largest machine. Files and heaps may not grow into that,
logs are slowed before they do, and garbage that does is dropped. No process is killed for room that is only taken while another seat is copying, or is away. The rest is in [c1](c1-heaps-fill-the-disk.md).

An instance that was killed in the middle of a checkpoint, and stayed down, first kept its claim. Its stand-in could then not be saved, and the kernel crawled. A claim now counts only while its instance lives.

**Test.** `TestANewLeaderNeedsRoomForOneMoreCopy` in internal/sim, and `TestAnInstanceThatStaysDownClaimsNothing` in internal/instance.

**Cost.** On a disk that is nearly full, backups get a new chain one after the other, and new chains are begun more often. A heap is saved only if all of the logs' room is left beside its fourth copy:
on the test's disk of 32 MiB that is a heap of 5.75 MiB, and no longer one of 6.5.

## On a crowded host
**How it showed.** The same process was killed in about one run of six beside busy loops, even with no fault. **Found by** running the reproducer again under load.

**Cause.** Room that was only lent to a slow copy was taken for room that was lacking, in three ways.
- A backup that waited for its turn said that it was starved, since the free space lacked what another seat had written so far. Its leader added such spells up, though the backup took checkpoints between them.
- A leader whose delta did not fit beside a backup's copy began another whole chain. The backups then began again, for ever.
- A leader called its checkpoint hopeless by the same free space, if a copy took more than 2.5 s.

**Fix.** What others are writing counts as free when a backup judges that it is starved, and a backup that takes a checkpoint no longer is. While the backups on its host are copying, a leader begins no chain
in the place of a delta, and gives up no hope. Nor does it conclude anything from a refusal that another kernel's copy may explain (`replica/starved.go`, `outlay.go`).

**Test.** `TestASavedHeapIsNotKilledWhileItIsCopied` in internal/sim.

**Cost.** A kernel whose disk has room for just one more copy now waits for its backups. In that test it takes up to half as much mail. A kill for want of disk can come later.

An independent attack read this fix and ran the audit's `small-disk` on new seeds, and found nothing in it.

Another restarted, paused and killed the kernel's instance and the keepers while the reproducer's stream was being read, in four runs. The process was never killed.

## A margin that killed (0.4.0)
`TestASavedHeapIsNotKilledWhileItIsCopied` passed by its seed. With 5 MiB taken and 5 ms, 4 of 10 seeds told the machine to shrink, and any change of the simulator's timing could show that.
The disk had 6,781 KiB free, and a whole checkpoint took 6,041 and would have freed more. It was refused for the 1,024 that such a one leaves to the logs, which only it could cut.
A backup that has long waited already leaves a quarter of that, and now a leader does too: 0 of 10. The test is `TestAnOverdueCheckpointTakesTheLastRoom`.

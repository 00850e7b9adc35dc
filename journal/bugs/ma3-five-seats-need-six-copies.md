# ma3: with five seats a process needed room for six copies on one disk

**How it showed.** Five hosts each had 1,138 MiB of free disk. A process of 200 MiB was never saved, and was killed once it had read 116 MiB.

**Found by** a model that tested ten real machines at c3ad71be.

**Cause.** A leader took the room for every seat's copy from its own disk. That stood in for the copies which other hosts' leaders put there, and for which nobody claimed ahead.

**Fix.** Where that sum does not fit, the leader asks the seats on other hosts to pledge the room (`replica/pledge.go`, spec/room). Each judges its own disk by the leader's rule, and claims what it pledges. The leader then counts only the seats that share its disk.
It asks only once its log is half the size of the checkpoint, or the process would be killed. So on many hosts a process needs room for about three copies on each disk. A leader that is refused gives back what it was pledged, and asks again at a random time. One seat's refusal is overruled only if the process would otherwise be killed.

**Options that lost.**
- To ask as soon as a checkpoint is due, which was built first. A model that tested it ran five guests of 102 MiB on disks of 450 (kf4). Two were saved, and the others were killed for logs that had fitted before.
- To count only local seats, and ask nobody. A backup takes a checkpoint into the last of its room, since its leader has provided for it. So one host's heap would take another's reserve for logs, and that host's guests would be killed.
- To have backups refuse such checkpoints. The leader has then cut its log already, and a hand-back, a census and `down` wait for the backup.
- To ask before every checkpoint. That is two more frames for each seat, and a round trip, where room is ample.

**Test.** `TestAHeapNeedsRoomOnlyForTheSeatsOfEachDisk` and `TestNoHeapIsSavedInTheRoomOfOthersLogs` in replication/sim.

**Cost.** None where the old sum fits. Otherwise each checkpoint is about 0.2 s later, and a process that only computes still runs unsaved. Files are still claimed for by their leader, once for each seat: they grow before any backup hears of them.

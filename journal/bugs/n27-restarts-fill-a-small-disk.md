# n27: restarts under load filled a small disk for good

**How it showed.** Three to five kernels had a disk of 200 or 300 MB. Two guests wrote files, and two with heaps read a stream, while instances were restarted and wiped. About half of the runs of two minutes
ended with no byte free, every instance `failed`, and `up` refused. **Found by** a tester of the operator's tools.

**Cause.** Three gaps in the design of [c1](c1-heaps-fill-the-disk.md).
- A checkpoint that was mostly files, or that freed more log than it took, could grow into the spare copy. A backup with an old chain then had no room for the new one, or took the logs' last.
- It could also grow into what its own backups lacked, as after a wipe. Only other kernels heeded that claim.
- An instance that failed as it caught up kept two chains and a part of a log. Only a new process would have removed those, and only after it had written its logs again.

**Fix.** Whatever grows leaves the spare copy and the backups' room alone. The spare copy is the whole chain while a backup lacks it. One that frees log may still take that room once the machine has been told to
shrink and cannot, or its kernel would crawl for ever. An instance that finds no room removes what its next process has no use for (`store.shed`).

**Test.** `TestNoCheckpointGrowsIntoTheRoomOfABackup` (internal/replica) and `TestAnInstanceThatFailsAsItCatchesUpKeepsOneChain` (internal/sim). The first case was run 14 times, on 3 to 8 kernels, and the chip went on each time.

**A moment without room.** In two of those runs instances still found the disk full, and started again by themselves. With streams at full speed that came within about a minute, three times in three.
Backups that pulled a new chain beside their old ones left the logs an eighth of their room, or less. The logs grew at full speed meanwhile, and each backup then had to write the end of its log again, which it had not claimed.
Now it claims that too. It pulls beside another seat only if half of the logs' room is left, unless it has waited 2.5 s. And while other seats' chains leave less than that, a leader takes no mail, for 2 s at most.
`TestBackupsThatPullLeaveRoomForTheLogs` (internal/sim) shows it. What an instance writes when it starts is still not claimed, so this is not proof that no log can find the disk full.
That comes from reading the code. It did not show in one run of 17 restarts and wipes beside two streams, on a disk of 200 MB, of which half stayed free.

**Cost.** On a disk that is nearly full a heap beside files is saved less often, and so is killed sooner. While a seat is away there, more checkpoints are put off. Input pauses there while backups pull a chain.

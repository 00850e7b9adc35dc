# kf5: a guest was killed when another program took the room of its log

**How it showed.** Three hosts with disks of 450 MiB each ran a guest of 200 MiB, which was too large to save. Another program left 20 MiB free on two disks for 20 s, and their guests were killed. 0.4.0 has it too.

**Found by** a model that tested short disks.

**Cause.** A kill takes two things: no checkpoint fits, and the log is about to fill the disk. A leader asked only of the first whether another program was to blame.

**Fix.** `isWronged` asks it of the second too, by the test that backups already used (`crampIsUsurped`). A log that is too much for the host's memory, or for most other seats' disks, still kills.

**Test.** `TestOthersAreBlamedForTheRoomOfALog`.

**Cost.** One more look at the usurped room for each window that would have killed. It was not timed. Such a guest now waits for as long as the other program keeps the room.

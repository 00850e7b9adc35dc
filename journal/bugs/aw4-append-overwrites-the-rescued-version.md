# aw4: an append overwrote the middle of a rescued file

**Found by** a model that tested full disks at 8e51c2cd. 0.2.0 has it too.

**Showed** On a full disk, `seq 500000 >big; echo end >>big` ended with 125 and named the job's version. That had `end` in its middle.

**Cause** Once the job's bytes are in the refuge, the chip takes the host's version, which is cut short. An append was written to the refuge at the chip's offset.

**Fix** After the chip has taken another version, an append goes to the end of the rescued file. The ledger has that length, so the next server makes it only once.

**Rejected, by reading** To keep the job's version on the chip: other jobs would read bytes that the host lacks. A second rescued file for writes in place: each pause of a plain writer would begin another.

**The rest** A write at the end without `O_APPEND` overwrote the rescued file too. [br1](br1-job-reads-back-a-cut-file.md) has its fix, and `TestAWriteAtTheEndOfACutFileLeavesTheRescuedVersionWhole` shows it.

**Test** `TestLaterWritesLeaveTheRescuedVersionWhole`.

**Cost** None.

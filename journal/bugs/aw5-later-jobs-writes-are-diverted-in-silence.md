# aw5: later jobs' writes went to another job's rescued file in silence

**Found by** a model that tested full disks at 8e51c2cd. 0.2.0 has it too.

**Showed** A job filled the disk, and ended with 125, while another idled in the folder. The user made room and ran it again. That ended with 0, its bytes replaced the rescued version, and the folder kept the cut file.

**Cause** A file's changes went to the refuge until the folder had no job, and only the first of them gave a problem.

**Fix** Every diverted change gives the problem, so each job that makes one is told. And the chip has a change tried on the host again if the refused job has gone, or if another job empties the file.

**Rejected, by reading** To try each change of another job: two that write one log would split it among many rescued files.

**Test** `TestOneJobsFullDiskDivertsNoOthersWritesInSilence`.

**Cost** One more field in a change, and in the ledger. Until the refused job is collected, another's append to that file gives 125.

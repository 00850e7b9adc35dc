# n240: `salvage` ignored the logs that a host had set aside

**How it showed.** A backup was copied over one host's folder, and the disks of the other two were emptied. `salvage` gave the job's files. Once the hosts had been started, and had refused to run, it found no job.

**Found by** an independent tester of the operator's tools.

**Cause.** A host with a mixture moves its logs to `instances/N/mixed` ([n175](n175-one-good-folder-frees-the-mixed.md)), and keeps them there for just this case. But salvage copied only the files beside that folder.

**Fix.** They are copied too, from any host, and are read as one more disk of each instance.

**Test.** `TestSalvageReadsTheLogsThatAHostHasSetAside` in test.

**Cost.** Salvage needs room for them as well. If the chip was being put back, and has not yet gone on from the backup, it may give the later state.

An independent attack put five hosts back and let the chip go on, and found [n271](n271-salvage-prefers-a-history-given-up.md).

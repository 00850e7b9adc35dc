# ma1: a lost host killed a guest that was too large to save

**How it showed.** Four hosts of 512 MiB each ran a process of 250 MiB, and one of those had read 16 MiB. Its host was killed. Just after the removal it ended with 137, for want of disk, though each disk had 680 MiB free.

**Found by** a model that tested ten real machines at c3ad71be.

**Cause.** A long log counted as too heavy whenever its host had too little memory, whoever held that. Here it was the inherited kernel itself. The verdict also stood until the kernel's weight changed, so a standby's look for room could leave one behind.

**Fix.** A kill needs a proof (`burdenOf` in `replica/memory.go`). The log must be what tips the kernels that are at home on the host over its memory, or be more than all of that by itself. Stand-ins, standbys and heirs count against nobody.
Any other shortage only slows the kernel's mail, and `status` says so. The verdict is taken anew after each refusal of the checkpoint.

The mail is not stopped: an heir is there for good, and the word that ends a job comes by mail too.

**Test.** `TestALogIsOverweightOnlyByWhatItAdds` in replica.

**Cost.** One more file for each instance, and two more `fcntl` whenever a kernel's weight changes by 4 MiB. On a crowded host such a log grows by a thirty-second of its machine's size, or its part of a thirty-second of the host's, in 30 s.
The message of the kill still names only the disk, which is what lacks the room for the checkpoint in either case.

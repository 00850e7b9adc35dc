# n94: a client that outlived a restore halted its kernel

**How it showed.** A backup was taken while a job had a client. The job said more, and the chip was put back while that client still waited. Its kernel halted with "history is lost", and no new job started there.
If the job went on to say as much again, but other things, it halted with "diverged".

**Found by** the author of the fix of [n18](n18-restored-chip-gives-a-client-another-job.md), and repeated by a tester.

**Cause.** The client had had more messages on its attachment than the log accounts for (`post.testClaims`), or other ones (`channel.forked`). Either halted the kernel, whoever the peer was.

**Fix.** A backup comes into use only by a recovery. So an attachment notes its epoch, and one from before the last recovery that contradicts the log is ended, with a line in the instance's log. Nothing is taken from it meanwhile.
The client then resumes as after any expiry, and is told that its job was lost unless that can go on from all that it has had ([n67](n67-restored-job-joins-two-histories.md)). `attach` gets the job as the backup has it.
A kernel's word still halts, and so does a client's within one epoch.

**Test.** `TestAClientThatOutlivesABackupHaltsNoKernel` in internal/sim, and `TestABackupIsPutBackUnderALiveClient`.

**Cost.** A checkpoint has one more number for each channel. What a client sends while a recovered kernel is replayed may have to be sent again, 0.4 s later.
If more than one disk was old ([k12](k12-two-old-disks.md)), or a replay after a recovery diverges, and only a client can tell, that client fails and the kernel goes on. To all other kernels that is a chip which was put back whole,
and the halt lasted only until the next restart.

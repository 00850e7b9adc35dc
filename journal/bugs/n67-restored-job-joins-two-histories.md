# n67: after a chip was put back to a backup, a client joined the output of two histories

**How it showed.** A backup was taken while a job ran. The job read two more lines and answered them, its client was stopped, and the chip was put back. When the client was woken more than two minutes later, it printed both answers again, with
other contents, and ended with status 0. **Found by** a tester of the fix for n18.

**Cause.** The backup had the client's very attachment, so its numbers and its nonce were right. The digests that would have shown the fork are the attachment's, and went when that expired. The kernel then took the client's place in
the output on trust, and went back to the end if it lay beyond.

**Fix.** Both sides keep a checksum of each stream from its start. A client that resumes sends those, the end of the job if it has been told of that, and how much input it can no longer send again. Unless the job can go on from
all of that (`job.continues`), the client is told that it was lost. `attach` still gets the job as the backup has it. If the job has done just the same again, the client goes on, and is right to.

**Test.** `TestAJobIsResumedOnlyFromWhatItHasDone`, in internal/kernel. `TestAClientResumesWithNoGapAndNoRepeat` shows that both sides make the same sums.

**Cost.** A CRC-32 of the output on each side, and new fields in two messages and in a job's transcript.

# bd2: a new folder server moved the times under a running `make`

**How it showed.** The clock had been set back. `make` had read a target's time, and the folder's server was killed. The next one found that the lead had shrunk, and dated the source earlier by as much, so that the target stayed stale. On 0b1bbdee that can hit only files which the chip has not cached. The fix of bd1 would have let it hit all.

**Found by** a model that fixed av1, by reading.

**Cause.** Each server compared the clocks afresh, and shifted all times by the result.

**Fix.** The gateway keeps the shift for the next server on that machine. While a job has the folder, the shift rises only for a new job. Ctimes, which tell whether the host or a job acted first while no server was there, still go by the fresh comparison.

**Test.** `TestALostServerHidesNoEditFromARunningMake`, in test.

**Cost.** None: such a job's outputs are dated as they would have been with no fault.

**Still open.** A second job's start moves the times for the first, by as much as the lead has shrunk between the two (test/open/bd2-second-job-moves-the-times). All jobs share a folder's inodes, so one of the two must bear it. If the shift stayed, one lasting shell would have every later job's outputs dated before their sources, by up to the whole lead. Programs of `rookery riscv64` are not announced to the gateway, so for them a new server counts as a new job.

The other side of that is open too, and 0b1bbdee has it. If the clock is set back under a job and no other starts, the shift stays. Its outputs are then dated in the host's future, and `make` misses a later edit with no warning (test/open/bd2-running-job-dates-outputs-ahead). A model that worked on bh2 found it. A server that compared the clocks again would move the times under a running `make`, so that was not built.

**Tried, and failed: a shift for each job.** Each inode said by which shift it had its times, each mount kept the shift of its start, and `stat` added the difference. The first reproducer passed. But what the first job writes must go out by the new shift, or its edits would be older than the second job's outputs. So it sees its own outputs in its future. With a lead that had shrunk by 30 minutes, a lasting shell's `make` warned of 1,799 s and missed an edit of a source in /tmp, which it builds without that change. That lasts as long as the job, where the move harms only a `make` that is under way.

Once the distance between the clocks has changed, a job can have only two of these: times that stay, the host's order, and new files that are dated by its own clock. All three would take a date for each job, which /tmp and the other shared folders rule out.

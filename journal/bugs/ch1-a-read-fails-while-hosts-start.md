# ch1: a read in a folder gave EIO while all hosts were starting

**Showed** A job whose client had `--connect` read a file for the first time, just as all five hosts lost their power. When they were back the read gave `EIO`, and the client said of each host that "it has not joined the chip yet".

**Found by** the audit's `hosts-freeing`, seed 982187253, as a break of P1.

**Cause** A fetched file is put on several hosts before the job gets it, and that is tried again while they cannot be reached. A host that listened, but had yet to start its instances, counted as out of reach for only three kinds of call.
A client outside begins with a fourth. So if all were in that state at one try, the failure was final.

**Fix** Such a host is out of reach for every call, and so is one that fails a call while it stops. By reading, the same read also failed after a cut of two minutes, which is the limit for a job that has yet to start. A folder's server now has no limit.

**Test** `TestAJobWaitsForHostsThatAreStarting`. The long cut and the stopping host have none.

**Cost** If a host is away for good and another has no room, so that too few can take a copy, such a read waits until that host is removed or room is made.

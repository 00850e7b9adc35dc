# n23: a job that was refused for its size filled the other hosts' disks for good

**How it showed.** A folder of 300 MB was given to hosts of which two had 200. The job was refused, those two stayed full and `catching up`, and no job with a folder started any more.

**Found by** a tester of many hosts.

**Cause.** The folder was noted before it was spread, so the others fetched it for ever. A receiver filled its disk to the brim, and kept what had come.

**Fix.** No host notes a folder until enough have it. A receiver leaves a quarter of the room that it finds, and keeps nothing of what does not fit.

**Test.** `TestAFolderThatIsRefusedBurdensNobody`.

**Cost.** A host takes no folder of more than three quarters of its free room. On five hosts or more a job's start takes one more round trip, and a second more while a host is silent. There is a new errand.

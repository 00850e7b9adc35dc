# ba1: a job's last write to a removed file was lost in silence

**Found by** a model that looked into a failure of CI at 8e51c2cd, by reading. It was then shown on a real chip.

**Showed** A job and a program on the host had a file open, and the job removed it. The job wrote to it and closed it just as the folder's server died. The program never got the bytes, and the status was 0.

**Cause** The loss of a server is reported for the removed files that are open then. The next server's failure to make the write was reported only if the file was open still.

**Fix** A change that no server has made is reported whether or not its file is open, unless the file is known to be the job's alone.

**Wrong guess** That this was what CI had met. `TestAnotherUsersRemovedFileDoesNotOutlastItsServerInSilence` ended with 0 in 29 of 360 runs of its script on crowded cores, and in all 29 the host had the bytes.
The test killed the server once the name had gone. If that was before the server's answer, the next server took over the kept descriptor, and nothing was lost.
The test now wants 125, or else 0 and the bytes on the host. A second case kills the server after the call has returned, and wants 125.

**Test** `TestALastWriteToARemovedFileIsNotLostInSilence`.

**Cost** None.

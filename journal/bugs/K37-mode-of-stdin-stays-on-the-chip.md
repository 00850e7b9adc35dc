# K37: a mode or time that was set on stdin did not reach the host

**How it showed.** `fchmod(0, ...)` succeeded, and the host's file kept its mode.

**Found by** the model that mended the streams, which wrote it down as a limit.

**Cause.** Only outputs passed such changes on.

**Fix.** The client makes the change, and the call returns its result.

**Test.** `TestTheModeAndTimesOfStdinReachTheHost`.

**Cost.** The call waits for a client.

## Status flags
**How it showed.** `O_APPEND` that a job set on its stdout did not reach the shell that shared it. It repeated for `O_NONBLOCK`, and for stdin and inherited descriptors.

**Fix.** The anchor tells the client that started the job of each change of those two, and again after a lost link. The client makes each write as the job's flag was at its time, whatever the host's is now, so the news needs no place in the transcript.
An edit there lost: archives would have needed a new record, and stdin another way. `O_ASYNC`, `O_DIRECT` and `O_NOATIME` stay the job's own, since they would change the client's own calls.

**Test.** `TestStatusFlagsReachTheHost`.

**Left.** The job does not see a flag that another program sets while it runs, nor an `O_NONBLOCK` from before.

## Urgent data
**How it showed.** Through `--allow-net`, a guest's urgent byte reached the server as an ordinary one. The other way was worse than the manual said: the gateway's read passed over the server's, so it was lost.

**Fix.** It crosses as a packet of its own. The gateway reads with `SO_OOBINLINE`, and asks `SIOCATMARK` once a byte has come.

**Test.** `TestUrgentDataCrossesTheGateway`. **Cost.** Two more system calls for each read of the gateway's.

# cr1: a job ended while a process that it had left waited for its folder

**Showed** A job's first process left a child with its output. The folder's server was paused, or its host restarted, just as the child made a file. A second later the job ended with its own status and a note, and the child's file and output were dropped.

**Found by** the recorder's final run, three times in 366 judgements of P63.

**Cause** A process that neither runs nor has a timer is taken for an idle server. A wait for a folder's server looks the same, and `blocked` is only told after 2 s, or 17 s for a silent server.

**Fix** A census also says whether some sleeper's wait is not known to be for an event. A job with folders has 30 s of patience for that, and none of it is spent while the job is `blocked` on a folder.

| lost | why |
|---|---|
| to count every such sleeper as busy | A wait for an event that forgot to say so, as between kernels it may, would hold its job for ever |
| to mark each wait for a server | There are about forty, and others wait behind them |

**Test** `TestAJobWaitsForAProcessThatWaitsForItsFolder`.

**Cost** An idle server in a wait that does not say what it is for would hold a job with folders for 30 s, and not for one.

**Left** One call that a server takes over 30 s to answer, while it keeps its heartbeat, can still end the wait, with the note. So can a wait of over a second that needs no folder, as for memory, if it has no timer. Neither was tried.

# a6: Ctrl-C did nothing on a terminal

**How it showed.** The command stayed when the chip had no majority, when the job waited for a blocked kernel, and before gdb had connected.

**Found by** a reading of what the documents and the journal admitted at a93e484.

**Cause.** The terminal was made raw before anybody read its keys. And the anchor answered a signal once it was queued, whether or not any process could take it.

**Fix.** The terminal is made raw when the job has started. A second Ctrl-C within ten seconds is answered only once a census finds that the job runs or sleeps, and does not merely wait for a kernel; so the client leaves after 3 s, and names the job.
The terminal's own echo is no answer, and any other output is, so a shell keeps its client. A process that is halted for a gdb that has not come is killed, and the status is that of the signal.

**Test.** `TestControlCOnATerminal`, on a real pseudo-terminal.

**Cost.** `Signal` has a field more. A program that ignores two Ctrl-Cs in silence, while a kernel that its job has been on is blocked, loses its client, and not its job.

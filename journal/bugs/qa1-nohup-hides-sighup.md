# qa1: under `nohup rookery riscv64`, a program that caught SIGHUP never got it

**Found by** a model that [tried to break 0.4.0](../trying-to-break-0.4.md#after-146cbe8f).

**Cause** The command left the signal ignored, since client and kernel took each SIGHUP for a wish to end the job. So it was with SIGTSTP, SIGTTIN and SIGTTOU.

**Fix** It passes them on. A signal that the job began with ignored is marked so, and is no such wish. That holds for SIGINT, SIGQUIT and SIGTERM too.

**Left** If a stream is a terminal, SIGTTIN and SIGTTOU stay ignored: the command's own use of it from the background would raise them without end.

**Tests** `TestTheEmulatorDoesAsQemu`, "a caught signal that was ignored" and "nohup". **Cost** None.

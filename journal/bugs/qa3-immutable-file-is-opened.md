# qa3: a job could open an immutable file for writing, and ended with 125

**Found by** a model that [tried to break 0.4.0](../trying-to-break-0.4.md#after-146cbe8f), for a log that had just been open.

**Wrong guess** That the late close was the cause. As root it failed for every file.

**Cause** `unix.Faccessat` takes Linux's `EPERM` for a sandbox's, and then goes by the mode. Besides, `chattr` makes no event, and an open is checked before the server has looked.

**Fix** The server goes by `statx`, and the job gets `EPERM`. A Hold that finds the flag new has the open made again. Files that are held already are looked at with each poll, each check, and each report.

**Left** A write through a descriptor that is older than the flag, or within the race with the host, still ends with 125, as for any bytes that the host refuses. So does one that `chattr +a` forbids.

**Test** `TestALogThatTheHostHasMadeImmutableCannotBeReopened`. **Cost** A `statx` of each open file for each such look.

# s20: Ctrl-C of `cp` left its draft

**How it showed.** A hidden `.rookery-cp-PID` stayed, with all that had been copied. A copy into a job left one too.

**Found by** a model that tested live folders and their clients at 0b1bbdee.

**Cause.** The command died of the signal.

**Fix.** SIGINT, SIGTERM and SIGHUP end the copy as any failure does, which removes the drafts. Only the chip can remove those in a job, so the command waits up to ten seconds for that. Drafts have random names, since pids repeat in containers.

`O_TMPFILE` would also cover SIGKILL, but not every file system has it, and the copy would need two ways.

**Test.** `TestAnInterruptedCopyLeavesNoDraft`, which failed in both directions at 0b1bbdee.

**Cost.** None.

# va11: `kill` waited for a `riscv64` command that was stopped

**Showed** After 30 s `kill` had not returned, and the process was listed.

**Found by** a model that tested the unchanged programs at c3ad71be.

**Cause** A call that had been sent to the client was waited for even after SIGKILL.

**Fix** A guest must not see a writer die before its write lands, so one killed process still waits. But a second after all of the job have had SIGKILL, calls fail as if the client were lost. That is in `hostCall`, so it covers files, pipes and the host's programs. The first try did so only while the stop was under way, which ends when the signals have been sent.

**Test** `TestAKillDoesNotWaitForAStoppedEmulator`.

**Cost** None. A command that is continued may still make the call, and only then kills the host's programs.

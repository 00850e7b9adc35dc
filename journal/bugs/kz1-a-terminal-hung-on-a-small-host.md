# kz1: a job on a terminal never ended on a small host

**How it showed.** With `--kernels 8 --host-memory 250m`, `exec echo hi` on a terminal waited for ever for "the processes that the job has left".

**Found by** a model that read the streams' credit at 34875b96.

**Cause.** The screen waited for 256 KiB of room before each read. Where a kernel's share is under 64 MiB, a stream never has that much.

**Fix.** It waits for the room that a pipe's writer needs, and then takes all that the terminal has. That is at most 128 KiB, and waits in the transcript.

**Test.** `TestATerminalWorksOnASmallHost`.

**Cost.** None.

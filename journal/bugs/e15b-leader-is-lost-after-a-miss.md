# e15b: a lost file that nobody had read halted a kernel whose leader was lost just then

**How it showed.** Every copy of a job's file was removed before its first read. The leader missed it, and was killed before the miss had committed. Its heir halted.

**Found by** an attack on the fix of [e15](e15-damaged-store-file-kills-the-chip.md).

**Cause.** The log had only the misses. So an heir could not tell a miss that was never logged from a read that had succeeded and been shown, and had to have the file for both.

**Fix.** The log has the finds too: for each file the first since the last window that saves. Nothing that the kernel has made since is shown before that commits, a checkpoint included. So a read with no verdict in the log has
had no effect on anybody, and an heir decides it anew, as a first run would (internal/replica/losses.go, spec/losses). A hand-back therefore need not wait for verdicts. A standby is given those that have come since it began, and is dropped only if one is a loss, or it has missed a file itself.

A checkpoint that waited for a verdict could also have had the channels of a later window. The window that it waits for now takes no mail.

**Test.** `TestChaosWithLostFiles` in internal/sim with two planted bugs, `TestALeaderThatIsLostJustAfterAMissHaltsNoKernel` in test, and spec/losses.
That model now has checkpoints and finds. It holds in 67 million states, which take three minutes of CPU.

**Cost.** A window has one more kind of input, of about 37 bytes, and says whether it saves. The first message after a first read waits for one more commit, as may a checkpoint. Finds that nothing waits for ride on the next window.
48 small compiles on a new chip of 8 kernels, on 3 cores, took 2.2, 1.9 and 1.9 s, against 2.0, 2.3 and 2.0 s before. With `power` they took 2.4, 2.3 and 2.6 s, against 2.5, 2.5 and 2.6 s. Between hosts it was not timed.

An independent attack lost and put back files just as they were first read, under kills, pauses, cuts and lost hosts, on one, three and five hosts, and gave the simulator's other kinds of chaos verdicts to wait for: it found no divergence, wrong answer or stall, and no halt but those of [e15](e15-damaged-store-file-kills-the-chip.md).

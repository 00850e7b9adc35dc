# n107: after `kill` had returned, a thread on another kernel ran on

**How it showed.** With the link between a process's home and one of its threads broken, `kill` returned 0. The thread then read work that was sent afterwards, and answered it, with no handler run.
So for SIGKILL, SIGTERM, SIGSTOP, caught signals, groups, SIGWINCH and `mq_notify`.

**Found by** an independent tester.

**Cause.** The home only told the members of the new mood. The sender waited for them for SIGCONT alone.
Beside that, a fatal signal ended the process only when the chosen thread had taken it, so the other threads ran on after `kill` or `tgkill` had returned.

**Fix.** The sender of any signal waits until every member has the mood (proc/effect.go), and so does a `wait` that finds a child while SIGCHLD is on its way.
As in Linux, a fatal signal that dumps no core, and that some thread does not block, ends the process as it is sent. The wait needs no guest, so it cannot deadlock.

**Test.** `TestEffectsComeFirst`: `killed`, `terminated`, `stopped`, `handler_runs`, `group_is_signalled` and the two `sibling_is_terminated` fail without the fix.

**Cost.** Nothing for a process with one thread. A signal to one that is on several kernels takes a round trip to them, or two if it is fatal, and so waits while one of them cannot run.
The signal itself is not held up, but a later signal to the same process group is. `--timeout`, `rookery kill` and kills for memory do not wait in this way for their SIGKILL.
There are new messages between kernels, and new fields in a checkpoint.

**Not covered.** A fatal signal is left to its thread, as before, if that is observed, is between two kernels, or is named by `tgkill` on a kernel that has no copy of the actions.
The signal of PR_SET_PDEATHSIG is not waited for. None of these has been seen to go wrong.

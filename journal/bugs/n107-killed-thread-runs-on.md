# n107: after `kill` had returned, a thread on another kernel ran on

**How it showed.** With the link between a process's home and one of its threads broken, `kill` returned 0. The thread then read work that was sent afterwards, and answered it, with no handler run.
So for SIGKILL, SIGTERM, SIGSTOP, caught signals, groups, SIGWINCH and `mq_notify`.

**Found by** an independent tester.

**Cause.** The home only told the members of the new mood. The sender waited for them for SIGCONT alone.
Beside that, a fatal signal ended the process only when the chosen thread had taken it, so the other threads ran on after `kill` or `tgkill` had returned.

**Fix.** The sender of any signal waits until every member has the mood (proc/effect.go), and so does a `wait` that finds a child while SIGCHLD is on its way.
As in Linux, a fatal signal that dumps no core, and that some thread does not block, ends the process as it is sent. The wait needs no guest, so it cannot deadlock.
The end of a parent waits in the same way for the signal of PR_SET_PDEATHSIG. A `tgkill` that finds its thread on a kernel with no copy of the actions fetches them first, to know whether the signal is fatal.

**Test.** `TestEffectsComeFirst`: `killed`, `terminated`, `stopped`, `handler_runs`, `group_is_signalled`, the two `sibling_is_terminated`,
`tgkill_is_fatal_where_the_actions_are_not_known` and `orphan_has_its_signal_when_wait_returns` fail without the fix.

**Cost.** Nothing for a process with one thread. A signal to one that is on several kernels takes a round trip to them, or two if it is fatal, and so waits while one of them cannot run.
Such a `tgkill` takes the round trip that its thread would have. Otherwise the signal itself is not held up, but a later signal to the same process group is. `--timeout`, `rookery kill` and kills for memory do not wait in this way for their SIGKILL.
There are new messages between kernels, and new fields in a checkpoint.

A fatal signal is left to a thread that is observed, as Linux leaves it to one that is traced.

## A thread between two kernels
**How it showed.** If every thread that did not block a fatal signal was between two kernels, no member had one. The others ran on until one of those had arrived and taken it, which showed while their link was broken.

**Fix.** Each member also says which threads it has. The home then seeks each that nobody had, as `tgkill` does: behind its hand-offs, so the search ends at the thread, or with the news that there is none.

**Test.** `TestEffectsComeFirst/sibling_of_a_traveller_is_terminated`.

**Cost.** Such a `kill` waits until the thread has arrived. It takes one more request between kernels for each thread that is on its way.

An independent attack sent 600 rounds of fatal signals while threads moved, began, ended and called `exec`. No `kill` hung, and no sender ran on.

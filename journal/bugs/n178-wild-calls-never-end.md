# n178: a job of wild calls did not end

**How it showed.** In a full run of the tests, the first job of `TestGrind` (`grind 1 0.02 wild`) had not ended after five minutes. It takes about 15 s.
With random seeds, 5 runs of 154 hung, those of seeds 2440, 10459 and 12708 among them. One kernel span for ever inside one entry, and so did the instance that replayed it.

**Found by** that test.

**Cause.** When a kernel answered a `Fetch` of its own, it both stepped the asker at once and woke it. A refusal is forgotten as soon as the task waits for anything else, so the step for that wake fetched again,
and was woken again. The kernel never ran out of tasks to step, and so never took the message for which the task was really waiting.

In the hangs that were looked at, that was a receive with `MSG_WAITALL` into unmapped memory, by one of several threads, in a process with a mapping that grows down. It asked in vain for that to grow, and then waited for
the socket's kernel to hold the socket open. Any call that goes on after a refused fetch to wait for another kernel could do the same. The state of the run with seed 1 was not kept, so that it hung for this reason is not shown.

**Fix.** The step is in place of the wake (`Node.answer`, in node/message.go). A task is now stepped only for something that has happened to it, whatever the call.

**Test.** `TestARefusedFetchDoesNotWakeItsTaskForEver`, in internal/kernel/node, and `a_receive_to_nowhere_ends_though_a_mapping_may_grow`, in guest/tests/meddle.c, which hung every time.

Since the fix, about a thousand new seeds of `grind`, wild and tame, have run with no hang or halt. The kernel's other loops that retry were read, and none was found that can go on without progress.

**Cost.** None.

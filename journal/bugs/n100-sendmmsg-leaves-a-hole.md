# n100: `sendmmsg` went on after a message that was only partly sent

**How it showed.** On a stream socket, a message of a batch was cut short, by `SO_SNDTIMEO` or because the call may not block. If there was room again by then, the reader got the next message in the middle of it.

**Found by** a tester of the fix of [n92](n92-long-write-swallows-a-reset.md).

**Cause.** The batch stopped at an error, but not at a short count.

**Fix.** It ends after a message of which bytes are left, as on Linux.

**Test.** `a_batch_ends_at_a_message_that_is_cut_short`, in guest/tests/answers.c.

**Cost.** None.

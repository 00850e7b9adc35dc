# bb1: the offset of stdin went back over another program's read

**How it showed.** A job and a program of the host's read one file side by side. Now and then the status was 125, though each read of the job's had waited for the host.
If the other program then paused, both got the same bytes, with status 0. No release had it.

**Found by** `TestEachRecordOfStdinGoesToOneReader`, on a busy host. A faster rival gave the 125 in three runs of four.

**Cause.** When a rival reads between the client's look and its move, the client reads again, and seeks back over what the file lacks, which is nearly always nothing.
That third `lseek` could show one more read of the rival's, which the answer counted as if it had come before the job's. So the kernel's next message asked for the offset to go back over it.

**Fix.** The answer counts only the moves before the job's read. The next move finds the others.

**Test.** `TestARivalBetweenTheClientsCallsIsNoConflict` puts a rival before every set of twelve `lseek`s. `spec/rivals` had the third only at the end of the file, and now finds the bug as `CountLaterMoves`.

**Cost.** None.

**Wrong guesses.** The message is that of [K25](K25-another-reader-of-stdin.md), so its allowance was blamed. That was never spent in the test.
A first fix had the client remember the later move, and hide it from the kernel. The model showed that a call which does not wait would then repeat bytes in silence.

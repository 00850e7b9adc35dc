# au7: a read of stdin that does not block lost a message

**How it showed.** Stdin was a datagram socket with a message in it. The read gave `EAGAIN`, and the next reader on the host found nothing.

**Found by** a model that tested the fixes of streams after 6d5399bb.

**Cause.** The read gave the client credit, and returned without waiting for what that took.

**Fix.** Such a read gives credit only if bytes are known to wait, and then waits for them. Otherwise it has the client watch, as a poll does. The client tells at the start what waits.

**Left.** The first such read after a later message has come still gives `EAGAIN`, unless the job has polled. The message stays.

**Test.** `TestAReadThatDoesNotBlockLosesNoMessageOfStdin`.

**Cost.** None.

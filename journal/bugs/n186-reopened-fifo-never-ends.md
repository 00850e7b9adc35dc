# n186: a FIFO that was opened again through /dev/fd kept both of its sides open

**How it showed.** `mkfifo f; exec 3<>f; rm f; exec 4>/dev/fd/3 5</dev/fd/3 3>&-; echo hi >&4; exec 4>&-; cat <&5` hung. A writer whose readers had gone got no EPIPE.

**Found by** an independent tester.

**Cause.** Such an open derives a capability, and a family shares one end of the pipe. That left the counts of readers and writers only with the last capability, whatever its rights.

**Fix.** An end leaves a side when the last capability with that right is closed or revoked (`caps.ReadEnder`, `caps.WriteEnder`).

**Test.** `fifo_that_is_reopened_by_descriptor_has_only_the_sides_that_are_open` in guest/tests/pipe.c.

**Cost.** A few more fields in a checkpoint.

## The open itself, and `poll`
**How it showed.** Such an open never waited for the other side, nor failed with ENXIO. While the family could both read and write, `poll` told each member of both directions.
And since the fix above, a reader that was opened so while there was no writer was told POLLHUP at once. Linux waits for a new writer to go.

**Cause.** The FIFO did not hear of the open, and was polled as a family.

**Fix.** It admits the open as it does one by name, and each description is polled by its own rights and by the writers that have come since it was made (`caps.Sided`). A pipe with no name waits for nobody, as on Linux.

**Test.** `fifo_that_is_reopened_by_descriptor_is_polled_as_a_new_open` and `fifo_that_is_reopened_by_descriptor_waits_for_the_other_side`, in guest/tests/pipe.c.

**Cost.** One more number in a checkpoint for each description, and a request of its own between kernels. While such an open waits, the description that it names stays open.

An independent attack held reopens of a FIFO, their polls and an interrupted wait against Linux. It found nothing: that such an open gives no new right is by design.

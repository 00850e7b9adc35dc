# n186: a FIFO that was opened again through /dev/fd kept both of its sides open

**How it showed.** `mkfifo f; exec 3<>f; rm f; exec 4>/dev/fd/3 5</dev/fd/3 3>&-; echo hi >&4; exec 4>&-; cat <&5` hung. A writer whose readers had gone got no EPIPE.

**Found by** an independent tester.

**Cause.** Such an open derives a capability, and a family shares one end of the pipe. That left the counts of readers and writers only with the last capability, whatever its rights.

**Fix.** An end leaves a side when the last capability with that right is closed or revoked (`caps.ReadEnder`, `caps.WriteEnder`).

**Test.** `fifo_that_is_reopened_by_descriptor_has_only_the_sides_that_are_open` in guest/tests/pipe.c.

**Cost.** A few more fields in a checkpoint.

**Still open.** Such an open never waits for the other side, nor fails with ENXIO. While the family can both read and write, `poll` tells each member of both directions.
A reader that is opened so while there is no writer is told POLLHUP at once, if the open that it came from would be. Linux waits for a new writer to go.
test/open/n186-reopened-fifo-misses-its-sides shows all but the open that does not wait.

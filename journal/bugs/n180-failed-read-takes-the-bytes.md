# n180: a read that failed with EFAULT had taken the bytes

**How it showed.** A thread waits in `read` or `recv` on a pipe or a stream socket, and another protects or unmaps its buffer. The next write is confirmed, the read fails with EFAULT, and the bytes are gone. Linux keeps them. Likewise `epoll_wait` lost an edge or a one-shot, and in a race a file's or a directory's offset moved past what was never stored.

**Found by** an independent tester.

**Cause.** The buffer was looked at once, before the wait. The store came after the handler had ended, where its failure could only change the result.

**Fix.** These calls finish their own stores, and give back what was not stored (syscalls/delivery.go): bytes to the front of a pipe, a job's stdin or a stream socket, with a packet's end and a message's descriptors; an offset, unless a later call has moved it; events to their epoll. They return what was stored, or EFAULT. Datagrams, terminals, eventfd, timerfd, signalfd, inotify and message queues lose what they cannot store, as on Linux.

**Test.** In guest/tests/pipe.c: `read_keeps_what_it_cannot_store_in_a_buffer_that_went_while_it_waited`, `read_that_fails_late_keeps_a_packet_whole`, `recv_that_fails_late_keeps_the_descriptors`, `epoll_wait_that_fails_late_keeps_its_event` and `offset_moves_only_by_what_was_stored`.

**Cost.** One more request for a call whose store fails. The answers of a read and of `epoll_wait` carry one more number, and a checkpoint has the new state. A long read waits for the pages of each chunk before it takes the next.

## A second reader
**How it showed.** Between the taking and the giving back, which is a round trip if the reader is on another kernel, a second reader got later bytes or the end of the stream. If it shared a file's offset, the unstored bytes were skipped.
Nor was anything given back through a capability that was closed or revoked in that moment.

**Fix.** A read whose buffer could go asks for a *hold* (caps/hold.go). The stream, or the offset of the file or directory, then serves no other reader until that call has said what it could not store, as under Linux's locks.
Held bytes count as unread, and the hold as a call that a close and a revoke wait for. A buffer could go if another thread shares the memory, or if it is in a file that may be cut short or whose right may be revoked.

**Test.** In guest/tests/pipe.c: `second_reader_does_not_overtake_a_read_that_fails_late`, `reader_that_shares_an_offset_skips_nothing_that_another_could_not_store` and
`read_that_fails_late_gives_back_through_a_descriptor_that_was_closed`. `pipe_goes_on_when_readers_with_threads_are_killed` guards the new wait.

**Cost.** Such a read takes two round trips for one if its file is on another kernel, and is lent no bytes. Between two pinned threads on a crowded host, a turn through two pipes took 0.9 ms for 0.34, and a stream ran at 80 MB/s for 125. If its kernel is cut off between the two, other readers of that stream or offset wait until it is back, even those that must not block.
Nothing changes for a process with one thread that reads into ordinary memory, or for `pread`. There is a new request between kernels, and one more field in a checkpoint.

An independent attack ran readers with threads on pipes, sockets, files and directories through signals, stops, kills, `exec`, moves, revokes, a limit of memory and faults of instances, and a Go server. No hold was left and no byte lost or repeated, but new seeds found [n251](n251-read-takes-a-single-byte.md).

[spec/holds](../../spec/holds/model.go) models the hold, with four readers, loans, a close and a revoke. It was written afterwards, and found no bug. It catches nine wrong variants.
It leaves out packets, descriptors, splices, a read of several chunks, and how an interrupt crosses an answer.

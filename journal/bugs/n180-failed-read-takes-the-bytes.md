# n180: a read that failed with EFAULT had taken the bytes

**How it showed.** A thread waits in `read` or `recv` on a pipe or a stream socket, and another protects or unmaps its buffer. The next write is confirmed, the read fails with EFAULT, and the bytes are gone. Linux keeps them. Likewise `epoll_wait` lost an edge or a one-shot, and in a race a file's or a directory's offset moved past what was never stored.

**Found by** an independent tester.

**Cause.** The buffer was looked at once, before the wait. The store came after the handler had ended, where its failure could only change the result.

**Fix.** These calls finish their own stores, and give back what was not stored (syscalls/delivery.go): bytes to the front of a pipe, a job's stdin or a stream socket, with a packet's end and a message's descriptors; an offset, unless a later call has moved it; events to their epoll. They return what was stored, or EFAULT. Datagrams, terminals, eventfd, timerfd, signalfd, inotify and message queues lose what they cannot store, as on Linux.

**Test.** In guest/tests/pipe.c: `read_keeps_what_it_cannot_store_in_a_buffer_that_went_while_it_waited`, `read_that_fails_late_keeps_a_packet_whole`, `recv_that_fails_late_keeps_the_descriptors`, `epoll_wait_that_fails_late_keeps_its_event` and `offset_moves_only_by_what_was_stored`.

**Cost.** One more request for a call whose store fails. The answers of a read and of `epoll_wait` carry one more number, and a checkpoint has the new state. A long read waits for the pages of each chunk before it takes the next.

**Still open** ([test/open](../../test/open/n180-second-reader-overtakes)). Between the taking and the giving back, which is a round trip if the reader is on another kernel, a second reader can get later bytes or the end of the stream first. If it shares a file's offset, the unstored bytes are then skipped. Nor is anything given back through a capability that is closed or revoked in that moment. To close this, a stream would have to stand still after every read from another kernel until that confirms its store, so one kernel that is cut off would block all other readers. That was not tried.

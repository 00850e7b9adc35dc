# n102: `recvmmsg` dropped a whole batch for one bad buffer

**How it showed.** Five datagrams waited, and the second buffer could not be written. Linux returns the first, keeps the last three, and gives EFAULT at the next call. Rookery took all five, and gave EFAULT.
`sendmmsg` gave EFAULT, where Linux gives 1, if the second `msg_len` could not be written. Other calls did the like:
- `epoll_wait` lost edges and one-shots, `getdents` names, and a read of inotify every event.
- `write` sent the good part of a buffer as a datagram, and `read` returned such a part as the whole.
- `accept` and `timer_create` failed, and left a descriptor or a timer. `recvmsg` lost a message, and left its descriptors, for a bad control buffer.

**Found by** a tester of the fix of [n100](n100-sendmmsg-leaves-a-hole.md), and the others by reading each call that writes to the guest.

**Cause.** Writes to the guest's memory are put off until the call ends. By then it had taken everything.

**Fix.** A batch flushes its writes after each message, and so does `accept` before it gives a descriptor. `recvmmsg` leaves the error that ended it with the socket, reports such an error first, and stops at urgent data.
A datagram socket reports an error before its datagrams. The others measure their buffer first (`Call.measure`), or tell the file that it `Faults`.

On a stream, a buffer that is good only in part can still give another count than on Linux, whose own depends on how it has cut the stream into packets. On both, the count is what was moved, and nothing is lost.

**Test.** `a_bad_buffer_costs_a_batch_one_datagram` and the four cases after it, in guest/tests/answers.c.

**Cost.** `epoll_wait`, `getdents` and `getrandom` look their buffer's mapping up once more. One more field in three messages.

# n102: `recvmmsg` drops a whole batch for one bad buffer

**How it shows.** Five datagrams wait, and the second buffer cannot be written. Linux returns the first and keeps the last three. Rookery takes all five, and gives EFAULT.
Likewise `sendmmsg` gives EFAULT, where Linux gives 1, if the second `msg_len` cannot be written. Counts differ too after a fault in a stream's buffer, and `recvmmsg` keeps no error for the next call.

**Found by** a tester of the fix of [n100](n100-sendmmsg-leaves-a-hole.md).

**Cause,** by reading. Writes to the guest's memory are put off until the call ends, and `batch.each` does not flush them between two messages.

Still open: all of it, and no fix has been tried.

**Test.** test/open/n102-recvmmsg-loses-datagrams, which is expected to fail.

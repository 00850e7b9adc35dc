# n251: a read whose buffer came and went took a single byte

**How it showed.** One thread protects a page and makes it writable again, while another reads 8 bytes into it from a file or a stream socket. Now and then the read returned 1, where Linux gives 8 or EFAULT.
No byte was lost, but a short read of a file passes for its end. It also made a test of [n180](n180-failed-read-takes-the-bytes.md) fail on rare seeds.

**Found by** an attack on the fix of n180, with new seeds. It is older than that fix.

**Cause.** A read that has found its buffer bad looks again once there is something to read. It looked at one byte, and kept that as its room if the page had gone again by the next step.

**Fix.** It looks at the whole buffer, as the first time. A page that goes after that is a store that fails, and the bytes go back.

**Test.** `read_into_a_page_that_comes_and_goes_takes_all_or_nothing`, in guest/tests/pipe.c.

**Cost.** None.

An independent attack ran `read`, `readv`, `preadv` and `recvmsg` on a file, a pipe and a socket, into pages that came and went. In 2,300 reads none was short or wrong. Before the fix the 63rd was short.

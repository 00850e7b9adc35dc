# n154: a call that a dup2 made start again had its effect twice

**How it showed.** With no fault, an `open` of /proc/self/fd/N with O_TRUNC, while another thread replaced N with `dup2`, emptied both the old file and the new one.
In the simulator, with a link broken: a `bind` whose socket was replaced failed with EADDRINUSE, on the node that it had made itself. And a `recvmmsg` that had some messages left the kernel's own code for a restart as the new socket's error, so `poll` gave POLLERR.

**Found by** an independent tester, who attacked the fix of [n117](n117-dup2-makes-ebadf.md). It came with that fix.

**Cause.** Since n117, a call starts again if a request finds its file closed. These calls had changed something by then.

**Fix.** The truncation and the reopening are one operation at the file's home. `bind` looks its socket up once, and holds it open before it makes the node. `recvmmsg` keeps no code for a restart.
The other calls that make several requests were read: they change nothing before their last, or return a count.

**Test.** `open_that_races_a_dup2_truncates_one_file` in guest/tests/opens.c, and `bind_makes_its_node_once` and `batch_that_is_cut_short_leaves_no_error` of `TestEffectsComeFirst`. All fail without the fix.

**Cost.** In a process with several threads, a `bind` to a path takes two more round trips to the socket's home, which is usually the caller's kernel. One new message between kernels.

# n117: calls failed with EBADF while another thread replaced their descriptor with dup2

**How it showed.** With no fault. One thread reopened a log with `dup2` while threads on other kernels wrote to it. Some `write`s, `fstat`s and `sendfile`s failed with EBADF, so lines were lost.
A `poll` that was blocked on the descriptor returned POLLNVAL.

**Found by** an independent tester.

**Cause.** A lookup gives only a name, and the file may be closed before the request reaches its home. That was taken for a `close` that came first. After a `dup2` there is no moment at which the descriptor is closed.

**Fix.** Such a request fails with `caps.ErrGone`, which makes the system call start again and look its descriptors up anew. It gets EBADF only if one really is closed. `poll` and `select` start again too, with the same deadline.

**Test.** `descriptor_is_never_closed_while_dup2_replaces_it` and `poll_outlasts_a_dup2` in guest/tests/opens.c.

**Cost.** A call that loses the race is made twice.

A call that started again kept what it had done by the way. That is [n154](n154-restarted-call-acts-twice.md).

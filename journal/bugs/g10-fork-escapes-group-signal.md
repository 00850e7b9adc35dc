# g10: a child that was being forked escaped a signal to its group

**How it showed.** A group was sent SIGTERM while a member was forking. The parent died, and the child lived on.

**Found by** the search for bugs at a93e484.

**Cause.** Signals were kept for the child only while memory was copied. One that came while the call waited for a quota or went home stayed pending in the parent, and the fork went on.

**Fix.** A fork has one moment (`beginFork`), as in Linux. If the thread has a signal to take then, or must stop or end, the call starts again afterwards. From then on the group's signals are kept for the child, also after `vfork`.
A fatal signal ends the process at its home when a thread takes it. While one is pending, or one that dumps core may be in a thread's hand, a fork first asks every kernel of the process
whether a thread is about to act on it (`inquest`), and if so starts again. A fork that fails now gives its pid back.

**Test.** `TestNoChildEscapesWhileItsParentAsksForQuota`, in internal/kernel, and `no_child_escapes_a_signal_that_another_thread_takes`, in guest/tests/meddle.c.

**Cost.** A fork may be started again, and takes a round trip more in a threaded process that has a fatal signal pending. One more field in a message.

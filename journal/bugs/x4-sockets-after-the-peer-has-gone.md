# x4: datagram and seqpacket sockets gave other errors than Linux once the peer had gone

**How it showed.** A probe of 72 sequences of calls on the three kinds of unix socket differed from Linux in most of those of these two. The worst was a SIGPIPE, which killed programs that Linux lets go on.

**Cause.** Every EPIPE raised the signal. A datagram socket stayed connected to a closed peer. A seqpacket socket told of a reset only after its messages.

**Fix.** Only a stream raises SIGPIPE. A datagram socket that finds its peer closed forgets it, and what it had sent. A seqpacket socket tells of a reset at its next call. The probe now agrees with Linux throughout.

Still open: the extra EPOLLOUT and inotify events that were noted with this have no reproducer, and were not looked for.

**Test.** `messages_to_a_peer_that_has_gone`, in guest/tests/answers.c, which `TestEachCase` simulates.

**Cost.** None.

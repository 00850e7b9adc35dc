# x4: datagram and seqpacket sockets gave other errors than Linux once the peer had gone

**How it showed.** A probe of 72 sequences of calls on the three kinds of unix socket differed from Linux in most of those of these two. The worst was a SIGPIPE, which killed programs that Linux lets go on.

**Cause.** Every EPIPE raised the signal. A datagram socket stayed connected to a closed peer. A seqpacket socket told of a reset only after its messages.

**Fix.** Only a stream raises SIGPIPE. A datagram socket that finds its peer closed forgets it, and what it had sent. A seqpacket socket tells of a reset at its next call. The probe now agrees with Linux throughout.

Still open: with `EPOLLET`, each read from a pipe or a TCP connection gives its writer an `EPOLLOUT`, where Linux gives one only if there had been no room. Bytes that arrive give one to a socket
that does not ask for `EPOLLIN`. `chown` to -1 and -1 gives `IN_ATTRIB`, where Linux gives no event. None of these loses a wake-up.

**Test.** `messages_to_a_peer_that_has_gone`, in guest/tests/answers.c, which `TestEachCase` simulates.

**Cost.** None.

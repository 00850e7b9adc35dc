# x4: datagram and seqpacket sockets gave other errors than Linux once the peer had gone

**How it showed.** A probe of 72 sequences of calls on the three kinds of unix socket differed from Linux in most of those of these two. The worst was a SIGPIPE, which killed programs that Linux lets go on.

**Found by** the search for bugs at a93e484.

**Cause.** Every EPIPE raised the signal. A datagram socket stayed connected to a closed peer. A seqpacket socket told of a reset only after its messages.

**Fix.** Only a stream raises SIGPIPE. A datagram socket that finds its peer closed forgets it, and what it had sent. A seqpacket socket tells of a reset at its next call. The probe now agrees with Linux throughout.

The extra events were mended later. With `EPOLLET`, each read from a pipe or a TCP connection gave its writer an `EPOLLOUT`: now that is an edge only if there had been no room (`Activity.NoteRoom`). An event that an interest does not ask for is no edge for it.
A `chown` to -1 and -1 gives `IN_ATTRIB` only if it clears a set-id bit.

**Test.** `messages_to_a_peer_that_has_gone`, `room_is_an_edge_only_if_there_was_none`, `bytes_are_no_edge_for_a_writer` and `a_chown_to_nobody_is_told_only_if_the_mode_changes`, in guest/tests/answers.c, which `TestEachCase` simulates.

**Cost.** None.

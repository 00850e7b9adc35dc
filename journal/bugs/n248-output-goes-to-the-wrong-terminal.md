# n248: stderr went to the wrong terminal

**How it showed.** On a terminal, `rookery exec prog 2>/dev/pts/5` wrote the job's stderr to the first terminal. With `>/dev/pts/5`, stderr and the echo of the keys went to the second.

**Found by** a tester of the clients.

**Cause.** The client asked only whether each stream is a terminal, and gave the job one for all three.

**Fix.** An output that is another terminal than stdin counts as redirected. `/dev/tty` is no other.

**Tests.** `TestOutputGoesToASecondTerminal` and `TestDevTTYIsNoSecondTerminal`.

**Cost.** The job sees such an output as a pipe. If that is stdout, it has no terminal, as with any other redirection.

An independent attack tried ten redirections among two terminals, and found nothing.

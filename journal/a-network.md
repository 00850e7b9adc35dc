# A network, shut by default

**The problem.** A trial as a compiler team found that git, curl, apt, pip and remote caches could reach nothing. A network must not weaken the promises: no byte may leave that a fault could undo, and none may be repeated or dropped.

## Choices
Only the chosen design was built. The others were rejected by argument, and have no numbers.

| question | chosen | rejected |
|---|---|---|
| The guest's socket | An ordinary TCP socket, whose other end is a hidden socket on the same kernel. Poll, half-close, corks and resets need no new rules | A new kind of file, which repeats those rules. A packet-level stack, whose every segment and timer would be logged |
| The gateway | A client with an attachment of its own. It gets the commit gate and exactly-once delivery for nothing, and can outlive `--detach` | The job's own attachment, which leaves detached jobs cut off. The supervisor, which has the rights and the loopback of the chip's owner and not of the user |
| The route | Through the job's anchor, which alone knows the gateways | An attachment to each kernel saves a hop, but each would have to learn of a lost gateway and of the job's end |
| The rules | A pointer in the process's inherited context, copied to a socket when that is made | Telling all kernels at the launch, which one paused kernel would hold up |
| Names | The asker's kernel answers DNS with stand-in addresses, and the gateway dials the name | A job's own /etc/hosts needs a root of its own. Real answers would let queries out, and tie the rules to addresses that change |
| Two gateways | The latest takes new connections, and each connection stays with its own | A standby would wait two minutes behind a gateway whose machine is lost |

## Figures
16 kernels on 8 cores of one host, against servers on its loopback, with `test/testdata/netuser`: `ping` is the median of 200 round trips of 100 bytes, and `pour` moves 200 MB. The ranges are of two runs.

| durability | round trip | with `--dir` | out, MB/s | in, MB/s |
|---|--:|--:|--:|--:|
| `power` | 0.55 to 0.80 ms | 1.1 to 1.3 ms | 384 to 404 | 113 to 125 |
| `crash` | 0.20 to 0.24 ms | 0.36 to 0.41 ms | 417 to 444 | 198 to 223 |

Inbound bytes are logged on three seats, which is probably their limit: 200 MiB through `cat`'s stdin and stdout made 69 and 107 MB/s. That was not profiled.
Keeping order with live folders is the difference between the first two columns. It stays, since a server on the host would otherwise read stale files.
A Go guest opened 3,000 connections at once and had each echo in 2.8 to 4.7 s. The same to another job on the chip's own loopback took 38 s, on busy cores.

## What went wrong
- glibc's resolver sets `IP_RECVERR`, which the chip refused, and `AI_ADDRCONFIG` wants an address other than 127.0.0.1. The option is now remembered, and a job with a network also sees 127.0.0.2.
- Names that were looked up in vain were first sent to the gateway. A job that failed at once had ended before its gateway attached, so they now go with the job's notes.
- The first window was 128 KiB. Credit counts against the kernel's buffers, so idle connections would soon have throttled busy ones. It is 32 KiB in the second run above, at no cost that shows.
- A killed process's sockets close cleanly, so a server would take half an upload for a whole one (`CloseOnDeath` in spec/gateway). They have `SO_LINGER` 0 until the guest has closed.

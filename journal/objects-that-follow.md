# Pipes, sockets and counters go where they are used

## The problem

`bursty` spent 59% of its messages on pipes, sockets, eventfds and signalfds that had stayed where they were made ([bursty.md](bursty.md)).
A server's `ppoll` of its own descriptors asked another kernel 98% of the time. A pipe between two other kernels cost four messages for each 4 KiB,
and a pipeline of nine filters took 9.3 s on 32 kernels against 1.1 s on one. [ipc.md](ipc.md) had left this for later.

## How a shared file moves

| option | |
|---|---|
| A new name at the new home, as a private file gets | An epoll, `kcmp` and every other holder know the old one. Kept for what one process alone has and no epoll lists |
| Lend the state, and recall it for all but reads and writes | A recall cannot be refused, so calls that wait would have to move, with their interruptions and their hold on a closed file. Not built |
| Carry shared files in their user's parcel | No message for the move, but the home's record and the file then travel on different channels, and a request can overtake the file. `spec/lodging` finds that (`MoveDirectly`). Every other user must find it again anyway. Not built |
| **Lodge the whole description, and leave the count of references at the home** | Chosen. A move is one notice from the home, or two by way of it. It happens only when no call waits, so it may always be put off |

A request that finds the file gone is passed on by asking, and not by `Forward`, since an interruption and a probe must follow it. That costs two more messages a hop,
once, because the home then tells the caller's kernel. A process takes those guesses along. The last close of a lodged file costs three more.

The keeper decides, from who has made the last few calls of each kind. A poller wins over a writer, and a writer of small pieces over a reader, since bytes can be sent
ahead of a reader but a write must know that it has room and a reader. Large writes claim least. A move that was not followed by use doubles the claim that the next one needs.

## Streams

A write that has returned must be seen everywhere, and a read gets all that it has room for. So neither end can simply keep a buffer. With the pipe at the writer, the reader's kernel is sent
the *front*, which no later write changes, and serves only the reads that it fills. The writer then sees too little room at worst. That matters only to a call that must not block,
which recalls. Writing behind, with the pipe at the reader, was not built: every read that found the pipe empty, and every close, would have had to recall.

`journal/experiments/objects/pipes.c`, 8 MiB of random bytes, 8 kernels on 8 cores of a busy host, default durability, one run each. Each row leaves out one change. MB/s, and messages:

| write, read | 4 KiB, 4 KiB | 128 KiB, 4 KiB | 4 KiB, 32 KiB | 128 KiB, 128 KiB | socket, 4 KiB |
|---|--:|--:|--:|--:|--:|
| **all** | 59; 987 | 89; 195 | 55; 747 | 105; 191 | 84; 857 |
| no lodging | 25; 5,291 | 48; 918 | 26; 4,759 | 89; 433 | 25; 5,263 |
| no advance | 30; 4,174 | 90; 217 | 58; 581 | 86; 191 | 36; 4,089 |
| no lingering | 42; 1,324 | 91; 195 | 73; 750 | 122; 191 | 80; 906 |
| none of them | 21; 8,296 | 24; 4,273 | 22; 8,239 | 72; 433 | 22; 8,289 |

A reader that has threads holds what it reads, which took two round trips from afar. It now holds bytes of the advance instead: 12,339 messages and 8 MB/s became 985 and 26, in pieces of 4 KiB.
That first gained nothing, since a stream has no front while it is held. The advance begins at the release.

On 32 kernels, with 8 MB of digits, before and after lodging and advances (the commit changed in between too): `cat | bzip2 | md5sum` 4.4 s and 5,546 messages, then 1.7 s and 494, against 1.9 s on one kernel.
The nine filters: 9.3 s and 39,856, then 0.9 s and 13,526.

Their readers were faster than their writers, and were answered for each 4 KiB. Lingering took that to 8,900 messages, but only 4% off the CPU and nothing off the time. The guess that messages were the cost was wrong here:
a byte that crosses costs about 35 ns, in three logs and their copies. So messages of 8 KiB or more are now always compressed. With C headers as the text, that took the filters from 0.79 to 0.56 s, and from 2.6 to 2.1 s of CPU.
Random bytes lose nothing that could be measured. The roofline is the slowest filter, 0.2 s. What is left is the cost of a logged byte, and the 64 KiB that a pipe may hold for each round trip.

## `bursty`

Messages of the flat-out phase, which always makes the same 95,476 acts (64 kernels, a quarter, 5 s, `crash`, seed 1, one run each). The host was too busy for times, and forced moves
add messages when a run is slow.

| left out | messages | |
|---|--:|---|
| nothing | 86,970 | |
| lodging, and carrying private pipes and counters | 147,961 | |
| sparing servers the forced moves | 138,667 | each move of a server leaves 50 pipes, and 50 clients' guesses, behind |
| lodging a thread's memfd | 132,760 | a pinned thread that had moved made all its derives, revokes and closes from afar |
| starting a signal where its target was last heard of | 96,575 | a `tgkill` took 3.9 messages to arrive, and takes 1.0 |
| `sigaction` that changes nothing | 94,201 | `posix_spawn` from a pinned thread waited 11,550 times in a run, and waits 750 |
| all of them | 259,632 | |

In the offered phase, with all left out and with none: seed 2, 479,764 and 189,523 messages, 31.4 and 23.2 µs a change. Seed 3, 675,312 and 252,886, 33.1 and 23.3 µs.
`bench bursty` at a quarter with the defaults, with the host at a load of 165: 99.6% of the calls made, 65% within 50 ms, 21 µs a change, and 139,000 changes a second flat out. Other changes share in that.
`day` sends the same messages, at 7.1 and 7.3 µs a change before and 7.4 twice after.

## What went wrong, and what was not done

- Shortening a process's trail when it is followed looked like the cure for signals. But a busy process moves several times between two signals, so the trail is long again by then. Its last signal says where it is for nothing.
- Sparing a server only for 100 ms did little: between phases servers are all that runs.
- A process took 60 MB of full pipes along, and filled its destination's disk. A parcel now takes 64 KiB of them.
- A memfd could never move once another kernel had read a page of it. With no mapping left, those copies can end with the old inode.
- Large writes first counted as reads, and so broke the reader's claim: 3,540 messages where 579 do.
- With the pipe of reports at its writer, no read crossed a loan any more, and a planted bug went unseen. A case with pauses has 41 crossings in 39 seeds.
- Quick paths for `read`, `write` and `close` were not built. Their handlers are 0.55, 0.6 and 0.27 of the 25 µs.
- TCP connections, datagram sockets, FIFOs and terminals stay where they were made. Epolls [came to move later](round-trips-of-a-day.md). `recv`, and a reader or writer that polls, get no advance.

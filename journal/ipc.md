# Pipes, sockets and terminals are served at one home

## The problem

The two ends of a pipe usually run on different kernels, because `exec` places each program of a pipeline on an idle one. A write
that has returned must be seen by the next read or poll anywhere. A reader that is interrupted or killed while it waits must take
nothing: make's jobserver is a pipe of tokens, and a lost token is a job slot lost for the rest of the build.

## What we chose

A pipe stays where it was made, and every read and write is a request served there. Nothing is granted or read ahead. Data leaves
the buffer only in the step that answers a read, so an interruption that gets to the home first has taken nothing, and one that
gets there second finds a read that has already succeeded. The same code serves a caller at the home, with no message.

We did not build the alternatives, and have no figures for them. A narrow form of the first came [later](the-hop.md).

- **Read ahead to the reader's kernel.** A second reader, or the first one's death, needs the bytes recalled in order.
- **Let a remote write return before it arrives.** A process that writes, and then tells another to look, would find nothing there.
- **Move the pipe to its writer.** The table says what that would gain: three or four times, for small writes between two kernels.
  The pipes of a build carry tokens and diagnostics, so we left it.

## What it costs

`journal/experiments/ipc/ends.c` on 8 kernels, the lowest and highest of three runs. The host's 32 cores were shared, at a load
average of 430 to 550, so only the ratios mean much.

| pipe at kernel 0 | MB/s in writes of 4 KiB | MB/s in writes of 64 KiB |
|---|--:|--:|
| both ends there | 88 to 144 | 344 to 392 |
| the writer there, the reader away | 22 to 27 | 29 to 35 |
| the reader there, the writer away | 9 to 13 | 32 to 33 |
| both away | 6 to 7 | 17 to 20 |

A reader that is away pays a round trip for each 64 KiB, which is all that a pipe holds. A writer that is away pays one for each
write. One byte echoed over TCP takes 10 to 14 µs on one kernel, and 451 to 505 µs between two.

We guessed that small local writes were slow because `append` grows a large buffer by a quarter at a time, and tried doubling.
It gave 78 and 146 MB/s against 131 and 161, so it was not kept.

## The jobserver

Eight processes on eight kernels shared one token for two seconds, each holding it for 1 ms, in the same three runs.

| waiting by | turns at the pipe's home | turns on each other kernel |
|---|--:|--:|
| a blocking read | 156 to 159 | 137 to 156 |
| poll, then a read that does not block | 529 to 865 | 24 to 42 |

Blocked readers queue at the home and are served in order. Pollers are all woken and then race, and the one that needs no round trip
mostly wins. That is unfair, but none starved, and a build needs only that a free token is taken by somebody.

## Both ends of a connection live on one kernel

The obvious layout gives each socket its own buffer at its own home. Then a sender must know whether there is room on another
kernel, so the two need credits, and closing needs a handshake. Instead, `connect` makes the server's end on the client's kernel
and sends the listener only a reference to it. `accept` hands that reference out. A connection is then two buffers side by side,
and every rule of shutdown and reset is a few lines in one step.

By count it costs the same. An echo is two round trips either way: one for each send there, and here none for the client and two
for the server. The price is that a server pays for all its calls, and polls one kernel for each that has a client.

One race shaped `connect`. The server may accept and use its end before the listener's answer has reached the client's kernel. So the
client first looks the listener up, then makes both ends whole, and only then knocks.

Ports are dealt out to kernels in turn, so a socket that asks for any port gets one without a message. Abstract names are homed by hash.

## Descriptors in flight

A descriptor in a socket's queue is a reference and not a right: its home is asked at every use. So a revoke reaches it with no code
in the socket at all. Sockets that are kept open only by each other's queues need a garbage collector, as on Linux. At first we only
bounded the leak, but a guest can see it: a pipe whose writing end is caught in such a ring never ends.

The ring may span kernels, and counting by generation does not say who holds a reference. It does say whether some given tickets are
all that there are. So a kernel with descriptors in its queues follows them after 100 ms, and then ever more rarely, and asks each
socket's home just that (`socket/garbage.go`). Garbage stays garbage, so nothing is frozen meanwhile: the counts are read between two
readings of the queues, and a socket from which anything was taken in between counts as alive. Sending and receiving pay no message
for it. We did not build the alternative, in which each send tells the descriptor's home where it waits.

## A bad buffer, and `accept`

Linux looks at a read's buffer only when it has a byte to store. Pipes and streams then keep the byte, while terminals, datagrams, events,
timers and signals lose what was taken. So the first kind wait without taking, and the others are simply read, and the store fails.

`accept` used to check that a descriptor was free, and put the connection back if another thread had taken the last one meanwhile.
That lost nothing, but gave `EMFILE` where Linux succeeds. Now it sets the descriptor aside, which is less code. An `accept` that fails
away from its process's home pays one more round trip, to free it.

## Job control without asking

A terminal must know whether its reader is in the foreground. Asking the reader's home would add a round trip to each read, so every
read and write of a file that cannot be mapped carries its caller's group and session.

## Splice

Between two streams, a splice holds data that it has read and may not be able to write. We first refused it with EINVAL, which
programs take as a hint to copy. Now it waits for room, reads, writes what fits, and puts the rest back, for which the source has kept room.
At first it overfilled the destination instead, so that a pipe of two pages took eight.
That still lost the chunk if the destination failed meanwhile, as when its reader left while the splice waited for the source. So what
is not written is put back at the front of the source.

At first the caller's kernel read, wrote and put back in three calls. That lost bytes in three more ways: the source could be revoked or
closed between the first and the third, a job's stdin could not take bytes back, and a second reader could overtake them or see the end.
Letting the put-back through a revoked capability would have mended only the first. Now the whole splice is one operation at the source's
home, which a revoke or close waits for like any other, and other readers wait while it holds bytes. `sendfile` and `copy_file_range` read at
explicit offsets, so they never held the only copy.

Allowing socket to pipe, while pipe to device was still refused, was a mistake that Go's `TestSplice` caught: Go had already
moved the data into its pipe when the second half failed.

## How it is tested

`guest/tests/{pipe,socket,terminal}.c` pass on Linux, and on 1 and 8 kernels. `TestCommunication` in `internal/kernel` runs them in
the simulator, where every blocked call is saved, loaded and replayed, with instances failing in a third of the runs. It then requires
that no buffer, socket, name or terminal is left.

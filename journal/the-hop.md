# A stream lends its bytes to a reader that takes turns

## The problem

Two processes on two kernels that take turns through pipes, both homed with the first, paid four messages for a round trip, and each
waited for the one before: a write, its answer, the next read, its answer. The data was at the home before the read was. The `calls` workload
counted four wake-ups a round trip. Posted entries had halved the cost of each, which gave 2.4 times the rate at a453335; the aim was 3.

## What we chose

After four writes running that were each read whole from one kernel, the home *lends* the next to that kernel unasked
(`caps/readahead.go`, modelled in `spec/readahead`). A reader that polls first gets the loan with the answer to its poll. The next read is served from the loan, and a
notice tells the home how much it took. If the read has already left, the loan answers it on arrival, and the home, which can tell that the two
crossed, sends nothing. There are still four messages, but they go in pairs, and only two wake anybody.

- **A loan is all that the stream holds, and the stream stands still meanwhile.** Any other read, a write, a poll, `FIONREAD` or a close recalls it and
  waits. A write must: otherwise two writes that had both returned could be read as only the first.
- **No read waits at the borrower.** One that finds no loan goes to the home as ever. So `O_NONBLOCK`, timeouts, signals and the end of the
  stream needed no new code.
- **Only a root capability is lent to.** Nothing can revoke one, so revokes know nothing of loans.
- **Each recall doubles the turns that are needed**, and a read from another kernel starts the count again. So a jobserver with many readers seldom lends.

We did not build a standing delegation, in which the home pushes every write and the reader waits at its own kernel. It needs the description's
flags and the socket's options there too, and a short read still has to ask whether more is on its way.

`recv` and `recvmsg`, derived capabilities, TCP, datagrams and writes of more than 4 KiB get no loans, and cost what they did.

## What it gained

Round trips a second, on 64 kernels and 8 quiet cores, under `rookery run`. The three builds were run in turn.

| | a453335 | without loans | with loans | wake-ups, without and with |
|---|--:|--:|--:|--:|
| pipes | 1,549, 1,491, 1,363 | 3,824, 3,356, 3,550 | 6,054, 7,573, 6,870 | 4, 2.03 |
| a unix socket | 1,461, 1,371, 1,389 | 3,422, 3,273, 3,470 | 6,200, 7,360, 6,629 | 4, 2.03 |
| `epoll`, 64 clients | 833, 1,081, 1,046 | 1,902, 2,030, 2,057 | 3,649, 3,005, 3,288 | 5.7, 4.0 |
| pids | 2,119, 1,664, 1,736 | 3,449, 4,308, 3,711 | 3,793, 3,695, 4,375 | 2, 2 |

A question about a pid is one round trip, and loans do nothing for it. But `getpgid` was fetching the whole description of the process, with its
command and its environment. It now asks for two numbers. Later runs, when the host was faster for both:

| | a453335 | now |
|---|--:|--:|
| pipes | 1,996, 1,630, 2,081 | 9,404, 8,887, 9,737 |
| a unix socket | 1,998, 847, 1,951 | 7,660, 9,572, 9,057 |
| `epoll` | 1,391, 1,017, 1,207 | 4,934, 5,000, 4,550 |
| pids | 2,530, 2,397, 2,493 | 6,107, 7,669, 6,613 |
| pipes on one kernel, thousands | 234, 304, 232 | 274, 272, 260 |
| a socket on one kernel, thousands | 215, 218, 202 | 174, 175, 167 |
| `epoll` on one kernel, thousands | 147, 132, 147 | 132, 154, 148 |
| pids on one kernel, thousands | 259, 230, 250 | 846, 1,126, 1,150 |

The socket on one kernel was already slower before there were loans. We have not found why.

`experiments/ipc/tokens.c` passes a jobserver's tokens. These are turns a second, the medians of seven runs that spread by a third or more.

| readers, tokens | without loans | with loans |
|---|--:|--:|
| 1, 1 | 3,630 | 9,164 |
| 8, 1 | 6,489 | 7,253 |
| 8, 4 | 23,134 | 22,169 |
| 1, 1, polling first | 3,039 | 4,085 |
| 8, 4, polling first | 14,081 | 14,030 |

## What went wrong

The model's first verdict on the right protocol was a violation. It had a read that crosses a loan take effect when the loan arrives. But the home
may see the read first, and go on. The read takes effect at whichever comes first, and both lie within the call.

The first test of a second reader could not fail: it wrote again before the borrower read, and that write recalled the loan which the
planted bug had left out.

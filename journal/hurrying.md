# How much slack, and whom to hurry

## The problem
With [slack](sharing-the-host.md), the day still cost 9.8 µs a change on 32 cores, and builds beside it reached twice qemu-user's rate where the bar is three. In some runs the waits rose to
several seconds for no reason that we knew.

Counting windows showed both. The slack was meant to grow to 16 ms on a full host, but it followed how late timers were, and loops preempt compilers, so their timers never were late. It
stayed near 7 ms, and the chip made 46,000 windows a second.

All runs here are of 256 kernels on 32 virtual cores of an older AMD EPYC. Each is one run of 15 to 20 s. Rows in one table are from one machine.

| `day`: slack; a thread is pressed after | windows a second | µs a change |
|---|--:|--:|
| about 7 ms; 28 ms | 46,300 | 10.4 |
| 12 ms; 48 ms | 38,100 | 8.6 |
| 24 ms; 96 ms | 31,000 | 7.8 |
| 16 ms; 96 ms | 27,100 | 7.6 |

So **a window costs about 250 µs**, where we had reckoned with 100, and more slack does not give fewer windows. A thread gets one round trip for each slack, and the busiest need 45 to 70 a second.
From about 14 ms on they cannot keep up, so they are always pressed, and each of their calls costs two more windows.

**That is also how the chip collapsed.** On a machine whose own host was short of cores, all threads fell behind, so all were pressed. There were up to 55,000 windows a second, where a calm run had 23,000. A change cost 14.4 µs, and the p99 was 10 s.

## What was built
- **The slack follows how busy the host is,** by /proc/stat, from 6 ms to 13. An idle host keeps short waits.
- **A thread is as far behind as its last deadline.** It had counted as unrested since a timer last woke it, and one that is busy four fifths of the time seldom sleeps, though it is only a few milliseconds late.
- **When timers are late, a hurried kernel keeps up to 8 ms of slack.** That bounds the windows just when they cannot be afforded.
- **Urgency travels with each message** (356a0ed). Before, a pressed thread's kernel gave up its slack and hurried the one that it asked. That woke for every unrelated message meanwhile, and missed all that
  a build waits for at second hand: a recall, a search that is passed on, a child's exit, a write to a pipe. Now a step that is taken for a pressed thread sets one bit in its messages, and so does each step that those cause.
  It replaced two guesses in the survival layer at which message was an answer.
- **Go's heap grows in huge pages.** That had lost twice, at 1 to 2%. With the other costs down, a random half of the instances of one run used 4.7% less CPU than the rest, and 6.5% in another.

## Cores that stood idle
With all that, builds beside the day reached 2.6 times qemu-user, and three or four cores were idle throughout, though 80 compilers wanted one. So were they on an empty chip. There are as many [turns](sharing-the-host.md)
as cores, but Linux leaves two of them on one core for a while. These are builds in a row on one chip, in this order. **They got faster as they went,** so only neighbours can be compared.

| turns, and their length | idle cores | seconds beside the day | on an empty chip |
|---|--:|--:|--:|
| 32 of 25 ms | 3 to 4 | 27.9, 25.3 | 9.7, 8.3 |
| 32 of 100 ms, each bound to a core | 1 | 21.7 | 7.4 |
| 22 of 100 ms | 4 | 24.1 | |
| 48 of 100 ms (40 on the empty chip) | 1 to 2 | 18.6 | 8.3 |
| 32 of 100 ms | 2 to 3 | 19.9 | 8.2 |
| 32 of 100 ms, bound, again | 1 | 16.8 | |

More turns fill the cores too, but gave the empty chip nothing. So turns are bound, and only while some must wait. Pinning whole instances had gained 4%, and been dropped.

## With `power`
A keeper's sync takes 1.3 ms, but a commit 5 to 7, and the busiest threads then cannot keep up.

| `day` for 12 s with `power` | part made | p99 | `build` against `crash` |
|---|--:|--:|--:|
| one window in flight | 97.5% | 5.6 s | 69% |
| [running ahead](running-ahead.md), as between hosts | 61% | 12.7 s | 82% |
| *on another machine, with leaders that wait 50 ms before they sync for themselves:* one in flight | 100% | 2.8 s | |
| running ahead | 97% | 5.3 s | |

The second row was a storm: keepers were 4 ms late, so leaders made 14,000 syncs a second of their own, and the keepers' then took 20 ms. Running ahead makes more windows, and stays off on one host.
Using it only for kernels that are not paced would probably give builds that 82%. We have not built the recovery to a consistent cut that would let `power` run on posted entries. [cheaper-syncs.md](cheaper-syncs.md) goes on from here.

## What lost
| | result |
|---|---|
| Mail as datagrams (ab66b8b): one `sendmmsg` and two `recvmmsg` for a window, and no connection for each pair | 6.93 and 6.95 µs, against 6.93 and, in that machine's first run, 8.25. Looking up each address costs what the cold socket did. |
| A hub for mail | Not built. To save calls it must hold mail for a millisecond or so, and then three round trips in ten would take two slacks. |
| Go's profile-guided optimisation | 7.96 and 8.05 µs, against 8.29 and 8.08. Not worth a profile that goes stale in the tree. |
| Huge pages for our own code | 2%, and only if Linux happens to have read the file in that way. |

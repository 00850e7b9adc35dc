# What a trip is made of, on real machines

## The question
The day has a cliff at a round trip of 14 ms between kernels. On 16 virtual machines a trip took 25 to 45 ms, and on one machine with hosts as processes it takes 10 to 15.
**How much of a trip on real machines is their network, and how much their disks?** One machine cannot tell, since its hosts share a loopback and a disk. The answer decides whether today's commit rule, at two round trips and two syncs, can reach the targets.

Five machines of 8 cores are the fewest that have five seats. They run a quarter of `workday` on 80 kernels, with a probe of TCP's round trip beside it, once with the state on the disk and once in memory.

A second question needs the same five: **do syncs beside the loop, own copies and threaded stand-ins gain anything there,** with all hosts and with one lost? Four cores here give each host one, and cannot tell.

## The answer
Virtual machines of 8 AMD EPYC cores, whose network goes through tunnels on those cores, with `failures = 2` and 1,250 forced moves a second. Every output was right. Single runs, in two sittings, on different machines. Times are means in ms, of a probe at a higher priority.

| | network's round trip R | sync S | 2R + 2S | a create, p50 | p99 | made |
|---|--:|--:|--:|--:|--:|--:|
| idle, or one build | 1.7 to 3.0 | 0.4 to 0.7 | 4 to 7 | | | |
| a quarter of `workday`, `--at-once 4`, 40 s | 2.2 to 4.4 | 0.6 to 1.3 | 6 to 11 | 37 | 7.1 s | 99.5% |
| the day alone, a minute later | not probed | | | 36 | 1.9 s | 99.7% |
| the same, with every core kept awake by a loop of the idle class | 9.1 | 2.0 | 22 | 52 | 4.2 s | 97.5% |
| the same without those, a minute later | 15 | 3.6 | 37 | 255 | 10 s | 84% |
| the day alone, second sitting, five runs | 5.4 to 8.9 | 1.2 to 2.9 | 13 to 24 | 37 to 59 | 1.4 to 3.7 s | 96 to 99.8% |

- **The network is three to five times the disk.** Under the day it is a half to all of the 14 ms that a hurried trip may take, before any core is waited for. It swings fourfold from one minute to the next, with up to a third of the cores' time stolen. So **today's rule cannot carry the day on these machines,** and [provisional entries](provisional-entries.md) are the rule that could.
- **A create's median is not the network's.** Most threads are not hurried, and wait for trunks' company and for slack.
- **Cores that never sleep gain nothing,** so it is not the waking of virtual cores. We had guessed that it was.
- On a busy host `rookery host` took half of a core, the keeper a third, and the tunnel a quarter. One trunk carried 3 MB/s in 670 packets.
- The run with its state in memory was not made: the probe had shown the disk to be the lesser part.

The second question is answered in [syncs-beside-the-loop.md](syncs-beside-the-loop.md).

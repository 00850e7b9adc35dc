# What a trip is made of, on real machines

## The question
The day has a cliff at a round trip of 14 ms between kernels. On 16 virtual machines a trip took 25 to 45 ms, and on one machine with hosts as processes it takes 10 to 15.
**How much of a trip on real machines is their network, and how much their disks?** One machine cannot tell, since its hosts share a loopback and a disk. The answer decides whether today's commit rule, at two round trips and two syncs, can reach the targets.

Five machines of 8 cores are the fewest that have five seats. They run a quarter of `workday` on 80 kernels, with a probe of TCP's round trip beside it, once with the state on the disk and once in memory.

# Waves on 16 hosts

## The question for real hosts
`build --at-once 12` on 16 hosts goes in waves, with the hosts idle for half of the time ([hop-between-hosts.md](hop-between-hosts.md#for-real-hosts)). Hosts as processes share 8 cores and one disk, and show none ([one-gateway.md](one-gateway.md)).
Four real hosts show none either. What do the jobs wait for in the troughs of 16, and what does a round trip of the day's busiest threads consist of there?

Next: beside builds a call of the day takes 42 ms, and alone 16. Is that the checkpoints' bytes in the network, or the slowest keeper of each fan?
Then: with fans of four, does holding compilers back still help the day, and what does it cost?
And where does a call wait on a full host: for a core, or in the network?
Last: do 1,000 kernels on 32 hosts hold the day beside builds?

# The day on 16 and 32 real hosts, stage by stage

## The question for real machines
On 32 cores, with hosts as processes, a hurried trip beside builds is 18 ms, of which the delay is 4 and no other stage is more than 3.5. There the hosts share a disk, and their packets cost little.
**On 16 real hosts, which stage holds the rest of 25 to 45 ms, and would a rule with one crossing for each hop carry the day there?** And what do today's builds, the day beside them, a host's loss and 1,000 kernels give?
Only 32 machines hold 1,000 kernels. As two chips of 16 they answer the other questions side by side.

# The stated target, under faults

[Workloads](../docs/workloads.md) says what Rookery is designed for. That had never been checked whole while things fail.
An earlier try on ten hosts lost three guests of 110 and halted two kernels, and [the rules for memory and disk](who-is-killed.md) have been rewritten since.

## The questions
1. **On ten real hosts of 8 cores,** with 256 kernels, about 128 GiB of guests, a million files in a volume and as many as time allows in a folder, builds in live folders, and a roll:
   does any guest die, any kernel halt, or any answer come out wrong, while one and two hosts lose power, are cut off, destroyed, removed and replaced? And do 1,000 kernels run there?
   No one machine at hand has that memory, and only separate ones lose their disks and their power apart. Ten hosts of 32 GiB are the fewest that hold 128 GiB with two lost.
2. **On one host of 32 cores,** do 256 kernels keep every promise for an hour of faults, with the full day beside builds? The day needs all of those cores.

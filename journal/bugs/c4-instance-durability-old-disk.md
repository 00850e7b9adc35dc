# c4: with durability `instance`, one bad disk lost confirmed writes

**How it showed.** Kernel 0's three seats were killed at once, and its own disk came back old or empty. The last 200 ms of confirmed writes were gone in silence, or the chip was refused for good.

**Found by** the search for bugs at a93e484.

**Cause.** A posted entry is on one disk and in two sockets, and the sockets die with the keepers.

**Fix.** Entries are posted only on a chip that ends with its command (`run`, `demo`, `check`). Nobody has an old copy of its disks, and its results are confirmed only once they are copied back:
if it loses three processes and a disk at once, the command fails and says so. On a chip of `up`, `instance` means `crash`, and `status --json` says so. The test that kills at every step still has its chips post, by way of its breakpoints.

Still open: on such a temporary chip, three seats that are killed at once and an emptied or damaged own disk end the command, with an error. While entries are posted no fix is possible: the last ones were then on that disk and in
the memory of those processes, and nowhere else. `--durability crash` is the fix, at its price in speed.

**Test.** `TestALastingChipOutlivesThreeKillsAndABadDisk` in test.

**Cost.** `up --durability instance`, and so what `bench` measures on such a chip, now has the speed of `crash`: see the row "by durability" in docs/performance.md.

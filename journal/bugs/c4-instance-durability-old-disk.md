# c4: with durability `instance`, one bad disk lost confirmed writes

**How it showed.** Kernel 0's three seats were killed at once, and its own disk came back old or empty. The last 200 ms of confirmed writes were gone in silence, or the chip was refused for good.

**Found by** the search for bugs at a93e484.

**Cause.** A posted entry is on one disk and in two sockets, and the sockets die with the keepers.

**Fix.** No chip posts its entries any more: `instance` means `crash`, and `status --json` says so. While they are posted no fix is possible, since the last ones are on that disk and in the memory of those processes, and nowhere else.
A first fix left them to chips that end with their command (`run`, `demo`, `check`). There the same faults ended the command with an error, and its work was lost.
`rookery check` now kills both keepers beside a bad disk with every durability.

The code that posts, which only tests still reached, has been removed, with its part of the model. A log's standing and a recovery's report are a byte shorter. The seeds of the simulator that posted now commit as chips do.

**Test.** `TestALastingChipOutlivesThreeKillsAndABadDisk` and `TestATemporaryChipOutlivesThreeKillsAndABadDisk` in test.

**Cost.** Every chip has at best the speed of `crash`. Builds alone were as fast with that, and beside the day a third slower in one run: see docs/performance.md.

# am4: logs that are cut after a crash and a `down` pass for old (open)

**How it showed.** Two instances of three were killed, the chip was taken down, and their logs were then cut short. `up` ended with 0, and a confirmed write was gone. It takes two bad disks, and is the rest of K6.

**Found by** a model that tested the fixes of disks, clocks and keys.

**Cause.** By reading: only an instance that stops cleanly names the ends of its logs.

**Fix.** Not tried. `down` should name those of the logs that it syncs for dead instances.

**Test.** test/open/am4-down-after-a-crash-names-no-ends.

**Cost.** None.

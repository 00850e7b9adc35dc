# kc4: a `cp` as `upgrade` saved a chip of 0.4.0 halted that chip

**How it showed.** A `cp` began while the old kernels were being saved. The copy of the chip ended with "diverged", and so did every later `up` of the old one.

**Found by** a model that tested the upgrade, in 5 of 6 timed tries.

**Cause.** That release's drain does not keep out `cp` or `export`, and nothing looked whether they had run between the save and the stop. Their work in a folder was replayed, which [can diverge](sa14-a-replay-sees-other-holes.md). So could that of a process which had outlived its job.

**Fix.** The chip is stopped only after a save during which nothing has happened (upgrade/fourth_quiet.go). Its counts of instructions and changes, from before the save and after, show any job that came and went. Then it is saved again, for up to a minute, and after that the upgrade is refused with the chip still up.
On one host the instances are then paused, and killed only if their files are as before the last look. So no job can come between the look and the stop.
If a process that has outlived its job keeps running, the counts of the folders' short cuts decide, and the command waits while those move.

| lost | why |
|---|---|
| to hide the sockets from clients | the save and the look need them, and a killed upgrade would leave them hidden |
| to hold the store's lock, which `cp` waits for | it stops every chip of that store |
| to try a copy of the paused chip before it is killed | on many hosts the copy needs the old ports, and a killed upgrade would leave the chip frozen for that long |

**Left.** On many hosts, and beside a process that has outlived its job and keeps running, the look and the stop are some tens of milliseconds apart. Work in a folder that begins just then can still halt a kernel.
Nor is a process seen that only lists or looks up names, or one on a chip whose short cuts are switched off.

**Tests.** `TestALateCopyHaltsNoKernelOfTheFourthRelease`, `TestAProcessThatWorksOnInAFolderOfTheFourthReleaseIsWaitedFor`.

**Cost.** Two runs of the old `status`, about 30 ms each.

# An interrupted `give-up` could not be run again, and `up` then made an empty chip

**How it showed.** By killing the command on a chip of one machine that had a volume of 220 MiB, and on four hosts. The manual says to run it again with the same `--into`.

| killed while it | the next run said |
|---|---|
| salvaged | that `--into` is not empty. On hosts, "no kernel is lost", since it took the instances that it had stopped for sound |
| filled the new chip | "there is no chip: start one with `rookery up`". That made a chip without the volumes, and said nothing. The files were still in the archive |

**Cause.** Only the replacement on hosts could be resumed. Nothing marked the folder until the salvage was whole, and the command opened the chip before it looked at the folder.

**Fix.** The folder is marked first. What an earlier attempt left is moved aside, and not removed, since a disk may have failed since. A state folder with `given-up` and no chip refuses a plain `up`, and `give-up` restores the archive into it.

**Test.** `TestKilledGiveUpGoesOn`, `TestHostsGoOnGivingUp` and `TestNoEmptyChipSucceedsOneGivenUp`.

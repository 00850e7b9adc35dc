# aa8: an upgrade undid a host's move

**How it showed.** After an upgrade, hosts were called at the addresses that `hosts add` had moved them from.

**Found by** a model that checked a record of requests at 0b1bbdee.

**Cause.** They were founders of the new chip, and for those the chip file always won.

**Fix.** A chip file wins only where it has changed. A successor keeps what each host's file last said, after `upgrade` and after `give-up`.

**Test.** `TestAnUpgradeKeepsWhatHasBecomeOfTheHosts`. No test has the case of `give-up`.

**Cost.** None.

# aa1: an upgrade forgot two failures

**How it showed.** A chip that had had eight hosts, and was upgraded on seven, went from five seats to three.

**Found by** a model that checked a record of requests at 0b1bbdee.

**Cause.** That it had been large was known only from its founders and decrees, which the new chip does not have.

**Fix.** The new chip's description says `WasLarge`, after `upgrade` and after `give-up`. Setting `failures` there was rejected, since the hosts' chip files would no longer agree.

**Test.** `TestAChipThatHasBeenLargeKeepsItsSeats`.

**Cost.** None.

# n224: `hosts add` now and then did not wait for a host that was running

**How it showed.** On a crowded machine `TestDownInTheFolderOfAHostThatHasLeftFindsLaterMembers` failed once: `hosts add` had succeeded, and the `hosts remove` after it was refused, since the new host was no member yet.

**Found by** an independent tester.

**Cause.** `hosts add` greets the host after the decree, and does not wait if that fails. But the decree makes a waiting host enrol, and it then closes its port for a moment.

**Fix.** A host that was waiting at the address just before the decree counts as running.

**Test.** `TestAddWaitsForAHostThatClosesItsPort` in test.

**Cost.** None.

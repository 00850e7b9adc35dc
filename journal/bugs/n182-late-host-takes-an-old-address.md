# n182: a host that came back late was never taken in, since an old decree beat its chip file

**How it showed.** While d was away, b was given an address by `hosts add`, and later another by the chip file. d came back with that file, learnt the decree, looked for b at the old address, and stayed `joining`.

**Found by** an independent tester.

**Cause.** A host weighs its chip file against the decrees only when it starts. One that it learns afterwards counts as later than the file, though it may be old news.

**Fix.** A host whose chip file is overruled by a decree asks the others, again after each new decree and until all have answered. If one has a move to the same address that no decree has undone, it takes that move (`followMoves` in `chip/enrol.go`),
and publishes it as [n200](n200-client-keeps-old-addresses.md) describes. So the hosts may start in any order. A file that is merely out of date still does not undo a `hosts add`.

**Test.** `TestALateHostTakesItsChipFileOverAnOlderDecree` in test.

**Cost.** Some greetings, only on a host whose chip file differs from the decrees. No message has changed. The late host's own chip file must have the new address.

# x11: a client advised killing a job of another chip

**How it showed.** The chip of a `--connect` client was replaced by a new one at the same addresses. The client ended with the advice to attach to its job or to kill it, by an id that was now another job's.

**Found by** the search for bugs at a93e484.

**Cause.** That advice was added to every error but that of a missing state folder.

**Fix.** There is none when the hosts refuse the client. The other half of x11, a `prune` that cannot see a chip's state folder, is [d20](d20-prune-forgets-a-moved-chip.md).

**Test.** `TestAClientWhoseChipWasReplacedAdvisesNoKill`.

**Cost.** None.

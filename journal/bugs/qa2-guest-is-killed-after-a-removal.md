# qa2: after a removal, a guest was killed for taking again what it had had

**Showed** Guests filled and freed 196 MiB, round after round. An idle host was lost and removed, and the guest of an heir got 137.

**Found by** a model that tested changes of hosts at c3ad71be.

**Cause** A process was assured of the allowance that its kernel had at the change, and the earlier change for the stand-in had wiped that out.

**Fix** Nothing is remembered of what anybody held. A job may have the pools under which it began ([who-is-killed.md](../who-is-killed.md)).

**Test** `TestPromisesAreKept/taking_again_after_two_changes`, `TestWhatFittedLives`.

**Cost** See [the design](../who-is-killed.md#what-it-costs).

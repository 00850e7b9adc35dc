# d17: `down` through one tunnel left hosts running

**How it showed.** `down --connect` reported success, though some hosts ran on.

**Found by** the search for bugs at a93e484.

**Cause.** All hosts were told at once, so the relay could stop first. The direct way's refusal then passed for a host that was down.

**Fix.** The hosts that others are reached through are stopped after those, from outside and round a broken link alike.

**Test.** `TestDownStopsItsRelayLast`.

**Cost.** From outside, `down` first calls each host once.

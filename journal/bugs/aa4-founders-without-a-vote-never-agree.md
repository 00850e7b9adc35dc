# aa4: two founders that were killed as they joined left hosts that could decide nothing

**How it showed.** They were killed as soon as each had a `chip.json`. After a restart of all three, no instance came `up`.

**Found by** a model that checked a record of requests at 0b1bbdee.

**Cause.** A founder wrote its first vote after `chip.json`. Without one a host counts as blank, and no host could recall its vote from two that were not.

**Fix.** The first vote is written before `chip.json`, beside the marks of the unborn (`Chip.createShare`).

**Test.** `TestFoundersThatAreCutShortStillMakeAChip/after_the_record` in test.

**Cost.** A few syncs at a host's first start.

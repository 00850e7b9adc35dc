# n276: `rookery check` took a true note for a broken promise

**How it showed.** `check --kernels 5 --load build,day`, with seed 1823834354, reported promises 1 and 5 broken. A round of `build` had ended with 0 and a note that 53 of its files were dated in the future.

**Found by** running the check after the last fixes.

**Cause.** The checker's. It writes the load's sources by the true clock, and the round began while the fault `skew` had set the host's clock back by ten minutes. So the note was right, and any note fails a round.

**Fix.** The load's files are all made an hour older before the first round, which keeps their order. Any note still fails a round.

**Test.** `TestBackdatedSourcesAreOldByAClockThatIsBehind` is of that step alone, since the whole takes a round that begins within a few seconds.

**Cost.** None.

An independent attack ran `build` on that seed for 90 s with only skews and kills. Its three rounds passed.

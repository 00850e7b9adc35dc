# n147: `down` failed, and left a host running, that had been given a wrong address and had a way round

**How it showed.** `TestDownFindsAHostThatWasGivenAWrongAddress` failed about once in ten to twenty runs. **Found by** that test.

**Cause.** A host that heard of the new address late became the relay to the old one, and stayed so. `down` then asked that relay for the former address too, and the relay called the new one.

**Fix.** A former address is called directly, as from outside. A host that has been told there is no failure.

**Test.** `TestDownFindsAHostWhoseWrongAddressIsGoneRound`.

**Cost.** None.

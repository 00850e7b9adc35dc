# ab3: `--gdb` closed its port if the folder needed another path

**Found by** a model that tested clients and connectors at 0b1bbdee.

**How it showed.** gdb was refused, and the job waited for it for ever.

**Cause.** The first request was refused for its path, and its end closed the listener that the second needed.

**Fix.** The listener is served once the job has started, and is left open for a second request.

**Test.** `TestGDBFindsAJobThatWasGivenAnotherPath`.

**Cost.** None.

**Found beside it.** After the job's end gdb's stub could wait for an answer that never came, and tell gdb of a child's exit only as the command left. That had been hidden by the wait for the link to close, and failed `TestGDBFollowsAndAttaches` in 7 of 25 runs when that wait came earlier.

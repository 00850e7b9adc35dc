# n207: `down` left a host running that was in the middle of enrolling

**How it showed.** `down` came within about half a second of `hosts add`. It succeeded, and the new host's `rookery host` ran on, and waited for the others. It had no instances, and nothing was lost.

**Found by** an independent tester.

**Cause.** A host that had not yet written the chip's record turned the errand away, and a failure at a host that is no member does not count. One that had just written it began again, which removes the mark `down`.
And `down` asked who the hosts are only when it began, which a silent host draws out to seconds. With `--connect` it missed a host that joined after that, and that one ran on with its instances.

**Fix.** A host takes the errand from the chip that it has found and is waiting to be taken into, and looks for the mark before it begins again.
Each host answers `down` with its decrees, once its instances have stopped, and `down` goes on to the hosts that those bring in.

**Test.** `TestDownStopsAHostThatIsYetToEnrol` and `TestDownStopsAHostThatIsAddedMeanwhile` in test. The look before the new beginning has no test of its own.

**Cost.** The answer to `down` has one more field. As before, `down` does not stop a host of which no member has learnt by the time that it stops, and which has thus been given no instance, or that has not yet found the chip, and it does not fail for one that is no member and does not answer, as in the instant in which that opens its port again.

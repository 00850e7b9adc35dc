# n207: `down` left a host running that was in the middle of enrolling

**How it showed.** `down` came within about half a second of `hosts add`. It succeeded, and the new host's `rookery host` ran on, and waited for the others. It had no instances, and nothing was lost.

**Found by** an independent tester.

**Cause.** A host that had not yet written the chip's record turned the errand away, and a failure at a host that is no member does not count. One that had just written it began again, which removes the mark `down`.

**Fix.** A host takes the errand from the chip that it has found and is waiting to be taken into, and looks for the mark before it begins again.

**Test.** `TestDownStopsAHostThatIsYetToEnrol` in test. The look before the new beginning has no test of its own.

**Cost.** None. As before, `down` does not stop a host that had not been added when `down` began, or that has not yet found the chip, and it does not fail for one that is no member and does not answer, as in the instant in which that opens its port again.

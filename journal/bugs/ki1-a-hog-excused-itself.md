# ki1: after a change of hosts, a guest that was too large to save stopped its kernel

**How it showed.** Once all three hosts had been replaced, such a guest was not killed, and new jobs on its kernel hung. Those two fixes caused it together.

**Found by** a model that read the fixes of ke2 and kf5.

**Cause.** ke2 counts every seat that has moved as room that was taken from the guests, the asking kernel's own too. kf5 lets such room excuse a long log. So the guest's own checkpoint excused it for ever.

**Fix.** Only other programs excuse a leader's long log.

**Test.** A case of `TestOthersAreBlamedForTheRoomOfALog`.

**Cost.** A guest whose checkpoint would not fit even without the inherited seats can still be killed sooner for them. A backup still counts them, its own too. To count only the seats beyond a disk's first number would be exact, and was not tried.

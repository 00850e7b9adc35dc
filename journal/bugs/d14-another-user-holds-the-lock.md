# d14: another user could hold the locks of a chip and a store

**How it showed.** `flock` by `nobody` on a state folder or store of mode 755 hung `down` and `run`.

**Found by** the search for bugs at a93e484.

**Cause.** The folders themselves were locked, which needs only the right to read them.

**Fix.** The locks are on `processes/` and `users/` within them, which have mode 700.

**Test.** `TestALockOnTheFoldersHoldsNothingUp`. `TestPruneKeepsWhatIsNeeded` now takes the new lock.

**Cost.** An older build does not see the lock of this one on a store that they share.

# n170: outputs that were lowered to before 1970 passed for the newest of all

**How it showed.** Some file of the folder had the time 0, as from an archive that was made to be reproducible. Once the outputs were to be built again, `make` said "Timestamp out of range", ended with 0, and built none of them ever again.
**Found by** an independent tester.

**Cause.** They were shown as older than that file, and so with a negative time. GNU make takes that for the year 2514.

**Fix.** If any time has been lowered so far, the oldest files are raised to just after 0, in the same order (`views.order`).

**Test.** `TestWhatIsMovedForMakeHidesNoEdit/n170*`.

**Cost.** Such a job sees the time 0 as some microseconds later.

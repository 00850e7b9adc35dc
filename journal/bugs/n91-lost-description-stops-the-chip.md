# n91: a running chip stopped when chip.json alone was lost

**How it showed.** With that file removed, the supervisor killed every instance, and commands said that the state had been removed. `up` resumed it.
**Found by** a tester who attacked the fix of [n20](n20-missing-description.md).

**Cause.** That file's absence was the sign that the whole state folder had gone.

**Fix.** The sign is that both copies have.

**Test.** `TestAChipRunsOnWithOneCopyOfItsDescription`, in test. **Cost.** None.

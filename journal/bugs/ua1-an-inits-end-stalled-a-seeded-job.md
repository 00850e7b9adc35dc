# ua1: a seeded job got one turn in 20 s once a PID namespace's init had ended

**How it showed.** With `--chaos`, a program that had two children in a new PID namespace had not ended after 45 s. It takes 0.1 s.

**Found by** a model that tested the kernel's calls at c3ad71be.

**Cause.** The director waits for every ending before it gives a turn. An init's end waits for a guest to reap the others, and that guest needed a turn.

**Fix.** An ending that waits for a guest counts as asleep. Any other slow ending is waited for once, as a slow thread is.

**Test.** `TestASeededJobGoesOnWhileAnInitWaitsForIt`. The second rule has no test.

**Cost.** None.

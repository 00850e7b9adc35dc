# f3: with a job in lockstep, a loaded kernel sent other messages than the saved one

**How it showed.** With every kernel saved and loaded after each entry, a job under `--report` whose threads yield to each other ended with "kernel 2 has two histories" in 16 seeds of 16.

**Found by** the search for bugs at a93e484.

**Cause.** `Node.Urgent` is not saved, but sets a bit in each message. Whoever begins a step must set it, and `JoinRound` sent with what the end of a nap had left.

**Fix.** The run loop sets it before `JoinRound`. `Apply` also clears it at its end, where checkpoints are taken, so that no later slip of that kind can matter.

**Test.** `TestLockstepReplaysFromAnyCheckpoint`, in internal/kernel. `TestGuestsReplayFromAnyCheckpoint` reloads in the same way under the guest tests of fifteen subjects, and under `churn.c`.

**Cost.** None.

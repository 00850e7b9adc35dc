# n160: after an `exec` by a later thread, `tgkill` could go round for ever

**How it showed.** The first thread had passed through kernel 2 to kernel 1, and the link between those was cut. Another thread called `exec`, and then passed through kernel 2 itself.
Once the link was whole again, a `tgkill` of it never returned. Without the cut it did.

**Found by** an independent tester, by reading, and then shown with `rookery fault cut-link`.

**Cause.** A thread that calls `exec` takes over the id of the first. The late news of that one's end erased the pointer that its heir had left. A search then went from there to the process's home, whose pointer led back.

**Fix.** A pointer says which of the threads that have had the id left it, and the end of one erases only its own (`pointer`, in proc/table.go).

**Test.** `TestEffectsComeFirst/heir_of_the_first_thread_is_found`, in internal/kernel.

**Cost.** One more name in each pointer, in a thread that moves, and in the news of its end. So checkpoints and those messages have changed.

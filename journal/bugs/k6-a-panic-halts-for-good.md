# k6: a panic halts its kernel for good

**How it showed.** Through the panics and halts of g1, g5, h2, i1 and n1, each of which is mended and has its test. **Found by** a review of the documents' limits, as what those had in common. No input is known that still makes a kernel panic, so there is nothing to reproduce.

**Why the halt stays.** A kernel is a function of its log. A replay that did not panic again would have diverged, and take-overs rest on there being no such thing. The ways on are all worse:
- To drop the window is to drop committed inputs, whose senders have been told so and have forgotten them. What the window did before the panic may have been seen.
- To catch the panic and go on is to run on a state that is half changed, and to give wrong answers in silence.
- To kill the process that made the call mends none of the kernel's tables, which is where those five went wrong.

So no general fix is possible, other than to mend each panic. The halt is loud: clients are told why, `status` says so, the logs stay, `rookery replay` shows it again, and `rookery salvage` copies out each job's folder (`TestAHaltedKernelIsSalvaged`).

A build with the fix could resume such a chip only if it gave the same results for all the rest of the log, and read the same checkpoints. That would be a new feature, and was not built.

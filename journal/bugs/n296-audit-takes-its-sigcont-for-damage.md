# n296: the audit took its own SIGCONT for damage

**How it showed.** At 8afc95d, in `silence` with seed 6590038, P10 was reported broken: a thread answered `bad-pending`.

**Found by** the audit itself.

**Cause.** The recorder's. That scene stops clients and continues them, and a client passes SIGCONT on to its job (n60). The agent blocks a random set of signals while it travels, and wanted none but SIGUSR1 pending.
A SIGCONT that is blocked stays pending on Linux too: under qemu-user the agent gives the same answer.

**Fix.** The agent says when it has found a blocked SIGCONT pending, and the recorder notes whose clients it continues. The judge allows a thread one such finding for each time that the client of its process had been continued by then.
Any other breaks P10, as before.

**Test.** The judge plants a SIGCONT that nobody sent in each history. By hand, with no fault, SIGCONT was sent to the client during each of 12 calls: the old agent gave `bad-pending` 5 times, and the new one named the signal 5 times. With none sent, both gave `ok` 12 times.

**Cost.** None.

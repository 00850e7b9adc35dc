# bd3: the audit took its own SIGCONT for one that nobody had sent

**How it showed.** The scene `hosts-crash` once broke P10. A thread found SIGCONT pending a second after its client's machine was thawed.

**Found by** a model that ran the audit after 6d5399bb.

**Cause.** The audit's, and none of Rookery's. Half of the freezes stop a machine's clients too, and the thaw sends them SIGCONT. A client passes that on to its job, as it should. Two other faults that stop clients record it for the judge, and this one did not.

**Fix.** It records the agents whose clients it thaws. The judge is as strict as before: a thread may find one for each that its own client was sent.

**Test.** The scene. The judge's planted SIGCONT is still caught.

**Cost.** None.

# av2: a job was refused while other hosts were starting

**How it showed.** In the audit's scene `hosts-gateways`, two hosts of three restarted in a storm. A new job on the third ended with 125 before it began (P17).

**Found by** a model that ran the audit after 6d5399bb.

**Cause.** A host that was down was waited for, but not one that listened and had yet to take up its state.

**Fix.** Its answer to an offer of a job's files counts as that of a host out of reach.

**Test.** `TestAJobWaitsForHostsThatAreStarting`. The scene met it once, and was not seen to meet it again.

**Cost.** None.

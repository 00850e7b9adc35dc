# n118: jobs that overlapped left an ELF program stale

**How it showed.** A header or library was first made after its program. One job changed it while another built the program, and both had read more than 64 names.
**Found by** an independent tester.

**Cause.** With no inputs to go by, the outputs were ordered by the births of their names, and the header sank beneath the program.

**Fix.** The first case went when inputs were kept up to 4,095 names (e2). Beyond that, or in a job with many outputs, it was still there. Now what `make` has compiled from unknown inputs is shown as older than all else, unless it is older than all of the other job's outputs already (`inDoubt`, `remake`).

**Test.** `TestMakeSeesAnEditWhereverItsTargetIs/n118*`, with 70 names and with 4,200.

**Cost.** Large builds that overlap are compiled again once.

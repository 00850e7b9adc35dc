# n34: a host did not resume while a lost host's machine served another chip

**How it showed.** It ended at once, and advised an empty folder, which would have destroyed the chip.

**Found by** a tester of many hosts.

**Cause.** One stranger was fatal if no host of its own chip was up yet.

**Fix.** A host that resumes gives way only if most of the others are strangers.

**Test.** `TestAHostResumesBesideOneStranger`.

**Cost.** The folder of an earlier chip is not refused while half of the other hosts are silent. Its instances run, and nobody talks to them.

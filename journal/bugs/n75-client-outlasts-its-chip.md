# n75: a `--state` client waited on, or advised a kill, after its chip had been founded again

**How it showed.** The states of all hosts were removed, and a new chip was founded in them. Six of eight clients still waited after 45 s. The other two advised killing a job by an id that was now another job's, as in [x11](x11-advice-for-a-replaced-chip.md).

**Found by** a tester of many hosts.

**Cause.** A client looked at the folder only once a kernel had answered it. The other hosts refused it, but its own host's instance did not, and led no such kernel.

**Fix.** It looks every second, and gives no advice with that error.

**Test.** `TestClientsOfAHostEndWhenItsChipIsFoundedAgain`.

**Cost.** A client reads `chip.json` once a second.

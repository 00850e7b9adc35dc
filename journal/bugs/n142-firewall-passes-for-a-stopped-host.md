# n142: `down` took a host behind a firewall for one that had stopped

**How it showed.** A host's port refused new connections, and kept those that it had. `down` succeeded, and that host ran on.

**Found by** an independent tester, from reading.

**Cause.** A refused connection counted as down.

**Fix.** If a member refuses, `down` first sees whether the others go on hearing it (`Chip.stillHeard`). If so it stops the rest, and fails with that host's name.

**Test.** `TestDownSaysThatAHostRunsBehindAFirewall` in test.

**Cost.** `down` takes 1.5 s longer if some members have stopped and others run.

**Still open.** A host that refuses everybody, on old connections too, cannot be told from one that has stopped.

# n142: `down` took a host behind a firewall for one that had stopped

**How it showed.** A host's port refused new connections, and kept those that it had. `down` succeeded, and that host ran on.

**Found by** an independent tester, from reading.

**Cause.** A refused connection counted as down.

**Fix.** If a member refuses, `down` first sees whether the others go on hearing it, or being called by it (`Chip.stillHeard`). If so it stops the rest, and fails with that host's name.

**Test.** `TestDownSaysThatAHostRunsBehindAFirewall` and `TestDownSaysThatAHostRunsWhichOnlyCalls` in test.

**Cost.** `down` takes 1.5 s longer if some members have stopped and others run. A pulse has one more field.

**Still open.** A host whose connections are all refused, both ways, cannot be told from one that has stopped (its reproducer). The others get the same answers from a host that was killed,
and `down` must succeed after that. So it names each member that has refused, and says that it only takes it to have stopped (`TestDownSaysWhatItCannotKnow`). That is no fix, since its status is 0.

No record can tell the two apart. A host that is killed leaves none, and one that says goodbye may be started again behind the firewall, as in the reproducer. So the only other choice is to fail whenever
a member has stopped, and so for every second `down`.

**Since then.** What is left is a limit in docs/hosts.md, which `TestDownSaysWhatItCannotKnow` tests. The reproducer has gone.

# by1: the next server took a killed one for a program of the host's

**Found by** a model that ran the tests on crowded cores. `TestALockAndItsWaiterOutlastLostServers/connect` failed once.

**Showed** "the job lost its lock on ... (EAGAIN)", though no program of the host's wanted the lock.

**Cause** The wait for an earlier server's banner could end in two ways while a killed server still had its locks.
1. It ended after 30 s. A killed process keeps all its files while one thread waits for a disk, as in `fsync`. In the run that failed, the test's other two cases each took about 58 s longer than usual, which suggests that the disk stalled. So this is the likely cause, but it is inferred: the test was not made to fail again.
2. Linux closes a killed process's files one by one, here from the highest descriptor down. A lock with a lower descriptor than the banner's outlasted it. In some 60 looks at that test's servers the lock's was always the higher, but a later lock can get any.

**Wrong guesses** A lease that fails the open (the open waits). A successor that inherits the count of missed pings (it is reset). Delays of 150 to 550 ms at the start of each term provoked nothing.

**Fix** The banner's offset is its server's pid, and the 30 s do not run while that process is dying. The banner's file is kept in a socket, so it is closed last.
A server in another pid namespace, or of an earlier release, still gets 30 s, as a paused one does.

**Tests** `TestOnlyADyingServerIsAwaitedWithoutLimit`, and `TestAKilledServersBannerOutlastsItsLocks`, which failed 46 times of 50 before.

**Cost** A pair of sockets and one more open each time a server goes from no lock to one. A folder whose killed server had locks waits as long as that one's disk does.

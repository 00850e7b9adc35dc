# am2: one slow clock at a reboot stops the monotonic time

**How it showed.** Three hosts rebooted, and one clock was an hour slow. That host and another were up five seconds before the third. A job on the idle chip then saw `CLOCK_MONOTONIC` move by 0 s in 10. 0b1bbdee has it too.

**Found by** a model that tested the fixes of disks, clocks and keys.

**Cause.** After a reboot the monotonic time begins from the date. That of two hosts is the slower one's, and so was an hour before what the kernels had reached. One host with a slow clock had the same.

**Fix.** Before each window a leader compares its kernel's monotonic clock with the host's, and raises the host's if that is over a second behind (`instance/steady.go`). The other hosts follow, as they did before.
To wait for a date that is not doubted was thought of. That would stop a chip whose third host is lost, and does nothing on one host.

**Test.** `TestTheMonotonicTimeRunsAfterABootWithASlowClock` in test.

**Cost.** None. The time for which such a chip was down is not counted, since no clock knows it.

**Checked again** at 35489534 with the reproducer of 6d5399bb: the time ran in 4 runs of 4.

# ae1: one slow clock made the monotonic time leap after a reboot

**How it showed.** One host of three was an hour behind. Another was shut down first, and then the rest. After the reboot `CLOCK_MONOTONIC` had moved by an hour, and a job with `--timeout 30m` was killed.

**Found by** a model that tested many hosts after 0b1bbdee.

**Cause.** While two hosts run, the date is the slower one's. Both saved that as a setting of the date. After a reboot the monotonic time begins at the date less that setting, and the date was right again.

**Fix.** No setting is saved while the date is one host's word against another's (`instance/median.go`).
To keep the date where it was, between two clocks that disagree, was thought of. A host that starts then has no such date, and the hosts would differ by the whole error.

**Test.** `TestOneSlowClockMakesNoLeapAcrossAReboot` in test.

**Cost.** None.

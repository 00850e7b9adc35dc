# n25: a host that had been replaced stalled kernels each time that its service restarted it

**How it showed.** Under the systemd unit it ran for two seconds in three, for ever, and two kernels did less than half of their work.

**Found by** a tester of many hosts.

**Cause.** It remembered nothing of what it had found out ([d13](d13-hosts-do-not-check-who-answers.md)).

**Fix.** It leaves a file `replaced` in its state, and does not start while that is there. The error says so.

**Test.** `TestAHostThatHasBeenReplacedStops`, which now starts it again.

**Cost.** If it was the right one after all, a person must remove that file.

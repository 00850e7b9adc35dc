# Rescue copies outlived a coordinator that was killed

**How it showed.** They stayed in `rescue/` until the next cold start. Meanwhile the restarted instance was `up`, though output might rest on them.

**Found by** a model that read the commit at 0b1bbdee.

**Cause.** They were named for a process, and only that removed them.

**Fix.** They are named for the instance too, and its next process takes them over. spec/stable already lets any flush remove copies that it has done without.

**Test.** `TestRescueCopiesStayUntilTheSeatsHaveSynced` in internal/replication/sim now has such a kill.

**Cost.** None.

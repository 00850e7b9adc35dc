# ac9: an upgrade refused a chip that had lost a host

**How it showed.** Four kernels that had come down to three hosts could not be upgraded. The leader showed only that a follower had gone.

**Found by** a model that tested the operator's tools at 0b1bbdee.

**Cause.** The staged chip was held to the rule for new chips. And the leader's own dismissal of its followers became the cause of the failure.

**Fix.** `Share.Succeeds` excuses it, as it does the successor of a `give-up`. The leader records its error before it hangs up.

**Test.** `TestAnUpgradeKeepsWhatHasBecomeOfTheHosts`.

**Cost.** None.

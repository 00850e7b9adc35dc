# ap7: a release archive depended on the state of git

**How it showed.** An untracked file in the checkout changed its bytes.

**Found by** a model that tested the promises at 6d5399bb.

**Cause.** Go stamps a binary with that state, unless it is told not to.

**Fix.** `-buildvcs=false`.

**Test.** `TestAReleaseDoesNotDependOnGit`.

**Cost.** None.

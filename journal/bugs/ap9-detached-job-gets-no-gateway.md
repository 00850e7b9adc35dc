# ap9: a detached job got no gateway

**How it showed.** `exec --state ../chip --detach`, in a folder that was entered by a link, left no gateway.

**Found by** a model that tested the promises at 6d5399bb.

**Cause.** `filepath.Abs` removes `..` by its spelling.

**Fix.** Its last two callers use `hostfile.Abs`, which takes `..` as Linux does.

**Test.** `TestADetachedJobsGatewayFindsAStateFolderBeyondALink`.

**Cost.** None.

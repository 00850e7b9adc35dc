# va17: a displaced client overwrote the collected output

**How it showed.** After Ctrl-Z of `exec >log` and an `attach` into the same file, the first client woke and wrote its old output over the new.

**Found by** a model that tested clients and streams at c3ad71be.

**Cause.** As in [va15](va15-a-displaced-client-took-stdin.md). Under `2>&1` its own message would have done the same.

**Fix.** Likewise: see [the design](../a-displaced-client.md). It says nothing into a file that its successor has.

**Test.** `TestADisplacedClientLeavesTheCollectedOutputAlone`.

**Cost.** Three system calls for each batch of output to a file, and one for any other.

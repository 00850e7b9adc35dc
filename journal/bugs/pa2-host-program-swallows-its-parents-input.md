# pa2: a host's program swallowed its parent's input

**How it showed.** After `fopen` and `popen`, the parent read none of a short file.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** That of [va1](va1-a-hosts-program-takes-the-guests-input.md).

**Fix.** The same.

**Test.** `TestAHostsProgramSharesItsDescriptorsAsUnderQemu`, "a file that it does not read" and "an offset".

**Cost.** The guest's later calls at that offset each take a round trip to the command.

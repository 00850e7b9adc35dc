# va7: a child of a host's program got a false end of its input

**How it showed.** A tool that left its work to a child counted 0 of 1,000 lines.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** The relay was closed when the program ended.

**Fix.** It lasts until no process of the host's has the pipe. A file needs none.

**Test.** `TestAHostsProgramSharesItsDescriptorsAsUnderQemu`, "a child that outlives it".

**Cost.** One more call for each such pipe.

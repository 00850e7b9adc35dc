# ab4: `up` ignored a changed `user_counters`

**How it showed.** `up --chip` on a chip that existed succeeded, and `rdcycle` still gave SIGILL.

**Found by** a model that tested clients and connectors at 0b1bbdee.

**Cause.** It had its own list of the keys to compare, which lacked `user_counters` and `failures`.

**Fix.** It uses `SameButForHosts`, as hosts do, and compares `failures` with what the chip promises.

**Test.** Two more lines of `TestUpRefusesAnotherChip`.

**Cost.** None.

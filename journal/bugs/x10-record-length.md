# x10: the length of a record had 32 bits

**How it showed.** From reading. A keeper writes all its logs anew as one record when it starts, and those can pass 4 GiB. That record would have been read back as damage.

**Found by** the search for bugs at a93e484.

**Cause.** `sealRecord` cut the length to 32 bits.

**Fix.** It has 64.

**Test.** `TestARecordOfMoreThanFourGibibytes` in internal/replica.

**Cost.** Four bytes for each record. The format of logs, journals and chains has changed.

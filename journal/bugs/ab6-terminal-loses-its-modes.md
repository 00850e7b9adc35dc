# ab6: a job's terminal did not get the user's modes

**Found by** a model that tested clients and connectors at 0b1bbdee.

**How it showed.** Erasing an accented letter left half of it, `erase ^H` did nothing, and a password typed after `stty -echo` was shown.

**Cause.** Only the size was sent.

**Fix.** The modes are sent too. Keys that were typed ahead are quoted by those modes, and no longer by the usual ones.

**Test.** `TestATerminalComesWithItsModes`.

**Cost.** None.

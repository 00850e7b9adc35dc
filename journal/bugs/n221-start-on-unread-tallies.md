# n221: `up` started on a mixture if it could not read the tallies

**How it showed.** A backup had been copied over a stopped chip's folder, which `up` refuses ([n175](n175-one-good-folder-frees-the-mixed.md)). With `EIO` from the listing of that folder, or from the file `starts`, it succeeded instead.
The chip went on from the later logs, and the backup was passed over in silence. By the code, a host did the same.

**Found by** an independent tester of the fix of [n216](n216-failed-reads-pass-for-a-backup.md), with calls that fail.

**Cause.** A tally that could not be read counted as one that shows no mixture.

**Fix.** `up`, a host's start, and `fault restart` on one host fail with the reason. Nobody counts on from such a tally, since that would wipe out the trace. One that is absent or damaged still refuses nothing.

**Test.** `TestNoStartIsMadeOnTalliesThatCannotBeRead` in internal/chip.

**Cost.** A tally that stays unreadable keeps the chip, or that host, from starting until it is removed. The message says what to remove.
For what a running host tells the others, see [n244](n244-unread-tallies-pass-for-order.md).

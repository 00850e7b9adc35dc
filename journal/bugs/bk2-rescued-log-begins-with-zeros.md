# bk2: the rescued version of a log began with zeros

**Found by** a model that tested the fixes of aw4 and aw5 on full disks. 0.2.0 has it too.

**Showed** A job appended to a log that no job had read, until the disk was full. What the command named as the job's version had zeros in the place of all that the host's file had.

**Cause** An append fetches nothing, so the chip did not have those bytes when the server asked for the whole file again.

**Fix** The rescued file begins as a copy of the host's: up to the offset of a refused append, and whole for any other change that does not empty it.
If the copy fails, it is dropped and the message says so, since the room is needed for the bytes that are nowhere else.

**Left** If the host has cut or removed the unread file meanwhile, nobody has those bytes, and they are zeros.

**Test** `TestTheRescuedVersionOfAnUnreadLogIsWhole`.

**Cost** One copy of the file at its first refusal, during which the server does nothing else. That is made even if the chip has the bytes.

**A regression, mended (bp2).** The first fix read the file's holes too, so one of 1 TiB held up the server. A model that tested the fix found that. `TestAHugeSparseFileIsRescued`.

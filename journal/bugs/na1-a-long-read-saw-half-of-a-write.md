# na1: a read of over 256 KiB saw half of a write of 16 bytes

**Showed** Nine reads of 1 MiB in ten, from another kernel than the file's, had the first word of one write and the second word of a later one.

**Found by** a model that tested the core at c3ad71be.

**Cause** A read is made in chunks, and writes came between them.

**Fix** A file's attributes count the calls that have changed or removed bytes, and each chunk comes with that count. If a later chunk has another, the read takes the file as a long write does, and begins again. Appends are not counted, so a growing log is read once.

| option | verdict |
|---|---|
| Take the file for every long read | Two messages to the home for reads that need none today, as a linker's |
| Put off the answer to a recall until the read ends | The read's next chunk may need the turn that the writer has |
| Return the chunks so far | Programs take a short read of a file for its end |
| Compare the `ctime` | It moves with each append, and with the date |

**Test** `TestALongReadIsOfOneMoment`.

**Cost** No trip for a file that nobody overwrites. 300 reads of 4 MiB from another kernel took 0.16, 0.17 and 0.16 s before, and 0.18, 0.15 and 0.16 s after, in turn on two cores of a crowded host. A read that meets a write is made twice at most, and writers wait for the second time. A long read of a file that the host keeps writing always begins again, after its second chunk.

**Left** If the file has shrunk meanwhile, the buffer has its earlier bytes beyond the count that is returned. As on Linux, stores through a mapping and the host's own writes can come between two chunks.

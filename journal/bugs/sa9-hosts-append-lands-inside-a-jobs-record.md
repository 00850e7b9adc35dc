# sa9: the host's append landed inside a job's record

**Showed** A job appended lines of 1,000 bytes while the host appended too. The host's lines were inside the job's, at each MiB.

**Found by** a model that tested live folders at c3ad71be.

**Cause** A round merged appends into one extent, and cut that at each MiB. A round could also begin between two chunks of one write of over 256 KiB.

**Fix** An Append has whole writes. A round remembers a seam between two writes for each half MiB, and cuts only there. The chunks of a long append join a round when the last has come.

A round does not wait for that chunk: the writer may itself be waiting for output, which waits for the round.

**Test** `TestTheHostsAppendsComeBetweenAJobs`, with a file whose bytes the chip has and with one whose bytes it lacks.

**Cost** One Change can have up to 16.5 MiB, and not 1 MiB.

**Left** One write of over 16 MiB is still sent in parts, since the gateway must keep each Change whole in memory. A long append can also be cut if, between two of its chunks, the file is changed through a mapping or an overlapping folder, or has writes in place that are not yet flushed.

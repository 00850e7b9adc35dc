# sa9: the host's append landed inside a job's record

**Showed** A job appended lines of 1,000 bytes while the host appended too. The host's lines were inside the job's, at each MiB.

**Found by** a model that tested live folders at c3ad71be.

**Cause** A round merged appends into one extent, and cut that at each MiB. A round could also begin between two chunks of one write of over 256 KiB.

**Fix** An Append has whole writes. A round remembers a seam between two writes for each half MiB, and cuts only there. The chunks of a long append join a round when the last has come.

A round does not wait for that chunk: the writer may itself be waiting for output, which waits for the round.

**Test** `TestTheHostsAppendsComeBetweenAJobs`, with a file whose bytes the chip has and with one whose bytes it lacks.

**Cost** One Change can have up to 16.5 MiB, and not 1 MiB.

**Left** One write of over 16 MiB is still sent in parts, since the gateway must keep each Change whole in memory. A long append can also be cut if, between two of its chunks, the file is changed through a mapping or an overlapping folder, or has writes in place that are not yet flushed.

Only one `write(2)` keeps other appenders out, so the server must have all the bytes first. [The reproducer](../../test/open/sa9-the-host-appends-inside-a-huge-write) stays. None of these was built:

| option | verdict |
|---|---|
| One Change of any size | Up to 2 GiB in the gateway's memory and in each seat's log, for one call |
| Append zeros, and fill them in | A reader that follows the file takes the zeros |
| The server gathers the parts in a file, and appends that through a mapping | Right, and the one to try. A part must count as synced before it is in the folder, since the journal waits at 24 MiB. So the ledger must name that file, and a replay must take it up |

**No longer silent** An Append that begins amid a write says so (`Continues`). The server takes its place from the descriptor's offset, and if that is not where the last part ended, the command names the file and ends with 125. The test is `TestAHugeAppendIsWholeOrFailsItsJob`.
It costs one `lseek` for each such part. A server that has not made the last part goes by the chip's offset, so it can give a needless 125 for a file to which the host had appended earlier.
To return a short count at 16 MiB was rejected: programs that do not look at the count would lose bytes with no race at all.

# ai7: open files showed the host's appends out of order

**Found by** a model that tested the fixes of live folders.

**Showed** The host appended to four files in turn. A job that called `fstat` on them, or read them, in the other order found an earlier one shorter than a later. It is the rest of s14.

**Cause** Only calls that use a name waited for what the host keeps changing. The chip also takes a report in file by file, and the fetch of one file left the old bytes of the others in place.

**Fix** Before it tells what any look has found, the server names as restless each held file whose version the chip may lack, or that an event says was written. Each call on such a file but a read first has the folder checked.
A read has the host read just that part, of at least 32 KiB (`fs/folder_excerpt.go`, `spec/excerpts`). The server reads it twice, and if both agree it was so at one moment. It then serves later reads until the server's next message.

| option | why, or why not |
|---|---|
| A check before each read | Built, and taken out as [au1](au1-reading-a-growing-log-crawls.md): each found a new version, and fetched all of it |
| A check for just those reads that pass the end which the chip knows | Built. In `TestAJobReachesTheEndOfAGrowingLog` on two cores, "by reads" had not ended after 300 s, and "by copies" took 210 s, against 10 s and 1 s. Nor would it order writes in place |
| Drop the bytes of every restless file before each fetch | By reading: `paste` of two growing logs would fetch a whole log for each read |
| Every read asks the host, and nothing is kept | By reading: a reader never finds the end of a log that grows within each round trip. So an excerpt keeps the end too |
| Events only invalidate, for all state | It would need excerpts as well, and rewrites the rest for no known bug |
| **Excerpts** | Chosen. The four cases of that test take 1.2 to 4.2 s on four busy cores |

**Left** Loads from a mapping are no calls, and can lag. A read of a restless file that is mapped has the folder checked and the whole file fetched, since the pages must not lag behind what a read has shown.

**Tests** `TestAHostThatNeverRestsIsSeenInOrder`, `TestReadsShowABusyHostsWritesInOrder`.

**Cost** A `stat` of each held file for each report. A round trip for the first calls after the host has changed an open file. While it never rests, one for every `fstat` (8,000 took 28 s on three busy cores), and for every read that follows one of another such file.
A job that writes and reads such a file in turn now takes the host's version in each round, and fetches it for the write: an independent tester got 70 rounds in 3 s, against 100,000. It also found that `SEEK_HOLE` still gave an old end, which is mended.

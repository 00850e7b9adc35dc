# A job's silence

**The problem.** A job's write to a folder's file that it had open could reach the host before what it had printed: [af13](bugs/af13-unlock-overtakes-output.md). With no fault, a file had 8 bytes while the output that went before each had 1.

Only the chosen option was built. The others were judged by reading.

| option | verdict |
|---|---|
| Let the write go on, and hold its flush until the output so far is written | Output waits for the flush of earlier writes, and a flush merges those with later ones. So each print would have to cut a file's changes, and a queue before the journal keep the pieces. Other jobs of the folder gather those too, and would wait for a stopped client that is not theirs |
| Ask the anchor in every write | Right, but a linker would send a message for each |
| Wait only for the output that the writer can know of | Any message or file can carry that knowledge, so on a busy chip it is nearly all |
| **Have the write wait, unless its kernel has a grant that all output is written. A print recalls that** | Chosen |

Nothing waits in a circle: a write that waits has changed nothing, and holds no turn. A job with no client waits for nothing, and a full pipe counts as written after a second, as for names.
A grant lapses after 200 ms, so a print recalls only from kernels that have just written. [The earlier guess](asking-the-host.md#what-it-did-not-end) was that each line would recall from all.
`spec/silence` checks it in 3,000 states, and finds three wrong variants.

A terminal passes bytes on after the write has returned, so its write makes the recall. For a mapping the file's home has the grant, a recall write-protects the file, and the next store waits.
No signal ends that wait. Protection is by file, so a store by another thread or job that races the print can lift it for all.

## Cost
A job that prints and writes in turn pays a round trip to the host for each. No design avoids that, since the two go by different roads.
Milliseconds for the whole `exec --dir`, in single runs in turn, on three kernels and three cores of a host with a load of 80. Builds were not timed.

| | before | after |
|---|--:|--:|
| 50 MB to a file, by 4 KiB, with no output | 934 | 862 |
| making and removing 300 files, and printing each name | 2,590 | 2,174 |
| 1,000 prints and writes in turn | 216 | 3,366 |
| 20 MB through `tee` | 1,018 | 10,421 |

## Beside a printer that never rests
An independent tester found that such a printer left no silence to grant, so each write of any other process waited for the client. With a slow reader it waited for the whole backlog.
Now a write that has waited in vain holds the prints back for a second wait, and for 10 ms from its grant. And a write waits only a second for a reader that keeps its pipe full.
To let locks and names go on so too was wrong: the tester then had two jobs' blocks mixed under one `flock` (`TestASlowReaderGetsBlocksWholeUnderALock`).
To wait only for what a process can know of lost again: every read of a file could be a sign. Single runs:

| | with no order | at first | with turns |
|---|--:|--:|--:|
| 8 MB by 4 KiB beside `while :; do echo x; done`, s | 1.0 | 24 | 0.9 |
| 200 small writes beside a reader of 80 KB/s, s | 0.6 | one write in 20 | 1.5 |

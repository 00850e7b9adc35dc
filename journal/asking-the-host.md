# Asking the host about a stream

**The problem.** Seven open bugs concerned streams. In four the chip answered for a file that only the client can see: after five seconds ([af13](bugs/af13-unlock-overtakes-output.md)),
with no client ([n261](bugs/n261-size-of-stdin-is-stale-under-a-signal.md)), from the start of the job ([br2](bugs/br2-fstat-of-a-stream-differs-from-its-name.md)), or alone ([K37](bugs/K37-mode-of-stdin-stays-on-the-chip.md)).

**The rule.** What belongs to the host's description is asked of the client or told to it, and a call waits for the answer. No timer supplies one. A timer only lets a signal in, and the call then begins again.
An output with no client is in no file of the host's, so there the job's own figures are the true ones.

That deleted three guesses: before a change of a name, in `fstat` and `lseek` of an output, and in a visitor's use of its name. A stopped client now holds those calls up, until it counts as lost after two minutes.

## The folder's road
The other design hands the description to the folder's server, so that a stream has one offset and one order with its folder. It was judged by reading, and not built.
- Pipes, terminals, and files outside the folders would still need the client's road, so nothing could be deleted.
- `attach` could not repeat output that had gone into the journal and not the transcript.
- Bytes are written behind, and a file's writes are merged on the way. So one road alone gives no order between two files.

## What it did not end
Both were ended later: see [another reader of stdin](another-reader-of-stdin.md#only-a-job-that-is-alone-hurries) and [a job's silence](a-jobs-silence.md).

**[K25](bugs/K25-another-reader-of-stdin.md).** A read is exact only if it [waits for the host](another-reader-of-stdin.md). To make every read do so, `allowance.hasRoom` returns true. That was built, and timed.
Milliseconds, in three runs in turn, with `exec` on three kernels and the default durability. The host had 32 cores and a load of 250, so only large ratios mean anything.

| | before | now | with no allowance |
|---|--:|--:|--:|
| 100 MiB from a file, by 128 KiB | 3,306, 5,072, 6,602 | 5,192, 4,353, 4,642 | 6,475, 10,189, 5,066 |
| the same from a pipe | 3,656, 5,083, 14,732 | 3,960, 6,179, 4,562 | 7,211, 11,969, 7,369 |
| 20 MiB from a file, by 4 KiB as stdio reads | 2,128, 2,291, 2,345 | 2,051, 2,840, 2,282 | 13,929, 14,596, 11,847 |
| `while read` over 2,000 lines, 8,893 bytes | 1,512, 1,649, 1,978 | 1,305, 2,190, 1,358 | 19,761, 21,040, 21,836 |
| 100 MiB to a file in the folder | 1,638, 1,932, 1,495 | 1,858, 3,414, 1,915 | |
| 100 MiB to a pipe | 1,432, 1,798, 1,986 | 1,850, 2,836, 1,532 | |

A second of each figure with the allowance is the allowance itself, so the ratios grow with the input. Every filter that reads by stdio would be six times slower or more, and a shell would take 2 ms a byte.
That would buy an answer in the place of a rare 125, which needs a second reader that first comes in the middle of a fast read. So the allowance stays. The bug is avoidable, at that price.

**A write to an open file that overtakes output** (the rest of af13). Take `tee`, which writes to its stdout and to a file in turn. The host shows a state that Linux could have shown only if it gets each of those writes apart,
and each after the last has landed by the other road. That is a round trip for each write, which made [writes to an inherited file](one-file-two-roads.md#cost) twenty times slower.
Kernels would also need a grant that the job has printed nothing, and each line of a build would recall it from all of them.
To hold back only the flush does not work: output waits for the flush of all that is dirty, later writes included, so the two would wait for each other. Neither was built.

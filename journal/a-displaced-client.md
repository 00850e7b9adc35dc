# A client that is displaced or lost

**The problem.** A client handles its messages in order, so one that was stopped acts on all that it had been sent before it comes to its refusal ([va15](bugs/va15-a-displaced-client-took-stdin.md), [va17](bugs/va17-a-displaced-client-overwrote-output.md)).
And what it had sent ahead of stdin is still the host's when it is lost ([va16](bugs/va16-a-job-with-no-client-read-ahead.md)). All options were judged by reading, and only the chosen ones were built. `spec/tenures` was written after the code.

## Keeping it from acting
| option | verdict |
|---|---|
| After a pause, ask the kernel before acting | A timer guesses at the pause, and a stop between the answer and the act still does the harm |
| A lock on the stream's own file, as at a pipe | It would be in the way of the record locks of the job and of the host's programs |
| A lock that a client holds for all its life | `attach` would wait for every client that Ctrl-Z has stopped, which is when it is most wanted |
| A file in the state folder, or beside the ledgers | `--state` and `--connect` have different folders, a full disk fails it, and killed clients leave it behind |
| **A file in memory, which the successor finds through `/proc`** | Chosen. It needs no disk, and ends with its process |

The client locks, looks whether it has been told, acts, and unlocks. The successor tells, and then waits for the lock of each file that it has too. So it waits only for a client that was stopped in the midst of a call on the same regular file, and says so.
A pipe or a terminal is only looked for, since a write there may block for ever and overwrites nothing.

**Not covered:** a successor that `/proc` does not let see the first client (another machine over NFS, another PID namespace, another user or group), and the clients of a job from before an upgrade. A read of a terminal that was already waiting may still take a line.

## What was sent ahead
| option | verdict |
|---|---|
| Drop it with the client | Exact, but `echo x \| rookery exec` would lose its input for good, though nobody else could have read it |
| Let the job run on, and judge afterwards | The work is done twice even where the next client could have prevented that |
| **Reads wait. The same input goes on, and any other gives 125 if the job reads those bytes** | Chosen |

A client that finds no other holder of its input says so, and its job then reads on as before. A shell that waits for it counts as a holder here, since it goes on to its next command.
That look costs as much as 128 reads, so it is made a quarter of a second after the first. A client that is lost before that counts as having had a rival.

**Left as it is.** With the same file, `attach` goes on "wherever the offset is". To go on at the offset would change that promise, and could not tell another program's reads from the lost client's last, unanswered one.
So the kernel keeps how far its clients may have taken the offset. If `attach` finds it further on, a job that reads the bytes in between gets 125. `spec/tenures` does not model this.

That missed a program which had read less than the lost client might have. So a client now notes on its host where it has left the offset, after each move, as it does for a pipe. One that is killed between the two gets a needless 125, and never a silent repeat.

**The file opened anew** has another offset, and the first may be gone with its last holder. These two leave the same on the host and on the chip, and only in the second have lines gone to two readers:

    sh -c 'rookery exec JOB <list';             rookery attach JOB <list
    sh -c '{ rookery exec JOB; cat; } <list';   rookery attach JOB <list

| option | verdict |
|---|---|
| 125 unless the lost client was the only holder | Fails the first, which the manual promises and `TestAttachGoesOnInTheSameFile` pins, and any job that is started by a program which keeps the file open |
| A process that outlives the client, and keeps the description | Exact while it lives, but whatever kills a client's group or session ends it too. Not built |
| **125 if another program had been seen to read** | Chosen. [What is left](../test/open/va16-attach-with-the-file-opened-anew) needs a program that begins to read only once the client is lost |

## Cost
Seconds for the whole `exec`, in two runs in turn, on three kernels and four cores of a host with a load of 150. No cost shows in that noise.

| | 0.4.0 | after |
|---|--:|--:|
| 3,000 reads of a file with a rival, each copied to a file | 17.0, 4.5 | 6.6, 5.5 |
| 200,000 writes of 8 bytes to a file | 0.73, 0.69 | 0.64, 0.74 |
| 20 empty jobs | 1.05, 0.96 | 0.47, 0.81 |

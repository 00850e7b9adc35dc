# K75: the host could start a program that a job had open for writing

**Found by** a model that listed the manual's limits at 0b1bbdee.

**Showed** Linux would refuse the host with `ETXTBSY`. Here the program started, the job's next write could not be made, and the command kept the job's version elsewhere and ended with 125.

**Cause** The server held such a file by `O_PATH`, and opened it for writing only for each change.

**Fix** While guests have a program open for writing, so has the server. The file's home tells the gateway when that begins and ends, and both are entries of the journal (`folder_writing.go`).
A `close` waits until the end is there, so a rename cannot overtake it. An exit waits for nothing, so each barrier asks the homes of the folder's busy programs too.
An end that is late would be worse than the bug, since the host could not run what a job had just built. So every doubt falls the other way: only a writer's own open or change begins it, and it also ends with the hold and with the server.

**Other writers** Linux cannot tell the server's writer from another. So the server asks just before it opens the file, and afterwards goes by the file's times, which a new writer's first write or store moves. It did so already for a file with write locks.

**Not chosen**
- To keep every written file open, as one rule. Only a program needs it, and all others would lose Linux's exact answer about their writers, on which [s5](s5-append-hides-the-hosts-mapped-stores.md) and [s12](s12-replay-undoes-the-hosts-edit.md) rest.
- To take every such file for shared. Each linker's output would be a conflict after a loss of power.
- To keep the file dirty while it is open. The chip then overlooks the host's changes of it.
- The census that `execve` takes. When it finds a writer it asks every kernel, so one that is blocked would hold up all output.

**Left** It arrives as any change does, so the host can still win a race with the `open`, and the status is then 125. So it can while the folder has no server; the next is told when it has caught up.
If the news of an exit is still between two kernels when later output passes its barrier, the program stays busy until that has arrived. `spec/writing` is the model.

**Test** `TestTheHostCannotRunWhatAJobHasOpenForWriting`.

**Cost** Two entries of the journal for each program that is written while it has an `x` bit, and one more round trip to the gateway in its `close`. Other files cost nothing.

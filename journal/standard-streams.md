# A job's standard streams behave as on Linux

**The problem.** `seq 3 | { rookery run sh -c 'read x'; cat; }` printed nothing, since the client read 1 MiB ahead. A redirected stdout was a pipe to the job, so a program that mends a header
made other bytes than on Linux. Both were found by running one script with and without Rookery, as the tests now do (`likeTheHost`).

## A piped stdin
| option | verdict |
|---|---|
| Say how much was dropped | The input is still lost |
| Write the rest back into the pipe | It would land behind what the writer has added, and a socket has no way back |
| Read on the host only what each guest read asks for | Not built. A round trip is 0.35 ms on one host, and a shell reads a byte at a time: 30,000 lines would take a minute, not 0.4 s. A terminal is read so, since it cannot be looked into |
| **Look with `tee(2)` or `MSG_PEEK`, and consume what the kernel reports as read** | Chosen |

What that needed:
- No more can be sent ahead than the pipe holds. So it is enlarged to 1 MiB, but only after 64 KiB, since Linux bounds the pipes of a user together.
- Two jobs on one pipe would both get the same bytes. Clients take turns, by record locks on the pipe, and the holder recalls what its job has not read when another waits.
  A plain lock with no recall deadlocks when the first job waits for the second. `spec/pipedinput` checks this in 427,088 states. It was written after the code, and found no fault in it.
- A killed client leaves in the pipe bytes that the job has too. The kernel keeps each position that the client may have reached, with the next 256 bytes, and `attach` on the same pipe takes the first that fits.
  That was too early if the client died between consuming and its confirmation's arrival, and the input repeated itself at just that distance: see [the bookmark](#one-file-behind-several-streams-and-what-else-was-left).
- A confirmation costs a commit, so it rides on the next data, or goes every 10 ms.

**A wrong guess.** At first each read was reported at once. A guest's own `tee(2)` reads and puts back, so its bytes were consumed on the host. Such a read is now marked, and reported when it is over.

## An output that is a file
The [earlier objection](bugs/n189-redirected-file-cannot-seek.md) was that the next client may have a pipe. But the transcript is kept until a client has written it. So such a client can fail, say why, and lose nothing.

| option | verdict |
|---|---|
| Keep the file on the chip, and send it at the end | Ends streaming, and bounds the size |
| Write everything by position | Commands that share the offset, as in `{ a & b; } >log`, would overwrite each other |
| Make each call on the host, and wait | A round trip for each write, and no progress without a client |
| **Put seeks and other edits in the transcript, keep plain writes plain, and ask the client only for the offset and the size** | Chosen |

An edit takes up a byte of its stream, so credit, checksums and resumption needed no change. The question is waited for five seconds at most: stdio calls `fstat` on stdout, so a stopped client would otherwise stop every build.

## Cost
Seconds, as the least, median and greatest of nine alternating runs. Three kernels with `--durability crash`, on 16 cores that others loaded heavily. The later build also has other changes, and the parts were not timed singly.

| | d59d5dab | after |
|---|---|---|
| 200 MiB through a pipe into `wc -c` | 0.81, 0.90, 1.46 | 0.88, 0.95, 1.05 |
| 30,000 lines through `while read x; do echo $x; done` | 0.39, 0.42, 0.51 | 0.38, 0.47, 0.57 |
| 1,000 lines through `cat`, each awaited | 0.33, 0.38, 0.43 | 0.32, 0.41, 0.48 |
| 100 MiB into a file | 0.46, 0.52, 0.61 | 0.50, 0.56, 0.59 |
| 100 runs of `/bin/echo` into a file | 0.07, 0.08, 0.12 | 0.13, 0.13, 0.14 |

The last is the round trip of `fstat`: 0.5 ms for each program that prints. An earlier three runs had the second and third a quarter slower.

## What no design avoids
- **The size of a stream's file while no client answers.** Take two runs that differ only in whether the host appended after the client left. The kernel has the same inputs in both, so it gives the same answer, which is wrong in one, or else it waits or fails.
  Python calls `fstat` on its streams as it starts, so to wait or fail would break the promise that a job goes on without its client.
  A helper that outlived the client, as a folder's server does, would keep the size true after `--detach`. It was not built, and the argument holds as soon as it, or its host, is lost.
- **A program that is no client, and reads the pipe at the same moment.** The guest's read and the host's are two steps on two machines, and Linux has no way to put bytes back or to shut a reader out.
  If the host's comes first, a guest that is killed in between loses bytes. If the guest's does, both readers may get them. The second can be noticed, and gives 125.
  This case has got worse: it used to give each byte to one reader. [Reading on demand](another-reader-of-stdin.md) has since made it rare.
- **Keys that are typed at a job's own terminal, and not read.** The job's terminal must have each key at once, to echo it and to act on Ctrl-C. A terminal cannot be looked into, and `TIOCSTI`, the only way to put keys back, can be switched off since Linux 6.2.
- **A Ctrl-D in the instant when the terminal changes modes.** No call both changes the modes and counts the keys. The client now reads an unfinished line just after the change, and takes its special keys for quoted.
  So the doubt covers those few system calls, where it covered all the time before the job began. A paste that is still arriving is recognized, and left unquoted.

## Looked at, and left as limits
- [n95](bugs/n95-closed-stream-is-dev-null.md): before Linux 6.10 no call is known that tells the `/dev/null` of Go's runtime from a user's, and a plain `go build` runs nothing earlier. An entry point that is given to the linker would see it, as a toy has shown; that has not been tried here.
- [n297](bugs/n297-stopped-client-is-refused.md): a refusal, with nothing run or lost. To lift it a kernel would have to keep the id of every discarded job for ever.

## Found afterwards
- **Torn writes.** Four jobs that wrote whole lines to one pipe gave 80 different lines for 4, and to one file 6 to 25. The transcript cut writes at its 16 KiB chunks and at the credit, and the client joined them beyond PIPE_BUF.
  Chunks of at most 4 KiB would have mended that, at 3% of the room for kept output. Each chunk notes where writes end instead, which takes at most about ten entries.
- **A first poll that did not wait found an empty pipe,** since nothing is sent before the job asks. To send at once would only shorten that race, and every job would then compete for a pipe that it never reads.
  So the client states how much waits. A poll of a terminal took a whole line, and now uses the same figure.

## One file behind several streams, and what else was left
To serve such streams as files of a live folder was considered, and not built. A folder's file has no offset that is shared with the host's commands, may have no name, and cannot be given again to the pipe of an `attach`. So the transcript stays. None of this was timed.

| fault | chosen | what lost |
|---|---|---|
| `>f 2>f` was merged | Two streams, sent in the job's order and written by one goroutine. Each tells the other the size | One stream with a descriptor on each edit: `attach >a 2>b` could not part them |
| telling `>f 2>f` from `>f 2>&1` | An open-file lock on a far byte, tested through the other descriptor | `kcmp`, which containers refuse. `F_DUPFD_QUERY`, which needs Linux 6.10. Toggling a flag, which races with other clients |
| `<>f >&0` had two offsets | Descriptor 0 is the output's description, and each read is a round trip | |
| `<f 1<>f` read old bytes | A read that meets what the job has overwritten goes through the output | Doing so for every read, which would slow each filter that works in place |
| `gcc -o /dev/stdout >f` got `EACCES` | The root has the right to read, and its own mode stays write-only | Letting an open of `/proc/PID/fd/N` gain rights, which no capability may |
| A job that set `O_APPEND`, as make does, put the shared offset back to where it took the end to be, and the next command overwrote what others had written | One `pwritev2` with `RWF_APPEND`, which moves the offset too | To append and then seek, between which another command can write |
| modes and times | Edits in the transcript | |
| locks | Questions to the client, which has an open file for each owner | The union that a folder's server holds: the lock of the host's own description must be that description's |
| `/proc/self/fd` named a pipe | The path in a folder, or else the host's with " (deleted)" | The host's alone, as in a container: `realpath` would lead to another file of the chip |
| `attach` in input that repeats | The client notes its place in a file before and after it consumes. A kill within that one call gives 125 if the bytes cannot decide | Longer samples, which do nothing for `yes`. Giving 125 whenever two marks fit, which would fail most such runs. Splicing into a file, which is exact, and does not work for sockets |

**Not done, and not impossible.** `mmap` of an output fails with `ENODEV`, also as descriptor 0 after `<>f >&0`. Status flags, and a mode that is set on stdin, stay the job's own, and a write to descriptor 0 after `<>f` alone fails with `EBADF`.
A lock that was taken with no client, or under an earlier one, is not the host's. An `attach` with another `$TMPDIR` has only the bytes to go by, and a job that is never collected leaves its 16 bytes there.
The link in `/proc` of a write-only output has the mode of its capability, `lrwx`, where Linux has `l-wx`.

# The descriptors of the host's programs

A program of the host's got a pipe for nearly every descriptor, and a relay read ahead into it and put the rest back at the end ([harnesses.md](harnesses.md)).
Five bugs came of that: va1, va2, va7, pa2 and ya15. The missing rule: **the program gets the host's own description wherever the host has the file, and of any other, bytes are only lent.**

## Files
| option | verdict |
|---|---|
| Open it on the host, and hand the offset back at the end | `{ a & b & echo; } >log` would overwrite itself, and a lock would end with the program. Not built |
| Relay by position | No seek and no lock. It is kept for files that the host lacks |
| **Open it on the host, and make the guest's description that one** | Chosen (`job/hostdescriptors.go`). It is then what an inherited file already was |

The description is not given back when the program ends, since a child may still have it. One that is much used comes back after a look at the host's processes (oc5).

## Pipes
| option | verdict |
|---|---|
| Offer bytes once the program waits for them | Linux tells that only to a tracer or by FUSE, and a `poll` would never see any |
| Copy without taking, and take later what has left | A guest that reads meanwhile gets the same bytes |
| **Lend them, and end the loan when another reader comes** | Chosen (`job/hostloan.go`). It is the hold of a splice, which that reader cuts short |

The client empties the host's pipe with one `read`, so each byte goes to one side. It keeps no reading end, and so learns when the last process has closed that.
Linux tells nobody that a pipe has been read, so the client looks, after 50 µs at first and every 10 ms at most. A program that lets a loan lapse unread is lent 4 KiB at a time, up to 50 ms apart. Those times decide no result.

## FIFOs that a job has made
| option | verdict |
|---|---|
| They stay the chip's | Fast, but a program of the host's that opens the name, whoever has started it, silently gets another pipe. That is ya16 |
| They move to the host when the job starts a program there | Misses a script outside that talks to a guest's server, and must move bytes and waiting opens. Not built |
| **They are the host's, and each call is Linux's own** | Chosen (oc2 to oc4). A FIFO in `/dev/shm` is the chip's, for those who want speed |

## Costs
One run each, on a host whose load was three times its cores, so only the large ratios mean anything.

| | before | after |
|---|--:|--:|
| 200 starts | 3.3 s | 1.6 s |
| 200 starts, each with two files | 6.6 s | 5.5 s |
| 100 MB from a guest's pipe | 19.6 s | 11.8 s |
| 100 MB from a file to a file | 21.3 s | 0.8 s |
| 500 lines that the guest writes to a file after a program has had it | 0.2 s | 2.9 s |
| the same to a file that the command has inherited | 3.2 s | 1.9 s |
| 500 round trips between two guests through FIFOs | 0.2 s | 16.6 s |

## Left
- A lock that the guest held before the description was shared is the folder server's. It cannot move to the client without a moment in which another could take it. So that description is relayed (oc1).
- A file of the chip's, as in `/dev/shm`, is still a pipe to the program.
- The loan has no model in `spec/`.

## After oc1 to oc8
One run each, on a host whose load was 1.5 times its cores.

| | c3ad71be | now |
|---|--:|--:|
| 14 KB by the byte from a piped stdin, after a program | 0.05 s | 0.23 s |
| 3,000 writes to a log, after a program | 0.01 s | 0.58 s |
| 500 round trips between two guests through FIFOs | under 0.01 s | 7.9 s |

By reading, the last is mostly the check of the folder that follows each call, so that the job sees what the writer had changed. It cannot be left out for bytes that look like the job's own:
a compiler of the host's takes a jobserver's token, writes its output, and puts the same byte back.

## A FIFO that only the job uses
With those checks left out, 500 round trips took 0.9 and 1.3 s for 3.8 and 3.3 s. So they were seven tenths, and the rest is a trip to the client for each call.

| option | verdict |
|---|---|
| Keep the bytes on the chip until inotify tells of another's `open` | As fast as c3ad71be, and not exact. Nothing can hold that `open` up, so a program that reads at once finds the FIFO empty, and one that writes overtakes the job's earlier bytes. Not built |
| Let the client wait in a blocking `read` | Saves a trip of each hand-over, but a guest that waits for a stopped client could not be killed. Not built |
| Look in `/proc` for other holders | It misses one that waits in `open`, and takes longer than most jobs' calls |
| **Check only once another program has used the FIFO** | Chosen (`client/fifouse.go`). The client watches it with inotify, and counts its bytes |

Events alone miss a call whose event has merged with the job's, and the count alone misses a token that has come back. Both fail only if a program's first read falls within a call of the job's, and its write has not yet returned. The job then sees that program's files some milliseconds late.

Seconds for 500, in two runs in turn, with no chip up, on two cores of a host with a load of 150:

| | c3ad71be | before | after |
|---|--:|--:|--:|
| a process writes a token and reads it | under 0.001 | 1.06, 0.99 | 0.40, 0.51 |
| round trips between two guests | 0.009 | 2.38, 2.28 | 0.87, 1.04 |

That is one trip for each call, which is the least that an exact answer takes, as [for stdin](another-reader-of-stdin.md). It costs an inotify instance for a command that opens a FIFO. An inherited one, or one whose end has hung up, is checked as before.

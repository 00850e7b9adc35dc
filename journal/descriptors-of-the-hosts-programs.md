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

# A driver's trips

## The problem
ninja finishes one object at a time. For each it reads and removes a list of headers, looks at the object, prints a line and writes to its log.
A file that a guest makes is homed on its compiler's kernel, so on 8 hosts 408 objects took ninja 39 s and make 14 to 17, while the cores idled.

All times below are single runs on six cores of a machine with a load of about 120, with 12 kernels on three hosts that are processes. Trust the counts.

## Where the time went
ninja is pinned to the gateway, with a compiler that only writes its two files. The hosts are 5 ms apart, and a trip takes about 50 ms, to a kernel or to the folder's host. These are ms for each of 60 objects.

| call | waited for | trips | at 09feb632 | with pickups and posted unlinks | trips now |
|---|---|--:|--:|--:|--:|
| `stat` of the object | its home | 1 | 49 | 0 | 0 |
| open of the list | its home, for the attributes | 1 | 57 | 3 | 0 |
| its read | its home, for the bytes | 1 | 49 | 0 | 0 |
| its `unlink` | the recall of the name from its maker; the host; the file's home, which recalled the gateway's grant | 4 | 203 | 49 | 1 |
| the print | the recall of the job's silence | 1 | 46 | 49 | 1 |
| the write to the log | the folder's writers; the host; the client | 3 | 110 | 148 | 2 |
| all | | 11 | 542 | 274 | 4 |

**The limit is two trips.** The host must remove the name before the call returns, and must have the line before the log's next bytes.

## What was built
| change | rule | what it gained by itself |
|---|---|---|
| Pickups (`fs/folder_pickup.go`) | The gateway notes what its own processes do with each class of names. For the next 32 new files it asks for that much when it hears of their first close. The maker is not granted a name of a class that is removed there | 4 trips |
| Posted unlinks (`fs/folder_unlink.go`, `spec/unlinks`) | If the gateway's grant says that a file was idle, and no open has been told since, its home hears of the removal afterwards | 2 trips |
| A print sets out beside its recall (`fs/silence.go`, `spec/silence`) | It still returns only after that. This is for pipes and `/dev/null`. A terminal or a file can show a print inside the chip, and waits as before | 1 trip. With hosts 25 ms apart, 568 and 490 ms an object became 473, 381, 369 and 372 |
| The maker's turn (`fs/folder_made.go`, `spec/creates`) | The maker of a file keeps its inode's turn until the host's number has come, so the gateway does not wait for an answer | A create away from the gateway takes 2 trips for 3. Every compiler makes those |
| Gleaning (`fs/folder_glean.go`) | A kernel that has had to ask for three files of a class in a row picks up the next, up to 15 at once | `ar` of 34 objects, 1 ms apart, on the gateway and two other kernels: 24, 33 and 29 ms an object became 18 to 22, 25 to 30 and 21 to 25 |

Tests of counts pin all five. All but the third and fourth have switches.

With gcc at `-O0` and `-j16`, 102 objects, hosts 1 ms apart and the driver pinned:

| | make, s | ninja, s | ratio |
|---|--:|--:|--:|
| 09feb632 | 6.9 | 11.7 | 1.70 |
| all changes | 6.3 | 7.4 | 1.17 |

At `-j32` on 24 kernels, with nothing pinned and the day's other changes, make took 5.7 and 6.0 s before and 4.7 and 4.6 after, and ninja 13.2 and 13.7 s before and 7.5 and 8.2 after.
That is a ratio of 2.3 and then 1.7. Compiles at `-O0` are short, so four trips an object still bound it. The 408 objects on 8 hosts of 32 cores were not timed with these runs.

`rookery bench build --quick --scale 0.25 --kernels 32`, in turn, made 33,057 and 32,328 jobs an hour before, and 33,333 and 33,366 after, with other changes of the same day.

## Options
| option | why it lost |
|---|---|
| Grants ride on the close's flush | Judged by reading. The home cannot know whether they are wanted, and each one that is not costs the next `chmod` or `rename` a recall. A pickup comes a trip later, while the compiler is still exiting |
| The home moves to the gateway | Judged by reading. It saves no further trip, and the gateway would hold every object's pages |
| Ask the home beside the host | Judged by reading. It would keep the inode's turn while a server is away, and the host's reports may need that turn |
| Send the journal as a barrier begins, and each flush at once during it ([patch](experiments/a-drivers-trips/eager-sends.patch)) | 373 and 369 ms an object, against 369 and 372 |
| Gleaning also has the server hold the next files ([patch](experiments/a-drivers-trips/early-opens.patch)) | A wrong guess. Opens had seemed to cost a trip each, but that `ar` ran in a later job, when only the host had the bytes. Within one job, retention serves them already |

## A checkout
Trips for each file that `git checkout` makes, from packed objects. A file that it replaces also costs an `unlink`, which is one trip on the gateway and two elsewhere.

| | `lstat` | create | close | all | ms, 5 ms apart, before the maker's turn |
|---|--:|--:|--:|--:|--:|
| on the gateway | 0 | 1 | 0 | 1, which is the limit | 40 |
| elsewhere | 1 | 3, now 2 | 1 | 5, now 4 | 196 |

So where git runs matters far more than the protocol. A loose object cost three or four more trips to the host, when few shared a directory.

## What stands in the way
- **Two of the four trips order a print against other kernels' writes:** the recall of the silence with the question to the folder's writers, and then the host's answer for those writes, before the line may go to the client.
  With `--quiet` an object took 98 ms in place of 274. The line and the changes go to the host by different roads, so no overlap is left.
- A compiler that writes under another name and renames that, as clang does, recalls the pickup. Its object costs a trip.
- An object over 64 KiB comes by its pages, which nothing asks for ahead.

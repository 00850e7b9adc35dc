# A job's open files, when servers are lost

**The problem.** A server holds a descriptor of each file that jobs have open, and lost it when it died. If the host moved or removed the file in the gap, a sound job ended with 125 (ra5, ra6).

**The rule.** A descriptor is on its way to a keeper before the chip is told that it is held. The gateway gives a file up only when the next server has said that it does not have it.

| option | |
|---|---|
| Hold changes back until the directories have been listed again | It finds only a file that has moved to a directory in use, and no removed one |
| File handles | They need `CAP_DAC_READ_SEARCH`, and do not keep a removed file |
| Put the files in the locks' socket, in flight | A close rewrites a part of the queue. And Linux counts all of a user's descriptors in flight against each sender's limit, so 1,025 open files would break the user's other programs |
| A process for each folder, as for locks | Nearly every job opens a file, so each short job would start one |
| Keep only what has been open for a while | That leaves a window, and a timer would choose the status |
| **One process for each that serves, with the descriptors in its own table** | An open and a close each cost one message, with no answer |

It has a keeper for each folder, which listens beside the ledger as that of [the locks](kept-locks.md) does. The locker's list of removed files is deleted.

## What it must not keep
- **A disk.** The server waits for the keeper's closes when the folder is idle, so `umount` works once the command has returned. At `down` it takes back all but removed files whose users Linux hides. To keep the rest would fail an `umount` after `down`, which worked in 0.4.0.
- **A removed file's room, or on NFS its name.** The server waits there too.
- **A new server.** One that gets no word for five seconds does without. A lock must be waited for, but here the cost is only the old outcome.
- **The look for a file's users,** which would find the keeper in `/proc`, and passes over it.

The process is named after the ledgers' folder. It was first named after the state folder, by which scripts find and await a host's processes.

## The cost
On three kernels and three cores of a busy machine, the two binaries in turn, three times. The noise is greater than any difference.

| | 34875b96 | now |
|---|--:|--:|
| 2,000 files made, written and removed | 7.7 to 9.4 s | 5.2 to 8.4 s |
| 40 jobs that each open one file | 2.0 to 2.3 s | 2.0 to 3.2 s |

The process has about 8 MB of its own.

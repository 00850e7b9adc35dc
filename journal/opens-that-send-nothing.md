# Opens that send nothing

## The problem
An `open` in a folder [waited until the server held its file](when-a-cached-name-is-valid.md#opens). What leaves the chip waits for a sync of all its logs, so that took 2 ms on 8 kernels, and 15 ms among ten builds on 256.
A compiler opens hundreds of headers, and zlib's `configure` spent 4.5 of its 8.3 s in about 300 opens.

## What was built
| change | rule |
|---|---|
| Retention (`fs/folder_retained.go`) | An open that has to wait has the server keep descriptors of up to 256 cached neighbours. Its kernel is told which. Their opens for reading send nothing, and are told of after 50 ms, or when the gateway recalls them. It does so before any of them loses a name |
| Late closes (`fs/folder_linger.go`) | The server hears of a close up to a second late, for 32 files of a folder. An open meanwhile, for writing too, asks only the gateway |
| Looking ahead (`fs/folder_ahead.go`) | When a walk has to wait, the gateway goes on through the tree as it last saw it. It lists up to 256 directories at once, and has retained what the walk will open there |
| Fresh neighbours | The answer to an open grants the neighbours' attributes anew. They had been granted before they were fetched ahead, so each open asked again |

`spec/opens` has the retention, and three wrong variants of it. Late closes have no model: the server holds the file as if it had stayed open.
The first two have switches, `retention` and `late-closes`.

## Options
All but the last row were judged by reading.

| option | why, or why not |
|---|---|
| Hold all that a listing names | A `find` would take a descriptor for each file of the tree. Every way by which a file enters a directory, such as a job's rename or another folder's server, would have to keep the rule |
| A mark in the inode's attributes | A new server, or one that has been idle, voids all marks, and each would need a recall |
| Count a retained file as open | All the gateway's rules would then hold unchanged. But each such file that the host moves would be traced, each that it removes blamed on a job, and each looked at in every poll |
| Retain what jobs have just written | The server has such a file open until it is synced, and each `rm` would cost a recall. Hence late closes |
| **A list for each kernel, by batches** | Chosen. A kernel that lacks a file in its list only asks, so adding needs no recall |

Before Linux 6.10, and the older ones that have its patch, inotify reports an open with `O_PATH`. Retained files would then fill the watcher's list of files that may be mapped. So the server keeps no file that inotify shows as open after its own open. Such a Linux retains no regular file. That was not run.

Retained descriptors cannot be closed at will, so they have an eighth of the limit to themselves, less 128. The gateway drops the oldest batches when that is full.

## Figures
`rookery bench build --quick --seed 311`, on 32 cores of an AMD EPYC. One commit was run with the switches, three times in turn. The virtual CPUs waited 12 and 18 s in the first round, and under 4 s in the others.

| | seconds | commits |
|---|--:|--:|
| neither | 14.6, 12.7, 12.4 | 51,300 to 54,200 |
| retention alone | 14.5, 11.9, 12.0 | 43,300 to 44,100 |
| and late closes | 12.1, 10.7, 11.3 | 43,500 to 44,700 |

A wrong guess was that retention would gain most here. These builds take their system headers from the image, and `configure` is their longest chain. Neither `workday` nor 0.2.0 was run beside this.

Whole commands on 8 kernels with `power`, on four cores of a host with a load of 100 or more. Each cell is the last of three runs, in seconds, with its commits. Trust the commits.

| | before | retention | and late closes, looking ahead | in a volume |
|---|--:|--:|--:|--:|
| 6 C++ files, headers in the tree | 4.2 (2,979) | 4.1 (890) | 2.8 (764) | 2.9 (1,440) |
| `grep -r`, 1,720 names | 3.7 (4,393) | 0.83 (528) | 0.34 (93) | 0.13 (33) |
| `git status`, 12,800 names | 2.3 (2,529) | 2.0 (969) | 0.67 (119) | 0.26 in the second run, 2.9 (7,800) in the third |

Fresh neighbours alone took a first `cat` of 1,000 small files from 3,738 commits to 908, and from 4.8 s to 4.2. Before them, 20,000 files took 41 s.
`tar x` of the 1,720 names took 5.7 s against 0.5 to 0.8 in a volume, and `rm -r` 3.4 s against 0.1 to 0.4. Nothing was timed on several hosts.
Side by side with all the changes and none, at a load of 250: `tar x` took 14.1, 8.8 and 9.3 s against 8.8, 8.9 and 8.8; `rm -r` 9.3 s against 8.1, once; and that `cat` of 1,000 files 2.9 s (1,178 commits) against 5.7 (4,764), once.

## What it costs
An open no longer brings the chip up to date. So it can get a file that the host has replaced within the delay of a report, as a `stat` could before. Line 5 of the contract allows that.

An independent tester found that `umount` straight after a job failed in 17 of 40 tries, against 1 in 40 or none. The server has always closed its last descriptor only as the command ends, and now had more to do first.
So the others are given up before the last job's status. That took 4 failures in 20 to 1, and the race remains. The same tester made 130,000 opens against renames, kills and pauses, and none was wrong.

## What stays slow
- **A change of a name.** In a profile of `tar x` and `rm -r`, the four cores were idle for three quarters of the time. The server had a quarter of the rest, and the instances most of the remainder. It is one chain of wake-ups with a sync in it, so no work on one part can halve it.
  To send the change before that sync would show a job its own `mkdir` after a loss of power. Late closes only save the two messages that nobody waited for.
- **The first read of many small files.** Each is a file in the store and another in its spare, and each of those is synced. Sending small files in the listing would end that. But the server's three-way merge reads the old bytes from the store, and the gateway evicts only files with no pages. [Packs](packs.md) were built instead.

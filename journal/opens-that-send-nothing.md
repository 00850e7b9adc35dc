# Opens that send nothing

## The problem
An `open` in a folder [waited until the server held its file](when-a-cached-name-is-valid.md#opens). What leaves the chip waits for a sync of all its logs, so that took 2 ms on 8 kernels, and 15 ms among ten builds on 256.
A compiler opens hundreds of headers, and zlib's `configure` spent 4.5 of its 8.3 s in about 300 opens.

## What was built
| change | rule |
|---|---|
| Retention (`fs/folder_retained.go`) | An open that has to wait has the server keep descriptors of up to 256 cached neighbours. Its kernel is told which. Their opens for reading send nothing, and are told of after 50 ms, before output, or when the gateway recalls them. It does so before any of them loses a name |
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
FIGURES

## What it costs
An open no longer brings the chip up to date. So it can get a file that the host has replaced within the delay of a report, as a `stat` could before. Line 5 of the contract allows that.

## What stays slow
- **A change of a name.** In a profile of `tar x` and `rm -r`, the four cores were idle for three quarters of the time. The server had a quarter of the rest, and the instances most of the remainder. It is one chain of wake-ups with a sync in it, so no work on one part can halve it.
  To send the change before that sync would show a job its own `mkdir` after a loss of power. Late closes only save the two messages that nobody waited for.
- **The first read of many small files.** Each is a file in the store and another in its spare, and each of those is synced. Sending small files in the listing would end that. But the server's three-way merge reads the old bytes from the store, and the gateway evicts only files with no pages. It was not built.

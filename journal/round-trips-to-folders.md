# Round trips in a live folder

## The problem
Live folders should be as fast as d59d5dab's snapshots. These are whole `exec`s in ms, before any change below, on 8 kernels with `power` and 8 cores, whose disk was shared with a load of 60.
The small tree has 2,330 names of Go's library, and the large one all of it. Each cell has the first job, and then the range of the later ones.

| | snapshot (d59d5dab) | live |
|---|--:|--:|
| `tar x`, small | 739; 769 to 958 | 5,718; 4,248 to 4,857 |
| `rm -r`, small | 686; 596 | 3,511; 3,396 |
| zlib's `configure` | 2,554; 1,459 to 1,822 | 3,216; 1,171 to 1,359 |
| `make` with nothing to do, small | 623; 148 to 174 | 259; 154 to 167 |
| the same, large | 3,710; 636 to 749 | 783; 598 to 721 |
| `git status`, small | 936; 182 to 218 | 313; 127 to 164 |
| the same, large | 4,078; 819 to 849 | 465; 326 to 386 |

So only long runs of names are far behind. But `configure` took 947 to 1,112 in `/tmp`, and beside the day, where a round trip between kernels takes milliseconds, it is a build's critical path.

## What was built
A count of the messages of one `configure`, on another kernel than the gateway, showed 387 round trips between the two. Only about 50 were for changes of names.

| change | what it gained by itself |
|---|---|
| An open with `O_CREAT` that finds its name is granted it. `echo >>log` had asked each time | 55 round trips |
| A removal says that its sender has dropped the name, as in `/tmp`. That had been ruled out since the request may wait for the host, so it is noted on arrival | Its 20 recalls. With the first row, 387 became 324 |
| The open that makes a name is granted it too | 324 became 292 |
| Bytes and `Hold`s wait 25 ms for company, unless a call waits. Each had been a sync of all the chip's logs, since a server's answer resets the pacing of output | Not counted apart |
| The server sends the answers that nobody awaits together | Not counted apart |
| Fetches that queue share one round of syncs for their neighbours. Sixteen compilers had waited 198 ms, with the server blocked | Within the noise, for 240 new files: 318 to 455 ms against 336 to 536 |

All together, `configure` makes 1,158 and 1,220 commits, against 1,517 and 1,606. **No gain in wall time could be shown,** at a load of over 100: it took 1,603 to 1,957 ms against 1,597 to 2,077,
and `tar x` 4,709 and 4,946 against 4,280 and 6,211. Nothing was timed beside the day.

## Why `tar x` stays slow
A name took 1.3 ms in a quiet trace: 0.7 from the server's answer to its next request, which is mostly the sync of the logs, 0.3 for the last file's bytes and attributes, and 0.3 to make the name.
With `crash`, which has no sync, `tar x` took 1,920 ms and `rm -r` 1,251. A snapshot took 0.33 ms a name, which is less than that sync.

Two fifths of the server's time is ext4 looking for an inode. Paths and the ledger have a tenth each, and the mark's record and `chmod` are two of some 150 system calls a file. So no work on the server can gain more than about a quarter.

| option | why it was not built |
|---|---|
| Tell the job that it has won before the host is asked | [Built, and taken out](leases.md#why-it-was-taken-out) |
| Send an awaited name before the logs are synced | After a loss of power the job would meet its own `mkdir`, or lack a file that it has yet to remove. It would still take 2.5 times a snapshot's time |
| Let a name overtake the last file's bytes | The host would see a stamp before what it stands for |

## What is left in `configure`
About 150 of the 292 are closes, which wait until the gateway has their bytes. Without that wait a later change could come first, by way of a third kernel.
The gateway could restore the order by dates, but would have to ask each such writer before each name, and a lost writer would hold up every build of the folder. Another 40 are gcc's two looks at its working directory, which is not granted while it changes.

# Packs

## The problem
The first read of many small files of a folder cost the server 0.6 ms of CPU for each. Each became a file in the store and another in its spare, both synced, and each instance opened, checked and mapped it.

## What was built
| change | rule |
|---|---|
| Packs (`folder/pack.go`) | Files of up to 64 KiB that are fetched together are stored as one, each at the start of a page. A `Stat` has the pack and the page, beside the file's own hash. Programs and libraries are left out, since they are translated and debugged by their hashes. One that gets its `x` later is copied to pages of its own |
| The order of a walk (`folder/neighbours.go`) | Neighbours follow depth first from the file that was asked for. Their number grows with the square of the fetches so far, up to 1,024 |
| What an earlier job wrote | The chip drops that when the folder is idle, but the server took it to be there still. So the first `grep -r` after a `tar x` fetched 1,531 files one by one |
| Less told of opens | `cat` told the gateway of each retained file before printing it, though the server had it. And a walk retained ahead what pushed out the files that it was about to open |

A first `cat` of 20,000 files, on 16 kernels with `power`, on four cores of a host with a load of 50 to 160, once each:

| | seconds | server's CPU | `Hold`s |
|---|--:|--:|--:|
| before | 16.5 | 12.2 | 40,550 |
| packs alone | 7.6 | 4.3 | |
| all four | 4.0 | 2.5 | 722 |

Three later pairs, at a load of 40 to 70, took 12.5 to 13.1 s against 3.0 to 5.7. A first `grep -r` of 1,655 names that an earlier job had unpacked took 4.4 and 7.1 s against 0.4 and 0.6.
100,000 files took 43 s at a load of 180, with 13 s of the server's CPU, and 17 s when cached.

A wrong guess was that the store was all of it. Half of what packs left was the two `Hold`s of each file.

## Options
| option | why, or why not |
|---|---|
| Send small files in the listing | They would pass through the log and every checkpoint, the server's merge would lack their old bytes, and the gateway evicts only files with no pages |
| Sync less often | It leaves two files for each, and their checks |
| **One file for a fetch** | Chosen. To the kernel it is a base with an offset, and the store knows nothing of it |

## What it costs
- Equal files that come in different company are stored twice, and a file that is in use keeps its whole pack, of up to 4 MiB.
- A pack that is lost cannot be made again from one file. Its files get new versions, and are fetched anew.
- An archive had only a file's own hash, so after an upgrade a change that had to be merged lacked its base. It now [names the pack too](bugs/cf2-a-new-server-has-no-view.md).

There is no switch, since a server has no board of them.

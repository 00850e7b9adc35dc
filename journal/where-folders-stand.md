# Where folders stand

## The figures
[rows.py](experiments/folder-rows/rows.py) runs whole `exec`s in a folder and in a volume in turn, and compares their outputs. One host has 16 kernels and `power`. Three are processes with 12 kernels and a round trip of 2 ms.
Cells are medians of five, or of three on three hosts, after a first round. The tree has 2,330 names. **All ran on three cores of a host with a load of 100 to 190,** so a tenth is noise. Nothing was timed at full size, or on real hosts.

| | 6d5399bb | aim | now | |
|---|---|---|---|---|
| open bugs of folders and streams | 16 | 3, each proved impossible | 6 in the README, and 2 after an upgrade or a reboot | missed |
| six C++ files with their headers, against a volume: one host | 1.2 | 1.0 | 1.01: 1.77 s for 1.75 | met |
| three hosts | 1.7 | 1.0 | 0.80: 2.25 s for 2.81 | met |
| `build`, against 0b1bbdee's rate | 0.8 to 0.9 | over 1 | 0.77, 1.10, 0.90 and 0.82 in four pairs, at a tenth of its size. At full size, later: 124, 126 and 123 thousand jobs an hour for 140, 122 and 120 | no difference shows |
| `grep -r` in a cached tree | 8 to 10 | 1.1 | 1.9: 0.73 s for 0.38. On three hosts 1.09: 1.76 for 1.61 | missed on one |
| `git status` there | not measured | 1.1 | 2.05: 0.45 s for 0.22 | missed |
| a first `cat` of 100,000 files | 246 s, and Linux 2 | a tenth | 24.3 s, and Linux 2.4; once. 6d5399bb was not run beside it | about met |
| `tar x` | 12 | 6 | 29: 9.9 s for 0.34 | missed |
| `rm -r` | 17 | 8.5 | 12: 4.3 s for 0.36 | missed |
| lines | 19,700 | 17,000 | 23,200 in `storage/folder` and `kernel/fs/folder*`, which had 17,500 at 6d5399bb | missed |

## Designs, floors and what stands in the way
**Open bugs.** [Waiting for the server](waiting-for-a-folders-server.md), [no search](no-search-in-folders.md) and [the background server](background-folder-server.md) ended most. Those that are left need a lost record, a set clock, or a Linux that refuses or hides something.
Not all are proved impossible: [cf2's rest](bugs/cf2-a-new-server-has-no-view.md) is partly a bound on the ledger. Events that only invalidate were not built.

**Compiles.** [Retained files](opens-that-send-nothing.md), and then companions, left a cached header no round trip. The floor is the volume's time, and it is reached.

**`build`.** Both builds ran the same 79.5 billion instructions. Today's made 9,200 to 9,600 commits in the two runs that were read, for 8,100 to 8,700.
Its CPU went with its wall time, as on a crowded host, so the cause is not shown. [Kept files](reopening-a-log.md) and [a spared gateway](cheaper-builds.md) are the two designs for it, and the second helps only a full host.

**`grep -r` and `git status`.** The designs were retained files, and listing ahead of a walk. An empty job takes 0.14 s for a volume's 0.08, since it must hear from the server at its start and its end.
So with no other cost the ratios would be 1.16 and 1.27, and 1.1 is below the floor for a tree of this size. What is left is that each job has each directory listed again, which is how it sees what no watch has reported. That was not timed apart.

**A first `cat`.** [Packs](packs.md) has the designs. A second `cat` took 19.9 s, so the fetch is no longer the cost. The likely one is that the gateway keeps 32,768 files unpacked, and the server retains fewer.

**`tar x` and `rm -r`.** The designs were [answering before the host](leases.md#why-it-was-taken-out), which gave wrong answers, and [a shorter trip](the-trip-of-a-name.md).

| ms for a name of `tar x` | |
|---|--:|
| the aim, six times a volume's | 0.88 |
| Linux | 0.09 |
| one `fdatasync` of this disk, alone | 0.42 |
| the server's CPU, with about 30 opens and 44 `statx` | 1.0 to 2.0 |
| with `crash`, which has no sync | 1.6 to 2.8 |
| with `power` | 3.6 to 5.4 |

A name waits for a sync of the logs and for the server, in turn. So the floor is the volume's 0.15, one sync and Linux's own call: 0.66 ms, or 4.5 times, with a server that costs nothing and no wake-up.
The server has no large part to cut: a third was ext4 passing over inodes that the last round had freed, and a ninth walks of paths. The ratio grows with the host's load, since a volume waits for nobody. 6d5399bb was not run at this load, so 29 for 12 shows no loss by itself.

**The close of a written file** waits until the gateway has its bytes. [A patch that does not wait](experiments/folder-rows/close-at-once.patch) bounds the gain: 600 appends took 0.43 s with it and 0.33 without, and 1.43 times a volume's time both ways.
On three hosts they take 1.31 times. So no gain shows on a chip that has nothing else to do, and beside the day it was not measured. It stays out, since a later change could then reach the host first, by way of a third kernel.

**Lines.** Nothing large was deleted. `staticcheck` finds no unused code, and no logic is there twice. Each mechanism that was read has a promise or a test that rests on it.
The one short cut with no gain shown at full size, companions, has 33 lines. Reaching 17,000 takes a weaker contract, such as no overlapping folders and no merge, or the rewrite in which events only invalidate.

## The judges
| stories of new seeds | result |
|---|---|
| 40 of random calls, on five file systems and for two users; 8 of builds, with faults | as on Linux |
| 78 of random calls that move among kernels, with killed and paused servers | as on Linux |
| 28 with the kill amid a job's calls | One ended with 125 and named an open file that had lost its name and its server |
| 14 with kills also while a job had a removed file open | Four ended so, as the contract says. No call gave another answer than Linux's before that |

A first form of the second row let the host replace an open file before the next server had come, and got the contract's `ESTALE`.

One fault is left as it is. A write in place to a removed file that was never fetched gives `ESTALE` once the server has been lost.
Taking its bytes for zeros would give those to whoever reopens it through `/proc`, and fetching it before each removal would make `rm` of an open log cost its size.

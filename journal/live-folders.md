# Live folders

## The problem
A job got a private snapshot of its folder, its changes came back at the end, and a history rewrote times to hide that. Sixteen known issues and
thirteen reproducers came from this, and some ended a build with status 0 and a stale product. A model of 29,370 stories of edits, jobs, make and ninja, each held
against every interleaving on one Linux machine, showed that no snapshot design is right:

| design | stories with bytes that Linux cannot give | stale | refused |
|---|--:|--:|--:|
| a snapshot, with true times | 3,607 | 2 | 6,200 |
| the same, refused if anything else has changed | 384 | 0 | 17,183 |
| live, cached, written behind with any delay | 1,005 | 0 | 2,248 |
| live, cached, written through | 303 | 0 | 0 |
| live, with no cache (1.2 to 4.6 ms a call) | 0 | 0 | 0 |

The live designs go wrong only in a race within the delay of one message. [design.md](../internal/storage/folder/README.md) has the rules that were built.

## Choices
Unless numbers are given, an option was weighed and not built.

| question | chosen | rejected, and why |
|---|---|---|
| What shares a cache? | All folders of one user on one machine, with one gateway kernel. | A cache for each folder spreads the load, but `--dir . --mount sub:/x` would see its own write 50 ms late. One cache for all users would need the host's ACLs on the chip. So two users' jobs meet only on the host, and all of one user's changes of names pass one kernel. |
| Where are directories? | All at the gateway. | At their makers, as in `/tmp`. A change must reach the gateway anyway to be numbered, and a path for the host would take a walk across kernels. |
| Where are written bytes? | At the file's maker, and flushed. A write sends no message. | At the gateway: a round trip for each `write`. |
| How do listings travel? | In the log. | By hash: each would be synced and copied to other hosts before it could be named, and would have to be collected. |
| How does a new job get fresh names? | Mounts are numbered, and a grant says up to which number its directory has been listed. | Recalling all grants at each start makes a loop of short jobs flush a long build's caches. Having the server look at all that is cached costs the tree. |
| How does output wait for changes? | The gateway keeps the set of kernels that may have something to flush. A kernel joins with its request for a name, and leaves with its flush. | Asking every kernel for each line of output. |
| Which pages has a mapping changed? | Checksums of the pages that any kernel has. | A list would have to travel with each page from owner to owner. The cost is a pass over a mapped file's touched pages in each flush that follows a store. |
| How is a listing merged? | The directory is frozen and recalled whole. Claimed names are left out, and asked for again. | A claim for each name deadlocks: its holder may wait for the server's next message. |

## What the model and the tests found
`spec/folders` has 6.0 million states with two servers, and 175 million with three (`-servers 3`). Each of its nine wrong variants fails within 14 steps. It has one file and one
folder, and assumes that the host does not write between a server's look at a version and its write. Names, locks and overlapping folders are left to seeded tests
against a fake server, which found these:
- A `Check` was answered by a new server that watched nothing yet, so a job missed an edit that came before its input.
- Where folders overlap, one server could rename a directory ahead of the other's earlier changes beneath it.
- Link counts were changed by steps on the chip and set by the host, and drifted. Now only the gateway counts.
- A directory that the host moved into one that a guest was moving closed a cycle.
- A file that had moved was evicted while the chip still had its old name.

Two more came from elsewhere. Reading the protocol again showed that a change which had failed would be made when the journal was sent again, hence `Skip`. And the wrong guess
that a lost server's attachment soon expires: it takes 120 s, and a job stood still for that long after `down` and `up`, hence `Ping`.

At first the server kept descriptors only of files that it had lately written. Stories against Linux then lost the lines of a log that the host had moved into a directory that no job had listed, and
lost a working directory likewise. To tell the server of every open would double a compiler's messages, so a kernel tells only of what is still open after 50 ms, or at a write to descriptor 1 or 2.
A directory that the host moved within those 50 ms, or while the folder had no server, was still lost: every call in it failed with `ENOENT`. Telling at each `chdir` would only narrow that race.
Now a directory that has lost its name is traced at its next use, and a server with no descriptor searches the folder's directories for its id. That happens once for each, and only if a guest still uses it.

For a folder that is out of reach, the first rule counted only files whose bytes were read, to spare a job that polls for a flag. That left the very bug: `make` only looks at a source's time. Now a
lookup counts too, unless the job looks again afterwards.

## Speed
Eight kernels, `--durability power`, on 16 cores that other work kept at a load of 30 to 50, so the figures are rough. The folder has three packages of Go's library (2,792 files), their git objects and their tar file. Times
are of the whole `exec`, in seconds.

| | snapshot (d59d5dab) | live | and listed ahead |
|---|--:|--:|--:|
| `true`, first job | 1.13 | 0.26 | 0.29 |
| `true`, second job | 0.21 | 0.06 | 0.08 |
| `tar x` | 0.96 | 9.7 | 5.2 |
| `find -size` | 0.42 | 1.8 | 1.2 |
| `grep -r`, first | 0.47 | 3.9 | 3.6 |
| `grep -r`, second | 0.48 | 0.9 | 1.0 |
| `rm -r` | 0.78 | 6.0 | 1.6 |
| 300 times: write, append, read, remove, print | 0.43 | 1.3 | 1.4 |

A tree of 500,000 files takes `find -size` 18 s, with 470 MB at the gateway, and the next job starts in 76 ms. One directory of 300,000 files cannot be evicted in parts: it takes 1.2 GB there, and its first use 6 s.

The changes between the last two columns were made together with some to the server, so only `find` can be credited to listing ahead. Both columns wrote some names behind.

### Writing names behind: built, and taken out
New names in a directory that the job had made within the last second, and removals after sixteen in a row, did not wait for the host. The guess was that no program of the host's competes for those.
It was wrong. Where host and guest claimed 3,000 tickets by `unlink`, both won 64, and both could win an `O_EXCL` name in a new directory. And `rm -r` failed on a tree that the host had just copied by hard links, since
that moves each file's ctime with no event. At a load of 290, and by itself, it had made `tar x` take 4 s and not 13 to 16, and `rm -r` 1.4 to 4.4 s and not 5 to 6.
The code is in the commit "Write new directories' names and long runs of removals behind".

### Where a job is anchored
A file that the host already has is homed at the gateway. A process that only calls one kernel is drawn there, but not if it holds a device or a pipe: `dd bs=100 count=20000` over such a
file took 17 s, against 0.75 s with a snapshot, whose files were at the job's anchor. So a job with a writable folder is now anchored at the gateway, and that takes 0.5 s.
Afterwards, and with a faster server, the rows from `tar x` on were 2.0, 0.55, 1.8, 0.26, 1.1 and 1.4 s, at a load of 180. A detached job, or a process that has been placed elsewhere, still pays a round trip for each such write.
Moving the inode to whoever truncates it would end that, and was not built.

`bench build --scale 0.03` on 16 kernels sent 22,863 messages and made 22,901 commits, against 20,497 and 18,943. The load was too uneven to compare its times. A second `git status` takes 0.41 s, against 0.51 s.

## The cost at full size
On a quiet host of 32 cores, with 256 kernels and `power`, in turn with d59d5dab. Each cell has three runs of `bench build --quick`, in seconds. The first of each lost time to other tenants.

| | d59d5dab | with live folders |
|---|---|---|
| at 8dfe3596 | 13.2, 12.1, 12.2 | 22.9, 14.4, 14.4 |
| at 36dd0696 | 13.9, 11.9, 12.3 | 14.8, 13.2, 13.1 |

At 8dfe3596 CPU time, messages and commits were about equal, so the difference was waiting. It was not profiled, and both commits have other changes too, such as the checks for rot.
`workday` ended no build with either version, and made 75, 79 and 79% of the day against 72, 84 and 85%.

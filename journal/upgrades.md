# Upgrades

**The problem.** A chip was tied to Go's build id. The same commit, built in another folder, could neither resume nor salvage it, so whoever replaced the binary lost `/root` and every uncollected job.

## Which builds share a chip
A replay must repeat every tick, so any change of source can matter, and nothing else does. The binary embeds its source, and its version is a hash of that, without the tests.
A number that is raised by a developer would be forgotten. A commit's hash is missing in a tree with no history, and wrong in one with edits. The price is that a changed comment needs an upgrade too.

## What crosses a release
| option | |
|---|---|
| Versioned logs and checkpoints | Not built. State and messages span 1,167 structs with positional fields, and 494 commits changed 176 of them. A zero in a protocol that is half run is not known to be valid |
| An archive of files and finished jobs | Built. It is protobuf under zstd, with a grammar that both the writer and the reader enforce |
| Running processes too, in Linux's terms | Not built. It was estimated at 5,000 lines more |

Files are read and written by Linux's system calls, which a tiny guest makes for the client (`control/chipfiles`). So one piece of code serves every release, 0.1.0 too, which has no `export`.

**0.1.0's commands were not enough for its jobs.** None tells where a job's mounts are on the host, or which versions of the files it was given, and its `attach` writes straight into them.
So `upgrade/first.go` keeps copies of that release's messages. At first they rested on today's codec and attachments, which kept both from changing. `upgrade/firstwire` now has that release's encoding and frames.
It asks any instance on this host to relay, so it needs no layout, TLS or tunnel: 350 lines in place of a copy of three packages.

An imported job's changes go through the server of live folders, with `attach` playing the kernel. So they meet the same guards and rules for conflicts as any other's.

## The switch
The state folder may be a mount point, so it is not replaced: the work is done inside it, and one rename of `chip.json` commits it. Many hosts switch by a two-phase commit, which `spec/upgrade` models.
Its six wrong variants are: no fence, a commit by a majority, a fenced host that aborts alone, one that commits alone, one that never asks, and reusing a staged chip.
The tests kill the command before each of its steps, on one host and on several.

## What was found on the way
`SEEK_DATA` counted a hole as data once another kernel had read ahead into it.

Redirected outputs became files while the archive was being written, and `export` took their edits for plain bytes. An `fsync` added a byte, and a write at an offset went to the end.
For a time it followed such an output as `attach` into a pipe does, and refused a job that it could not follow. It now carries the edits.

## What a folder's gateway would have done
A second reader found that the journal alone is not all that a folder's return needs.

| what was lost | what is carried now | rejected |
|---|---|---|
| Changes to a folder that no listed job had | A finished job for each such folder | Delivering them: the folder may be on another machine, and a failed upgrade must leave the host as it was |
| The rest of a file that was written in place, after a conflict | The whole file, read from its home. A second replay writes it, only if the first was asked to resend | The old version's hash: it is not known once the chip has written the file. One replay for both: its numbers would depend on the host, and a client that is killed could not go on |
| Reads of what the host had changed | Each name that the job used in the absence, with its version and date | |

A server that had outlived its job still lost its last lines: 4 of 977 in one run. `down` stops the folder's server first, and the gateway then forgot a folder with no job.
It now keeps one that such a process has changed, while anything there is open or unsynced. Ending those processes on the old chip was rejected, since a failed upgrade must leave it as it was.

The new records are new kinds and not new fields, so a reader that lacks them refuses the archive, and only if it has one.
The check of reads sees only a file's last change, and dates a removal by its directory. It misses one that a later change hides.

## A large chip
A chip of d59d5dab with 1 GB in 14,000 files, on 8 kernels and a host at a load of 60 to 300, one run each: `upgrade` took 211 s, `export` 107 s, and `up --from` 177 s.
Every name, mode, owner, time and size, and the bytes of the two files that were summed, were the same afterwards.
On eight quiet cores, with 360 MB in 5,000 files on 8 kernels and durability `power`, an export kept about one core busy: a batch of 1 MB waited in turn for a commit, for other kernels' pages and for zstd.
Six proxies now read runs of 8 MB side by side, each on a kernel of its own. One run each:

| | one reader | six |
|---|--:|--:|
| `export` | 16.3 s | 7.5 s |
| `up --from`, which reads all back | 41.2 s | 25.7 s |

## A full disk
With 1, 20 or 110 MB free an upgrade failed with its cause, and lost nothing. With 45 MB it waited in silence, since the copy waits for room as any chip does.
It now gives up once its disk has had under 64 MB for five seconds.

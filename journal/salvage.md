# Salvage

## The problem
With two hosts' disks gone, some kernels have one good copy of three. The chip refuses to start, rightly, since confirmed work may be missing.
But then nothing could be had of any job, though most of every file was still on a disk.

## The options
Only the last was built, so there are no figures to compare.
- **Force the chip to start**, and collect the jobs as usual. A kernel that is behind its peers halts, by design. And a forced chip looks like a sound one afterwards.
- **Replay the kernels in one process, and ask them** as a client would. The survey of a folder waits for the home of each file, so one lost kernel
  would cost the whole job.
- **Replay them, and read their tables.** [fs/salvage.go](../internal/kernel/fs/salvage.go) walks shards and inodes with no message, and takes each page from
  whichever kernel has it. A lost kernel costs only what was on it, and each such file can be named.

A page or a name may be in a message when the logs end. So the messages that are still queued are applied first, with no thread running and no time passing, between
those kernels that agree about what has been sent ([replica/salvage.go](../internal/replication/replica/salvage.go)).

It works on copies of the disks, because reading a keeper's journal starts a new segment, and the originals may be wanted again if a good disk turns up.

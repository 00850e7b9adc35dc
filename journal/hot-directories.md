# A hot directory is spread by the stem of the name

## The problem

A directory's home orders its changes. Every compiler makes files in `/tmp`, and 256 kernels may write any one directory at once. One
kernel, and one log, must not have to carry that.

## What we built

A directory can be spread over 32 kernels by a hash of the name. `/tmp`, `/var/tmp`, `/dev/shm` and `/root` are from the start, with no
message: a shard appears when it is first asked for. Any other is spread, for good, when four kernels make 512 changes in it within 100 ms.
Its home deals the names out at a moment when none is claimed, and tells whoever comes to it afterwards.

Three things had to stay right.

- **Listing.** A name keeps its position for as long as it exists, across the spreading too, and an offset is a position. A listing
  that is under way misses nothing and repeats nothing, with no snapshot.
- **The directory's time and link count.** gcc calls `stat("/tmp")`, and that must not ask 32 kernels. A shard tells the home once that
  it has begun to change, and then changes freely. `stat` asks only the shards that have said so. This costs a build about four requests
  for each compile, a seventh of those about files; nothing, if nobody looks.
- **`rmdir`** seals every shard that is empty, and then removes or unseals them all.

A spread directory grants no classes of names ([names-and-grants.md](names-and-grants.md)), so each miss in it is a round trip. That is
why the threshold is far above what a build does.

## Measurements

`experiments/hot-directories/writers.c` on 256 kernels, 200 files each, in one new directory. "Never" sets `hotChanges` out of reach.
The host's 32 cores were shared with other work throughout, so the counts are good and the rates are not.

| | calls | messages | commits | calls a second, load about 75 | and at a load of several hundred |
|---|---|---|---|---|---|
| create: never | 51,200 | 107,000 | 54,000 | 29,000 | 5,700 to 7,800 |
| create: spread | 51,200 | 107,000 | 73,000 | 35,500 | 3,300 to 11,800 |
| create, rename `x.new` to `x`, remove: never | 153,600 | 310,000 | 157,000 | 28,300 | 5,500 to 8,100 |
| the same: spread by whole name | 153,600 | 409,000 | 243,000 | | 4,000 to 5,300 |
| the same: spread by stem | 153,600 | 311,000 | 211,000 | 53,700 | 2,900 to 7,000 |
| with an unrelated new name: never | 153,600 | 310,000 | 157,000 | 37,500 | 2,400 to 7,800 |
| the same: spread | 153,600 | 409,000 | 243,000 | 32,000 | 6,100 to 6,300 |

The fifth column is one run each, and the last is the range of two or three.

We had guessed that one home would fall far behind. It does not, on one host: it takes hundreds of requests in a commit, and the cost is
in the commits of the 256 writers. Spreading makes a third more commits, because each shard's batches are smaller, so when the host has no
core to spare it gains nothing. We kept it, because it removes the ceiling: with it, no kernel hears more than an eighth of the requests
(`TestAHotDirectorySpreads`), and that is what counts on many hosts. We have not measured it there.

A rename between two shards takes two round trips, and not one. Most renames only drop or change a suffix, so the hash leaves out
suffixes of up to four letters. That took a quarter off the messages.

## A million files

| | time | peak memory of the chip |
|---|---|---|
| 256 kernels make 1,024,000 empty files in one directory | 75 s, and 2.1 s to list them | 7.4 GiB; 4.8 GiB with 25,600 files |
| one process makes a million, on a chip of four | 34 s | 1.7 GiB |

Both at a load of about 70. The second shows a weakness. A file is homed where it was made, and a checkpoint wrote all of a kernel's
records again: 140 bytes and about 4 µs for each file on the shared host. With a million on one kernel, that kernel stood
still for up to 4.7 s at a time, with no take-over. [records-at-rest.md](records-at-rest.md) has the cure.

# Files larger than memory

**Decision.** A kernel packs its cold pages into chunks, and the chunks belong to its seats, as its log and checkpoints do.

Packing is a deterministic step of the kernel. So a replay makes the same chunks again, and no log waits for one.
A checkpoint only lists them. A seat fetches and syncs those that it lacks before its log names that checkpoint,
and frees one when no log that it has kept, and no running machine, names it. `spec/chunks` models this, and five wrong variants fail there.

**Not chosen: the store of images, with a collector for the whole chip.** Any kernel could then read a file by its hashes.
But to free a chunk one must know that no log, message in flight or absent disk names it, which needs a census of hosts that may be away.
A seat decides that from its own disk. It also needs no placement, repair or rollback of its own.

**The price.** Another kernel still reads through its log. To read by hash it would need a lease on the chunks that lasts until its next checkpoint.

## Figures
One run, on cores that were shared: 8 kernels on one host, durability `power`, 200 MiB for guests, and a random file of 2 GiB in a volume.

| | |
|---|---|
| write | 5.6 s |
| read | 1.8 s, or 5.0 s through a mapping |
| read from another kernel | 26 s, about 80 MiB/s. The aim was 400 |
| disk | 6,168 MiB, and 67 MiB four seconds after `rm` |

After those reads, the writer's instance had had 449 MB resident, with a `--host-memory` of 400 MiB. That figure counts a page once for each mapping, and a window maps a frame again. By the proportional count, the whole chip held at most 335 MiB while 800 MiB were read through a mapping, and 391 while another kernel read them.
Several such readers do [pass the limit](bugs/ad6-streams-pass-host-memory.md).

With `--host-memory 12GiB`, 2 million files of about 30 bytes took 72 s to make and 39 s to read back. They took 731 MiB of disk, and the instances' peaks summed to 6.3 GiB.

A file of 500 MiB read back right after each of these: its leader killed during the write, that disk wiped, three chunks damaged, a loss of power, and `export` with `up --from`, which took 29 s.

On three hosts, 200 MiB read back right after its host was stopped, and again after that seat was emptied and refilled and another host stopped. Each read, from another kernel, took 14 s with the take-over.

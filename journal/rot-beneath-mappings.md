# Rot beneath a mapped file

**The problem.** An instance checked a file once and kept its mapping. Linux may evict a page and read it again from a disk on which it has rotted, and a guest then read wrong bytes in silence ([n176](bugs/n176-used-file-is-damaged-in-place.md)).
The same held for translations, which are run, and for the private copies that an instance keeps on a disk. That entry said that Linux tells a process nothing of an eviction. That was wrong: it must unmap the page, and `/proc/self/pagemap` shows that.

## The design
- `read` copies and then checks the blocks of 4 KiB that it copied, against running CRCs made when the whole file was checked. So files that are only read cost nothing later.
- A file that is read in place is mapped a second time, and that *canary* is read only to check it. A page that is cached and not in the canary has come from the disk since, whoever read it. Only those are checked again.
- That is done before a message, a window's hash, a checkpoint or a shared translation leaves. If a page is wrong the instance ends, and a replay takes another copy.
- A file is watched only while a process maps it, and for 32 checks more.

## What a look costs
For a file of 38 MiB in small pages:

| | µs | |
|---|---|---|
| `getrusage` | 0.4 | no fault, so no new page was seen |
| `/sys/block/DISK/stat` | 2 to 3 | not used: overlayfs and btrfs name no such disk |
| `/proc/vmstat` | 17 to 22 | no read of any disk, so no page has come |
| `mincore` | 17 | cannot see a page that has gone and come back |
| `PAGEMAP_SCAN` | 48 to 65 | since Linux 6.7 |
| reading `pagemap` | 165 to 175 | |
| `MADV_POPULATE_READ`, to count its faults | 450 to 530 | not used |

## Options that were only thought through
| | why not |
|---|---|
| one sealed copy in memory for each host | Linux could not take it back, so a guest could no longer map a file larger than the host's memory |
| `userfaultfd`, to check each page as it comes | containers commonly refuse it, and a Go process cannot safely serve its own faults |
| look only after this process's own major fault | another process may have done the read |
| look at most every 30 ms | wrong bytes could leave first |

## What it costs
`rookery bench build --quick --scale 0.3`, on 256 new kernels and 16 cores of a crowded host, in turn. Wall times ran from 7 to 20 s for all three, so only the CPU is given. The new build has the other changes of the day too.

| | host CPU, s | peak anonymous MiB | page tables, MiB |
|---|---|---|---|
| d59d5dab | 98.5, 92.9, 72.9, 80.9 | 2,176, 1,942, 1,605, 1,650 | 57 |
| new | 100, 82.5, 83.0, 84.6 | 2,197, 1,816, 1,797, 1,858 | 86 |
| new, while another program reads the disk all the time | 93.0, 80.7, 89.3, 84.1 | 1,907, 1,782, 1,914, 1,785 | 85 |

An earlier set of three gave 78 to 94 s against 83 to 99. So the cost is a few percent at most, within the noise. Each instance now reads each program and translation once as it first maps it:
`rookery run gcc a.c` went from 0.63 to 0.70 s.

After one small compile on each of 256 kernels, the instances' shares of files add up to 258 MiB, against 178 just before this change: still one copy of the compiler, now all of it mapped. Their anonymous memory was 2,106 and 2,434 MiB against 1,828 and 1,836,
which is 1 to 2 MiB each. The checksums are a thousandth of what is mapped, and some heaps grew into huge pages. The typical day was not measured, nor a Linux older than 6.7.

## What is left
- A page that is read wrongly, used and evicted again between two checks. To see that, every evicted page would have to be read back at each check, which never ends for a file larger than memory.
- Guests' memory that has overflowed to the disk. Linux writes it out at a time of its own, so there is no checksum to compare with.

## An older mapping on overlayfs
A lease there overlooks a writable mapping whose descriptor has been closed, and a store through it needs no fault of ours and no disk.

| option | verdict |
|---|---|
| a private copy for each instance | Exact, and gives up the one shared compiler in every container. Used only where the upper layer cannot be written back, as on tmpfs |
| a new shared copy at each start, leased from its birth | Exact. Every `rookery run` in a container would first write the toolchain again. Not built |
| end the instance whenever a file's mtime moves | `touch` over the store would end every instance ([n205](bugs/n205-touch-over-the-store-stops-the-chip.md)) |
| **write the pages back, and check the file again when its mtime has moved** | Chosen. The first store to a clean page moves the mtime before it lands. It costs an `fstat` for each file in use at each check, on overlayfs only, which was not timed |

It misses a store that is undone, or whose time is put back, between two checks. The first two options would not, so that is a choice and no proof.

**Tests.** `TestAGuestNeverReadsRotInAFileThatIsInUse` on a real loop device, `TestAGuestNeverReadsAStoreThroughAnOlderMappingOnOverlayfs`, and internal/storage/hostfile/watch_test.go. No test rots a translation on a real disk.

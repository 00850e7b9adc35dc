# Rot beneath a mapped file

**The problem.** An instance checked a file once and kept its mapping. Linux may evict a page and read it again from a disk on which it has rotted, and a guest then read wrong bytes in silence ([n176](bugs/n176-used-file-is-damaged-in-place.md)).
The same held for translations, which are run, and for the private copies that an instance keeps on a disk. That entry said that Linux tells a process nothing of an eviction. That was wrong: it must unmap the page, and `/proc/self/pagemap` shows that.

## The design
- `read` copies and then checks the copy, in blocks of 4 KiB, against running CRCs made when the whole file was checked. So files that are only read cost nothing later.
- A file that is read in place is mapped a second time, and that *canary* is read only to check it. A page that is not in the canary has been evicted since. Only those are checked again.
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

## A page that is evicted again before the check
At first only pages that were cached were checked. So one that was read wrongly, used and evicted between two checks was missed. This entry said that to read evicted pages back never ends for a file larger than memory. That is so, but was no reason to leave out the files that fit.

| option | verdict |
|---|---|
| `mlock` | tried in n176: the usual limit is 8 MiB |
| **read back every span that has left the canary** | Chosen, for up to 1 GiB of files in each instance, and a quarter of the host's memory. It costs nothing until something is evicted. Its cost on a host that thrashes was not measured |
| the same, with a bound on the rate in place of the size | not built: it would give up just when the host thrashes, which is when the case arises |
| read back only what the kernel has handed out since the last check | not built. It needs no bound, but the translator and the windows take whole files, and each view would be emptied at each check |

`read` had a hole of the same kind: it copied, and then checked the mapping. It now checks the copy, at the same cost, and so is exact whatever the disk does.

## Memory that has overflowed
This entry said that there is no checksum to compare with, since Linux writes a page out at a time of its own. That was wrong too: the hash need only be taken after the last store, and the kernel knows when that is.
No window shows such a frame, so every use begins in `frame.page`. When a kernel goes idle, and every 2^27 ticks if it does not, the frames on the disk that it has used are hashed and *sealed*, and its views are emptied (internal/riscv/seal.go).
The next use or checkpoint compares the hash. A new frame there is always cleared, since its zeros may have rotted.

| option | verdict |
|---|---|
| a private mapping, whose dirty pages we hash and write out ourselves | not built: Linux could not evict what a window or a load has dirtied, and the host is full already |
| seal in every window | not built: a guest that strides over its memory would pay two hashes for most loads |
| a pointer to the pool in each frame | 16 more bytes for each page of every guest. A table of blocks by address serves |

A chip that has not overflowed pays one test of a flag for each lookup of a page. `TestAHostWithTooManyGuestsKeepsToItsMemory` took 10.4 and 10.6 s, against 12.3 and 10.7.
In one trial with that chip, 188 words of the file were changed: the guests went on with the right values, where the build before never gave its next line.
To look for false alarms, one build put every frame in such a file and sealed every 2^18 ticks. `TestGuests`, the demo and the simulator's tests of memory and replays raised none.

## An older mapping on overlayfs
A lease there overlooks a writable mapping whose descriptor has been closed, and a store through it needs no fault of ours and no disk.

| option | verdict |
|---|---|
| a private copy for each instance | Exact, and gives up the one shared compiler in every container. Used only where the upper layer cannot be written back, as on tmpfs |
| a new shared copy at each start, leased from its birth | Exact. Every `rookery run` in a container would first write the toolchain again. Not built |
| write the pages back, and check the file again when its mtime has moved | The first choice. The first store to a clean page moves the mtime before it lands. It missed a store that was undone, or whose time was put back, between two checks |
| **write the pages back, and end the instance when the mtime moves** | Chosen. `touch` over such a store now costs a replay ([n205](bugs/n205-touch-over-the-store-stops-the-chip.md)), which jobs on one kernel and on eight outlived. It takes an `fstat` for each file in use at each check |
| the same for the ctime | a rename or link of our own moves that. So the file is only read again then, which finds a store whose mtime was put back |

The file is first replaced with a copy, or the next process would map it beside the same writer, and end in turn. A file that is younger than a tick of Linux's clock is watched only after that tick, since a store within it would move no time.

64 compiles on 8 kernels, with all three changes, in user CPU-seconds:

| store | before | after |
|---|---|---|
| ext4 | 7.9, 7.7, 6.8, 6.8 | 8.1, 7.5, 6.7, 6.9 |
| overlayfs | 6.7, 7.9, 7.4, 9.3 | 7.0, 7.6, 7.8, 9.4 |

## What is left
In each case the page goes bad and is used between two checks, and the second finds no trace.

| case | why it stays |
|---|---|
| The disk gives a page wrongly once, the page is evicted, and it then reads rightly | Take a second run in which the first read was right. A load from a mapping runs none of our code, and each later call and read gives the same in both runs. So no check can tell them apart. Only a pinned or private copy avoids it |
| A page is evicted again, in files beyond the bound | the last option of its table would see it |
| An unsealed frame is written out, rots and is read back before the next seal | A change to a page that the guest may store to looks like its store. Only a hash at each store, or a pinned page, avoids it. The time is longer if the instance is stopped or is loading a checkpoint |
| On overlayfs a writer stores, undoes that, and puts the mtime back | It leaves the same bytes and times as a `chmod` does. Only a new copy avoids it, at the costs above |

So these are no proof that no design avoids them. They stay because Linux does the same in each: it keeps no checksum of swap, nor of a file's data on ext4 or XFS, and it shows a store to every mapping of the file.
The test on a loop device shows the second, for it waits until the host's own `read` gives the rot, and the tests on overlayfs show the third. An instance's own executable, and its heap on a host with swap, are exposed in the same way, and for all of their lives.
No promise says otherwise: the limits of promise 1 refer to those of docs/survival.md for damage under a running instance, which state this one.

**Tests.** `TestAGuestNeverReadsRotInAFileThatIsInUse` on a real loop device, `TestAGuestNeverReadsAStoreThroughAnOlderMappingOnOverlayfs`, `TestAGuestNeverReadsAStoreThatIsUndoneOnOverlayfs`, watch_test.go and exposed_test.go in internal/storage/hostfile, and overflow_test.go in internal/kernel and internal/riscv. No test rots a translation on a real disk.

# Where a build's time goes at full size

## The problem
`build` makes 4 to 5.6 times qemu-user, and native speed would be 14. We logged every call that waited, and sampled the host, on 256 kernels and 32 virtual EPYC cores whose other tenants took a tenth of the time.
[The patch](experiments/cheaper-builds) has the logging. Three batches on new chips took 15.4, 14.4 and 15.2 s, and 318, 285 and 291 s of CPU. The first also made the last generation of `cc1`'s translation.

**The batch is bound by waits, not by CPU:** 19 of the 32 cores were busy. `configure` ended after 8.3 to 8.7 s, zlib's `make` at 13.6 to 14.9, and its tests half a second later.
An `openat` in the folder waited 15 to 17 ms, which is over half of `configure`. Opens of cached files have since become free. The gateway was running guests for half of that time.

| % of the CPU, with the chip's start | |
|---|--:|
| generated code | 57 |
| logs, sockets and loops; Go's runtime; the host's interrupts | 12; 8.8; 1.6 |
| system calls; the rest of the kernel | 3.0; 3.8 |
| windows; frames; faults | 2.6; 1.6; 1.3 |
| entering generated code, and the interpreter | 2.4 |
| checks of mapped files, mostly each instance's first | 2.2 |
| checkpoints; the folder's server | 1.2; 1.2 |

**The roofline** of this generated code on that host is 185 s over 32 cores, or 5.8 s, if no script were longer. No row but the second is worth more than 2% if it were halved.

## What was built
| change | by itself |
|---|---|
| **A busy gateway keeps programs away on one host too,** from 8 writers a second, if the chip has more kernels than the host has cores (`spared-gateway`) | 8 to 11% of a batch's time: see below |
| A search tries a kernel that it has never heard of before one that was busy when it last spoke, and prefers fast cores for four hops, not two | Lua at `-O0` with `-j256` on `corvid`: little cores ran 12% of a first build's instructions, and now none. One run each, and no report was made. A report of a busy kernel went stale after 0.5 s, so a slow `make` tried its own compilers' kernels again, missed twice, and then took any |
| A kernel that reads a folder's file is granted the fetched ones beside it (`companions`) | In the simulator, at most one round trip for ten headers where it took ten. Six kernels that read 100 headers in turn sent 2,747 messages for 3,913. At full size no gain shows, in time or in messages: Lua and zlib have few headers. A project with many was not timed |
| The first check of a mapped file fetches two pages ahead | 14.7 ms for 23.6, for `cc1`'s 143 MB of translation; medians of 7. An instance reads 230 MB so before its first compile, which costs it about 130 ms more than its second |

These are `bench build --quick` at full size, in the order of reading, on a machine that was speeding up: other tenants took 8 core-seconds from the second run, and 0.2 from the last. Every output equalled qemu-user's, which took 62.6 s.
All have the second and fourth changes.

| s | neither switch | companions | and searches shun the gateway | and its own new programs leave it |
|---|--:|--:|--:|--:|
| first round | 13.5, with a translation | 12.5 | 12.3 | **11.4** |
| second | 11.7 | 12.2 | 12.4 | **11.0** |
| third | 11.7 | 11.6 | 11.2 | **10.2** |
| fourth | 11.3 | | | |

The last column is 8 to 11% below the second of its round, and 3 to 10% below the run that followed it, for the same CPU. That is 5.5 to 6.1 times qemu-user. **A wrong guess:** that searches were what brought compilers there. A job starts on the gateway, so one of its scripts stays there,
and with it all that it runs. `workday` and the stalls were not measured with these changes.

## What was tried, or only sized
| | result |
|---|---|
| A short time slice for the folder's server, as loops have | A create or removal beside compiles took 6.9 and 8.2 ms as it was, 5.7 and 8.5 with 1 ms, and 6.4 and 8.5 with 0.1. Each costs 5 ms of CPU and 75 context switches in five processes, and no one queue is the cause |
| `MADV_POPULATE_READ` before the first check | 23.4 ms for 23.6 |
| Frames ahead from a compiler's first fault | Not built. An empty compile makes 370 calls on its window, and this would save about 40 |
| Keeping a compiler's entries and window for the next | Not built: at most 1% of a build and 3% of a `configure`, by the profile |
| A read from afar lingers for up to 8 ms while the pipe's kernel computes | A writer's clock stands still within a window, so one that computes looks silent after 1 ms. Twelve filters of 4 KiB sent 2,438 and 8,652 messages for 3,264 and 10,391, in one run each, and took as long. Dropped: replies of 8 to 32 KiB from a busy kernel would each wait the 8 ms |
| Moving a long computation to a fast core that has become free | Not built. A compiler's heap and output would stay behind, and the host would gain nothing unless cores are paced. So a serial job that starts on a little core still stays there |

Twelve such filters on 4 cores make 0.14 to 0.28 of qemu-user's speed. A stage costs three or four messages for each 32 KiB, and a pipe holds only 64.

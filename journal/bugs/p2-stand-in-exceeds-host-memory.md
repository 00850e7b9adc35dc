# p2: one killed or paused instance took a host far past `--host-memory`

**How it showed.** With `--host-memory 1g` and guests that held 85% of what they were offered, a host held 1,100 to 1,660 MiB once an instance was paused or killed, or a host lost. By default that limit is all that the host has.

**Found by** the search for bugs at a93e484.

**Cause.** A backup loaded a kernel without a look at its host's memory: as a standby, while the silent leader still had its own copy, and as the new leader.

**Fix.** Each window and each checkpoint says how much the kernel's processes hold. Each instance tells its host what its machines hold, by the length of a lock ([n277](n277-instances-open-a-file-that-another-writes.md)), so a
dead instance holds nothing and a stopped one does. A standby is begun, an ailing leader ousted, or a kernel loaded by a stand-in only if the most that the replay will come to fits within seven eighths of the host.
A seat that is elected without room leads with no machine. It lets the others rejoin, and offers the kernel to them until one has room or its own instance is back. `status` and waiting clients say why (replica/memory.go).

That first kept an empty kernel waiting on a host that was half free: its log still held a large process that had ended, and others had taken the memory since. So a kernel that has
given back an eighth of its host is now saved, however short its replay.

**Test.** `TestAStandInNeedsRoom`, `TestAKernelThatHasShrunkNeedsNoRoomForItsPast` and `TestChaosWithNoRoomToStandIn` (internal/sim), `TestOnlyLivingInstancesHoldMemory` (internal/instance).

**Cost.** Availability: a kernel that fits nowhere stands still until its instance is back or its host has been removed. On one host that is so for a stopped or cut-off instance whose processes do not fit twice.
What must fit is the most that the kernel has had since its last checkpoint. Speed: one more checkpoint when a process that large ends.
Format: a window and a checkpoint's record have one more number.

## Heirs, and stand-ins that grow
**How it showed.** Four hosts of 512 MiB each had a guest of 270, and one host was lost and removed. Its heir held more than its limit, and where a control group enforced that, Linux killed processes there three times in 9 s. A kernel that stood in for a dead instance of a living host, and then grew, took its host to 656 MiB.

**Cause.** A kernel's own instance never waits for room, and a stand-in was checked only as it was loaded. Guests that fitted four hosts need not fit three. To wait could be for ever, since the guests that would have to end may need that kernel, and no guest may be killed for a fault.
Nor were the arenas counted, of up to 128 MiB for each core, in which single pages are translated.

**Fix.** While the kernels of a host hold too much, each 2 MiB of frames that a core begins to use is mapped from a file with no name on the host's disk, which Linux can page out (internal/riscv/overflow.go). Too much is seven eighths of `--host-memory` less 96 MiB, and at least eleven sixteenths (more until [n307](n307-overflow-begins-too-late-on-many-cores.md)). Guests have five eighths, so only a fault brings that about for more than a moment.
The room is allocated beforehand, so no store can fail, and only while as much stays free as the kernels hold. The kernel sees none of it. Under the same control groups nothing was killed, and each guest found its memory as it had left it.

The arenas of an instance keep to the same bound as its [private translations](n54-translations-take-the-hosts-memory.md), but for 4 MiB each.

**Test.** `TestAHostWithTooManyGuestsKeepsToItsMemory` on real processes, `TestAFullHostBacksNoMoreFrames` and `TestFramesThatOverflowAreZeroAndKeepTheirBytes` (internal/riscv), and `TestArenasKeepToTheLimit` (internal/riscv/jit).

**Cost.** Frames on the disk are shown in no window, and stay there until the kernel is next loaded. Under those control groups, a pass over all the guests' pages took 1 to 7 s. A core that grows looks at a lock for each 2 MiB. On a host with little memory for each instance, arenas are begun anew more often. A guest that loops over 4 MiB of code that it has generated took 46 s where it had taken 5, with eight kernels on a host of 512 MiB.

## A state folder that is in memory
**How it showed.** With its state folder on tmpfs, a host of 512 MiB held 614, where on a disk it held 457.

**Cause.** Frames went only to the disk of the state folder.

**Fix.** If that is memory, or lacks the room when it is first wanted, they go to `/var/tmp` or `$TMPDIR`, so long as 1 GiB stays free there (internal/instance/overflow.go).

**Test.** `TestGuestsOverflowToAnotherDiskIfTheStateIsInMemory` (internal/instance).

**Cost.** After a fault, guests' memory can be on a disk that the chip was not given, in a file that has no name.

Only pages go to the disk, and not a kernel's tables, pipes and sockets, which are on Go's heap. That comes from reading the code, and no fix was tried.

An independent attack ran the reproducer with a disk under `/var/tmp`. The hosts kept to their memory and left no file. A `/var/tmp` that fills was only reasoned about: its blocks are allocated first.

**Since then.** Heaps are counted ([counting-heaps.md](../counting-heaps.md), [ad5](ad5-host-passes-its-memory-after-a-loss.md)).

## K53: a stand-in that grows where there is no disk
**Fix.** It need not run at all, since the kernel's own instance will be back or its host removed. So its threads stand still, it offers the kernel to the other seats, and `status` says why (`replica/memory.go`). Nor is a kernel loaded there if it would not fit beside the heaps.

**Test.** `TestAStandInWithNoDiskKeepsToItsMemory`, which was the reproducer, and `TestAStandInThatOutgrowsItsHostWaits`.

**Cost.** Such a kernel waits where it used to run.

## An heir with no disk
It ran its inherited kernels all the same, and went past its limit, since "nothing would end that wait". That was wrong: a disk that gets room ends it, and so does a host that comes back or is added, or a guest that ends.

**Fix.** A kernel's own instance waits as a stand-in does, if a loss has put it where it is and its host has too much and no disk (`group.isAtHome`). Meanwhile any other seat with room may run the kernel. `status` says what to do.

**Not chosen.** To refuse the removal. The kernel would wait just as long, but a copy short, and no host can be added while another is silent and not removed. So nothing but the lost host itself could end that wait.

**Test.** `TestAnHeirWithNoDiskKeepsToItsMemory`, which was the reproducer. It takes 27 s. Its first form gave its three scenes 150 s together, and failed once in 6 at a load of 350, where a write to tmpfs took 457 ms.
The returning host had by all signs only just been started. Each scene now has those 150 s.

**Cost.** Such a kernel waits where it used to run, though the machine may have more memory than `--host-memory` gives the chip.

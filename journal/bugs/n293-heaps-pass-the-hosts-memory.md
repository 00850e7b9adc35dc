# n293: the instances' own heaps take a host past `--host-memory`

**How it showed.** Two guests held 245 MiB each on a host of 1 GiB, whose instances were paused and killed in turn. After a few take-overs the host held up to 1,061 MiB while one was paused.
Under a control group of 1 GiB, which had the clients in it too, Linux killed a process nine times. Both guests ended well. A host of 4 GiB came to 4,005 MiB.

**Found by** an attack on the fix of [n277](n277-instances-open-a-file-that-another-writes.md). The build before that fix does the same, so this is a remainder of [p2](p2-stand-in-exceeds-host-memory.md).

**Cause.** Only what the machines hold is counted, and three sixteenths of that host are left for all else. But each instance that has led a large kernel keeps 35 to 65 MiB of Go's heap, and all else came to 300 MiB.

**Tried.** Frames went to the disk beyond three quarters of the host less 64 MiB. The two guests then took 800 MiB, and Linux killed nothing. But four guests of half the size took 1,022 MiB where they had taken 1,054, and the clients would not have fitted beside that.
No fixed part is sure, since the heaps grow with the number of instances that have led. And a kernel that went back to its own instance was then often wholly on the disk, and stayed there. So that was not kept.
A fix would count the heaps, or bound them. Neither was tried.

**Still open.** test/open/n293-heaps-pass-the-hosts-memory shows it.

**Since then.** It has been fixed: see [counting-heaps.md](../counting-heaps.md).

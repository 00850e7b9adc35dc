# n307: with many cores, a stand-in that grew took a small host past its memory

**How it showed.** `TestAHostWithTooManyGuestsKeepsToItsMemory` allows 512 MiB. With 2 cores its fullest host held up to 488. With `GOMAXPROCS` set as for 32 cores it held 503 to 508, as for 64 it failed in 3 runs of 4, and as for 128 in both.

**Found by** a tester, who repeated the tests whose margins are narrow.

**Cause.** The fix of [p2](p2-stand-in-exceeds-host-memory.md) left 128 MiB of such a host for all that is not a kernel's. Go's runtime takes memory for each core, in the host's process, its supervisor and each client.

**Fix.** Frames go to the disk 32 MiB sooner. The same cases then held up to 472, 480 and 499 MiB. Those processes are still not counted, as [n293](n293-heaps-pass-the-hosts-memory.md) says of the instances' heaps.

**Test.** `TestFramesMakeWayForAllLivingProcesses`, since ad5 replaced the fixed allowance. The test above is as it was.

**Cost.** After a fault that overfills a host, up to 32 MiB more of its guests' memory is on the disk.

**Attack.** A host of 512 MiB with no fault can pass the mark too, when guests fill it on one kernel after another, presumably because the others' figures lag. It did so in 4 runs of 5, and before this fix in 1 of 4. Those frames are slower, and every guest found its bytes.
A disk of 200 MiB was given none. Where another program filled the disk after frames had gone there, the job ended with 0 in both runs; in one an instance stopped, since its log had no room.

# ad5: after another host was lost, a host passed its `--host-memory`

**How it showed.** In the audit's scene `crowded`, hosts of 384 MiB held 392 to 462 once one of four had been removed, and once 879. Each had a disk with room. So it was at 0b1bbdee.

**Found by** a model that ran the audit's scenes which are in no lane, at 6d5399bb.

**Cause.** There were three.
- A page went to the disk only if the host was full when it was first used. Heaps grow later, when seats move and checkpoints are copied. So even hosts that inherited no large guest passed the limit.
- `rookery host`, which then has 50 to 80 MiB of buffers, was not counted. Nor were the folders' server, translations, or other instances' files in memory.
- A compiler's translation was made in 150 MiB of anonymous memory. The scene compiles in one run of three.

**Fix.** Each process tells its host all that it has in memory (`instance/gauge.go`). While the sum is too much, blocks that are in use move to the disk too (`riscv/overflow.go`).
A kernel that runs looks between its slices, and one that is at rest is woken for it. A translation of more than a thirty-second of the host's memory is made in a file on the store's disk (`jit/scratch.go`).

**Test.** `TestPagesMakeWayForHeapsThatGrowLater`, `TestFramesThatAreInUseLeaveAHostThatFillsLater`, `TestFramesMakeWayForAllLivingProcesses`, `TestALargeImageIsMadeOnTheDisk`, and two scenes in the audit's lanes.

**The scene** compiled in one run of three. Now `crowded` never does, and two others always do: `crowded-compile` with its store on ext4, and `crowded-on-tmpfs` as before.

**A store on tmpfs** held a compiler's translation in memory twice, as it was made and as it was kept: a host of 256 MiB held 280 and more. A second reader found that the first split had left this case out.
Such a store now takes translations only up to an eighth of `--host-memory`, and a large one is made only if it can be kept. Any other text is translated page by page, which is slower.
With a default tmpfs and the default `--host-memory`, a quarter of the room was that bound already. `TestAStoreOnTmpfsTakesFewTranslations` checks it.
To make it on another disk was not tried, since the store would still hold it.

**The store's own files.** With a store on tmpfs, a compiler took the mapped memory of a host of 256 MiB to 265, in 2 runs of 24. The guess was that guests' pages made way too late, since the mapped files were not counted.
Counting them by `smaps_rollup` ([the patch](../experiments/counting-mapped-files.patch)) moved the peak only from 233-245 MiB to 217-237, in 12 runs each. A peak of 229 was 124 of the image's programs, 31 of translations, 72 of heaps, and next to no guests' pages.
The image's files are in memory from their import until their removal, mapped or not and with no chip at all. To unmap them frees nothing, and to count them puts guests on the disk for nothing. So the reproducer measured wrongly, and the patch was dropped.
Translations are the chip's doing, mapped or not. Their eighth is now set aside on such a host (`Config.SetAside`), and `TestAStoreOnTmpfsTakesFewTranslations` counts all of them with all that the processes hold.

**Wrong guesses.** An eighth of 384 MiB was to be enough for growth that is yet to be told. Two checkpoints took 52 MiB at once, and the host held 404 for a second, so small hosts now leave 80.
Moving every block took 2 MiB of disk for a single page, so those with under 32 stay.
A flat table of the frames took 240 MiB for a guest with scattered pages, which `TestHogs` caught.

**Cost.** A nearly full small host can have pages on the disk with no fault. They stay there until the kernel is next loaded. Each page has a pointer of 8 bytes, and a full host is read about twenty times a second.

# What checkpoints cost a link

## The problem
On four cores, lld and mold were about a fifth faster if their heaps were never saved, which would let a take-over stall for as long as the link had run. We looked for a way to get that and keep the bound. **Nothing was changed,**
since at full size there is only a tenth to gain. [large-heaps.md](large-heaps.md) and [short-threaded-tools.md](short-threaded-tools.md) have the earlier steps.

| all of LLVM's archives; 256 kernels on 32 quiet virtual EPYC cores; s in three runs | qemu-user 7.2 | as it is | [no heap saved](experiments/links/no-heaps.patch) | times qemu-user's speed, by the medians |
|---|--:|--:|--:|--:|
| lld | 5.6 to 5.8 | 6.00, 6.37, 7.19 | 5.31, 5.52, 6.15 | 0.90; 1.04 |
| mold | 2.3 to 2.5 | 4.69, 4.77, 4.94 | 4.20, 4.43, 4.53 | 0.50; 0.54 |

So even free checkpoints would leave lld short of 1.1, and mold far from 0.9: its generated code alone, on one kernel, takes longer than qemu-user's 32 threads.

| ms of lld's kernel, on four crowded cores; one profile of each | as it is | no heap saved |
|---|--:|--:|
| generated code | 3,840 | 3,410 |
| walking the state, and the manifest | 420 | 20 |
| filling the window, in part because a checkpoint protects it | 950 | 750 |
| the rest of running: faults, calls and huge pages | 1,850 | 1,870 |
| beside it, on other threads: packing and writing | about 1,200 | |

| design | what it could gain |
|---|---|
| Write only what has changed | It does already, by digests |
| Pack beside the running kernel, and copy a page that is written meanwhile | Only the wait for the packers. With cores to spare they keep up with the walk, so that is little. With few cores we guess 5% |
| Leave a heap writable, and go by digests alone | 200 ms, or 2%, and every checkpoint would hash the whole heap |
| A faster walk | Under 4%. Its profile is flat |
| A backup that runs along, so that no heap need be saved | All of it, for a second core and a second heap |

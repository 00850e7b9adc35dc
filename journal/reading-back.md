# When an instance's files are read back

**The problem.** Whoever sees every instance `up` may take the next disk away. But a status read back only 1 MiB, and went by dates for the rest ([c7](bugs/c7-damage-under-a-running-instance.md)). Rot changes no date, and on NFS dates were not used at all.
To keep the dates exact, each write to a log took an `fstat` before it and a `utimensat` after.

That entry argued that reading everything "would only move that moment". But the moment is what matters: damage from before the question must show in the answer. Damage after it cannot, by that entry's proof, and is a second bad disk.

| | | |
|---|---|---|
| read everything back when somebody may act on the answer: `status`, the end of `up`, and the census before a change of hosts | sees any damage that a read shows, on any file system | kept |
| the same for every status | the web page and waiting clients poll | no |
| the ctime alone as a hint for those, with an `fstat` only before a write that follows 10 ms of quiet | a busy log's write is one call and not three, and no date is ever set | kept |
| drop the host's cache in every sixteenth round | sees rot beneath it in about ten minutes. In every round it would keep an idle chip's disk busy | kept |
| inotify | cannot see rot, and a user has 128 instances of it by default | no |
| a write lease on each file | a paused instance would hold a backup up for 45 s | no |
| count a disk with a rotten checkpoint and a whole log as good enough to vouch | a change to a model-checked rule, for a case that the promise leaves out | not built |

**Cost.** On 256 kernels with 1.4 GiB of logs and checkpoints, `rookery status` took 0.14 s, against 0.05 s. On an empty chip both took about 0.03 s. The reading is off the event loop. What the two calls less gain was not measured apart.

An instance that needs more than 2 s answers `up` with a remark. To call it `catching up` would have kept a chip with large checkpoints from ever being shown as whole.

**Tests.** `TestStatusFindsDamageThatLeavesNoTrace`, for a log and a checkpoint. No test covers the dropping of the cache, or the remark.

# Who keeps the logs

## The problem
A kernel's two backups were two other kernels' instances. Three things followed, all seen from outside at a453335.
- **A random minority blocked the majority.** Of 64 instances, killing 3, 6, 12, 21 and 31 blocked 0, 0, 3, 12 and 28 kernels, and builds hung from 12 on.
- **With `power`, 256 writers each synced a file.** One writer's sync takes 0.27 ms, and each of 256 takes 10 ms. The day ran at 134,000 changes a second.
- Between hosts each entry passed through four processes.

## Options
| | |
|---|---|
| Five or seven seats among the instances | Not built. Some set of three or four always blocks, and a random half nearly always has one. |
| Keepers as the only voters, and an instance as a writer with no disk, as in BookKeeper | Not built. It is the cleanest, and any instance could take over any kernel. But it replaces Raft's elections, the restart rule and recovery, which are the best tested parts that we have. And a kernel could not then commit by its own disk and two sockets ([posted-entries.md](posted-entries.md)). |
| **A kernel's own instance and two keepers, which stand in for it** | Built. To the protocols a keeper is an instance with many seats and no kernel, so only `Layout` changed. |

A throwaway patch had shown that keepers save no CPU by themselves (15.3 and 16.1 µs a change, for 15.6 to 16.0), and halve the p99 (48 and 59 ms, for 95 to 123).

The price is that a keeper which stands in has no spare: with an instance down, the loss of either of its keepers stops that kernel. And a keeper may run many kernels, so there is one
for each 16, up to eight a host. More would share fewer syncs.

## One journal
A keeper's logs are still files to the code above, but `journal.go` is a `Disk` that appends them all to one. Its rule is that no frame leaves while it is dirty, so nothing above it had to
learn that a sync is put off. With `power` the leader leaves a window off its own disk while both keepers answer, and `spec/spared` shows what goes wrong if it then counts itself.

We did not preallocate the journal, though a sync would then be cheaper: a torn last record would be the usual case, and could not be told from damage. [Later we found a way.](cheaper-syncs.md)

Checkpoints were synced on the loop. On a keeper that holds up the commits of 64 kernels, so they are now synced beside it, and fewer are taken where they cost ten syncs.

## What the simulator found
| what happened | why | now |
|---|---|---|
| With 31 of 64 cut off, all kernels ran again, but a job of 300 hops took over a minute | Each sender first tried the lost instance, and waited 0.4 s to find that it did not answer | A keeper tells every instance of a take-over |
| One kernel in 200 seeds still waited after 10 s | The witnesses were instances, and five in a row had been cut off. Each instance went down that list by itself | The keepers call the roll |
| A recovery was refused for two bad disks, when one had been mended | A damaged segment of the journal stayed on the disk, and counted again at the next start. Our first fix missed the case in which nothing was left to commit | Old segments go as soon as the logs are written anew |
| A keeper's disk grew, once checkpoints were synced beside the loop | A newer checkpoint always came before the last was synced | It finishes one first, and both ends stop taking entries at a bound |

An idle kernel that is cut off is not watched. So a keeper that finds one leader silent probes all its others. `TestAnyMinorityIsTakenOver` passes 200 seeds.

# A job's locks in a folder, when servers are lost

**The problem.** A lock is an open file of the folder's server. Only the chip's own server passed it on, through its supervisor. Any other loss freed it, and the next server took it again.
The gateway then guessed from the job's reads whether that had mattered, and said so at the job's end. The guess missed a second read (ra2) and all names (ra3), and where it was right the host's update was already gone (ra1).

**The rule.** A job never goes on as if it had a lock that it has lost.

## Who keeps a lock
| option | |
|---|---|
| The supervisor, as before | It ends at `down` and with its host, and a background server has none |
| A keeper for each server's site | When one of several hosts restarts, an attached client serves the folder. It could not get the lock from the host's keeper, and its job would be stopped though the lock had no break |
| One keeper for each user | It would outlive chips and tests, and one kill would hit them all |
| **One for each folder that has locks, beside its ledger** | Every later server on that machine finds it by the journal's name. The ledger's lock already fences a server that was replaced |

The keeper holds a socket with the open files in flight, as the supervisor did. So a lock costs no message to it, and a keeper that is paused holds up only a new server.
Each server has its own such socket, since one that wakes after it was replaced would otherwise take its successor's messages out.
A paused server still has the same open files, so a lock is now given up by a call, and never by a close alone.
The banner, by which a new server waited for an old one's locks to go, is deleted.

A keeper with no server asks the gateway whether it is needed. Without that, a job that was discarded while its folder was away would have kept the host out for good.
The systemd unit has `KillMode=process`, since `mixed` killed the keepers at each restart.

## When one is lost all the same
| option | |
|---|---|
| Stop the job only if the host has changed something in its folders | The chip knows only the directories that it has listed. The lock may guard others, or a reader may have seen half of the job's work |
| Fail its later changes | Its output and its network would still rest on the lock |
| **Kill it** | Nothing is guessed. A reboot costs the jobs that held a lock |

The first design killed the job while the new server caught up. But a call that waits for a server goes on as soon as there is one, so the folder now stays out of reach until the verdict.
A killed call that waited for trust went on for two seconds more, and now ends at once.
After a reboot, another folder of the job's can get its new server before the lock's old one is missed. So any new server of a job's puts its locks in doubt. `spec/keptlocks` has that as `when-missed`.

The changes that the job had made before the loss are still made, since they were confirmed. If they meet the host's, both versions are kept.

## The cost
On three kernels and eight cores of a busy machine, the two binaries in turn, three times:

| | c3ad71be | now |
|---|--:|--:|
| a job's first `flock`, which starts the keeper | 1.2 to 2.0 ms | 1.5 to 2.4 ms |
| a lock and an unlock | 1.8 to 4.7 ms | 1.4 to 2.2 ms |
| the same, in a job with two folders | 1.7 to 4.0 ms | 3.4 to 4.1 ms |
| an empty `rookery riscv64` with other groups than its chip, one after another | 56 to 73 ms | 21 to 29 ms |

The last is faster since the background server keeps the chip's cache warm.

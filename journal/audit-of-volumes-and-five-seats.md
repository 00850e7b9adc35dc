# The audit of volumes and five seats

A reader that had written none of the code checked what has changed since 4ca1f916: [volumes and chunks](volumes.md), the hop between hosts, five seats, the queue, the network, and the changes to folders.
It then wrote the two fixes below, which [a second reader](tops-without-a-shard.md) has since mended and replaced. Other work kept the machine's load between 50 and 280 on 32 cores.
The new promises are P46 to P50 of [the list](../test/audit/PROMISES.md).

## What it found
Both were found by reading. No scene showed either.

**One bad disk at a time could destroy a stored file** (P3, P41). A start took its chunks on trust, and the scrub behind `status` read only the next 512 MiB.
With a volume of 1.8 GiB on three kernels, the same chunk was damaged on each disk in turn, while its instance was dead. Each time `status` showed all `up` with no remark, within 0.4 s.
After the third no copy was left, and the kernel waited.

Two earlier tries had passed. The scene's volumes fit into one scrub. And with every chunk damaged, each `status` found some more, so the instance was not `up` until all were mended.

| option | verdict |
|---|---|
| Check all chunks before the instance is `up` | Not built: every start would wait for a read of all volumes |
| Read all at each `status` | Not built: a round that takes over 2 s gives a remark, so a large chip would always have one |
| A scrub also reads each chunk that has not been read since the start, or has another program's ctime | Chosen. The same `status` takes 0.8 to 1.2 s, and the chunk is whole afterwards. `TestTheFirstScrubReadsEveryChunk` fails without it |

Rot that moves no ctime, under a running instance, is still looked for in 512 MiB at a time. The manual says so. The look at every chunk's ctime has no test of its own.

**A `stat` of `/tmp` gave an invented time while a shard was blocked** (P1). It showed the present, and the older, true time once the shard was back.

| option | verdict |
|---|---|
| `stat` waits, and only walks and `access` go on | Exact, and the test's compile still ended. But `df` stats the mount point, so it waited too |
| The chip really touches the folder | Chosen. The time is then true for all and never goes back, as if a daemon had made and removed a file. So it also replaces a time that `touch -d` had set. The count of links is 1 meanwhile, which means "not counted" |

**Left as it is:** an archive's time seems to follow its files' lengths, holes included. With 620 MiB of data and a hole of 20 GiB, `export` took 13 s, `up --from` 39 s and `give-up` 58 s. The hole stayed one. No run without it was timed.

## What the audit has gained
| | |
|---|---|
| `hoards` | Volumes of about 64 MiB are written, mapped, cut, punched and replaced from several kernels. Each answer is held against a twin on Linux, and the quota's count against the files |
| `stop-two`, `lose-two` | Two of five or seven hosts fail at once, also with empty, old or damaged disks, until they are removed, or with a loss of all power. The rest must carry on |
| `power-apart` | Two or more hosts lose power up to 2 s apart, and come back in another order |
| `flip-chunks` | Each disk in turn has only its chunks damaged |
| `tunnel`, `queued` | A server outside must hear just what the job says it sent. Jobs that want more memory than there is must all end rightly |
| upgrades | They carry a volume and its quota. In `volume-upgrades` it has chunks |

## The runs
622077d2 is 78e85251 before its rebase.

| commit | seed | scenes | faults | calls | verdict |
|---|---|---|--:|--:|---|
| 78d91ed8 | 683433463 | `two-hosts hosts-power` | 49 | 37,533 | kept |
| 78d91ed8 | 563171176 | `new-files`, only `kill-servers` | 7 | 4,123 | kept |
| 78d91ed8 | 616722943 | `fans` | 12 | 7,462 | kept |
| 622077d2 | 553764881 | `volumes five-seats` | 28 | 21,916 | kept |
| 622077d2 | 570033962 | `hosts-volumes` | 23 | 14,435 | kept |
| 622077d2 | 223707738 | `upgrades` | 3 | 1,169 | **failed:** see below |
| 95094979 | 957323841 | `gateways hosts-gateways` | 28 | 11,024 | kept |
| 95094979 | 935071867 | `small-disk hosts-full one-full` | 74 | 16,067 | kept |
| 95094979 | 602363904 | `seven-hosts few-volumes` | 33 | 23,083 | kept |
| 95094979 | 298521459 | `volumes`, only `flip-chunks` | 4 | 3,439 | kept |
| 95094979 | 12882952 | `volume-upgrades hosts-volume-upgrades`, two upgrades each | 5 | 2,183 | kept |
| 6b4851d2 | 294947919 | `new-files folder-power sharing hosts-sharing` | 52 | 22,500 | kept |
| 6b4851d2 | 268225982 | `new-files long-runs edits`, only `kill-servers` | 61 | 33,544 | **`edits` failed:** see below |
| 6b4851d2 | 317197818 | `blackouts threads mirrors` | 53 | 30,720 | kept |
| 63d8b00a | 483081743 | `volumes`, with failing calls, unreadable disks, `flip-running` and `down` | 20 | 15,614 | kept |
| 63d8b00a | 122585071 | `hosts-crash stalled` | 35 | 70,965 | kept |
| 63d8b00a | 646431625 | `bounds guests folders`, and the control `no-sync` | 34 | 16,667 | kept |
| 63d8b00a | 602179761 | `ailing failed-hosts` | 21 | 17,957 | kept |
| 63d8b00a | 549199677 | `upgrades hosts-upgrades answers causes` | 32 | 33,061 | kept |
| 63d8b00a | 55054837 | `edits vectors workloads lost-stores` | 55 | 28,961 | kept |
| 3800b731 | 603165346 | `volumes five-seats` | 29 | 22,880 | kept |
| 3800b731 | 309694793 | `hosts-volumes fans` | 28 | 17,644 | kept |
| 3800b731 | 549364829 | `gateways no-keepers threads` | 62 | 47,744 | kept |
| 3800b731 | 702704813 | `volume-upgrades`, three upgrades | 4 | 1,980 | kept |
| 3800b731 | 447777706 | `new-files`, only `kill-servers` | 9 | 7,736 | kept |
| 3800b731 | 312412584 | `mirrors workloads` | 29 | 13,839 | kept |
| ad101691 | 172028208 | `volumes hosts-volumes`, 70 s each | 28 | 18,059 | kept |

Both failures came of how the audit was set up.
- `upgrades` was given a file of 45 MiB, with five seats on a disk of 1.5 GB. The upgrade was refused with `ENOSPC`, though about 1 GB was free, and said that the old chip stood. That fits the room that is kept for rewriting.
  The audit then read the old chip with the new binary, so it was not shown to be whole. The large file now has a scene with a larger disk.
- `edits` was given `kill-servers`, which also kills hosts. Twice its last command was started on a dead host, and was rightly refused. With its own faults it passed.

| `rookery check --load build,day` | commit | seed | calls | verdict |
|---|---|---|--:|---|
| 5 kernels | 95094979 | 2966606319 | 48,069 | kept |
| `--hosts 5` | 95094979 | 1035794584 | 86,354 | kept |
| 64 kernels | 95094979 | 3513422087 | 150,068 | kept |
| 256 kernels | 6b4851d2 | 452769834 | 134,769 | kept |
| 64 kernels | 3800b731 | 441443741 | 162,865 | kept |
| 5 kernels | 3800b731 | 820548162 | 61,535 | kept |

These were tried once each from a script, on 63d8b00a, with no other jobs, and were right:
- Writers on eight kernels filled a quota exactly, and got it all back.
- A volume larger than `--host-memory` went through `export` and `up --from`, and through `give-up` with both keepers' disks emptied.
- `volume remove` gave the disk back within 8 s.

## What was not checked
- 1,024 kernels, which were expected to need more memory than the audit had, and the day or the builds at full size.
- The whole audit in one go, so its time and memory with the two new lanes are not known.
- P42 to P45. P25 only as far as `ailing` and `rookery check` reach.
- P46: a full quota under faults, `:ro`, and volumes over 512 MiB through losses of power. No commit that frees the store's objects while a chip runs was among those audited. Chunks were freed throughout.
- P47: two failures on eight hosts or more, or with durability `crash`.
- P48: the order of the queue.
- P49: `--publish`, names, and the gateway that `--detach` leaves.
- P50: `give-up` on several hosts or interrupted; what a blocked kernel holds up, beyond its own test; `logs`, `cp` and `exec --in`.
- Users' keys and their revocation, `ptrace`, and `rookery riscv64`.
- Upgrades from d59d5dab, since both versions were of one source. A torn page. Hosts with a real delay between them.

# The rollback: what a chip on one host does after a loss of power

[The new commit](the-new-commit.md) lets mail go once its entry is *written*, and syncs only before output. This is how its rules R1 to R7 and C8 were
built, where the code departs from them, and what was found. Figures are from a virtual machine with ext4, on 8 of 32 cores, while the others had a load of 40 to 90.

## Where the code departs from the design
| rule | designed | built, and why |
|---|---|---|
| R1 | Roll back if a log is unsealed and of another boot | A *new* supervisor rolls back if any log is unsealed. See below |
| R1 | | It also waits, and then refuses, if most of a kernel's disks cannot be read. An instance that started later would mark its log as one that missed the rollback, for good |
| R2 | Each record says how far its file was synced | It also has a checksum of its own offset and the chip's name. Records after a hole must be searched for, and a guest that copies a log has records in its entries |
| R5 | A coordinator records the targets of a flush | Wrong: a target is where a log ended, which may be uncommitted or a true orphan, so a good chip would be refused. A leader records the position whose ticket has opened, in a short record and in each window |
| R5 | Stable indexes | Positions, in Raft's order. One disk of a history that a backup has replaced may know of a greater index, in an earlier term |
| R6 | Every readable seat gets the lineage | A seat of another history is left as it is, like one that cannot be read. With the new lineage its checkpoint could pass for committed |
| R7 | All is synced before the start | A disk that cannot be written is the one bad disk. If that makes too many, nothing starts and it is tried again |

`spec/stable` has the last two as its unreadable disk. It does not model the trigger.

### When to roll back
| option | verdict |
|---|---|
| Only for a log of another boot | The design. It has two holes. A rollback that has rewritten the unsealed logs, and is killed before it comes to the sealed ones, leaves no trigger, and those have orphans. And a file system can lose its cache with no reboot: a block device that is cut off, a snapshot of a volume, a sandbox with a fixed boot id. The old commit survived that |
| The same, and a mark in each log that a rollback has written | Built first. It closes the first hole only |
| The mount's id as a part of the boot's | Not tried. Processes of one chip may be in different mount namespaces |
| Whenever no instance runs | Not tried. It would void the memos, by which a majority recovers without the rest after all were killed |
| **Whenever a supervisor that has not seen the instances run finds an unsealed log** | **Chosen.** Such a supervisor has no memos anyway. It costs one more rewriting of the logs after `kill -9` of everything. Damage to an unsynced tail then passes for a hole, which is harmless, since no client has seen it |

## What the tests found
- **A stable position that was one ticket too late** (2 of the first 200 seeds failed, one for this). `p.stable, p.positions = p.positions[0].Position, slices.Delete(p.positions, 0, 1)` deletes first.
  R5 then refused a good chip. A wrong claim of stability is as bad as a lost entry, and only a loss of power shows it.
- **Tries that overlooked each other** (1 of 1,800 seeds). A seat that is too far behind to be given the log is rewritten with the same end. If the try was cut short it had two
  generations that ended alike, the first was read, and the name that the try had left was missed. With a third disk bad, the two good ones then looked like two histories, and the chip was refused for good.
  The model has one file for each seat, so it could not see that. The later fence now wins a tie.
- The other of those two seeds was the checker's own mistake: a leader confirms input when a window commits, which may be before the shadow has seen it.

The simulator's checker does not use the stamps. It replays the windows that are kept on fresh machines, and compares the messages with what clients and other kernels have had.
Twelve planted bugs are each caught. 1,200 further seeds of `TestChaosWithBlackouts` and `TestChaosWithOrphans` passed.

### A loss of power in `rookery check`
| option | verdict |
|---|---|
| Shut down ext4 on a loop device | Real, but it needs root, and never tears. The audit does it |
| Cut each log at its own last watermark | It trusts the code that is on trial, and misses the rescuer's syncs, so it would raise false alarms |
| Ask Linux which pages are dirty | Not tried. A dirty page also has bytes that were synced |
| **A ledger of syncs, kept where `fdatasync` is called** | **Chosen**: `rookery fault power`. It costs each sync one `open` that fails. It does not lose names; the simulator does |

With the gate switched off, or orphans kept, `check` fails in its first or second run. Unplanted it passed 37 losses of power, on 5, 9 and 32 kernels.

Nine of the audit's scenes for one host kept every promise, through 195 faults of all kinds and 147,000 calls. `upgrades` failed in both of its runs, for another reason:
once its disk was half full the chip kept no copy of its binary, and the next upgrade asked for `--old`. So `export` under a loss of power was not reached.

## What a rollback costs
A quarter of the day on 64 kernels, with 150 to 180 MB of logs, and four losses of power in two runs. The job ended with status 0 both times.

| | |
|---|---|
| entries given up | 800 to 2,000 |
| the rollback | 0.5 to 0.8 s |
| all of `up`; and after a clean stop | 3.8 to 5.5 s; 2.6 to 2.8 s |
| the supervisor's peak memory; with the collector at 20% meanwhile | 890 MB; 600 MB |
| the plan alone, for a million entries that fall one by one | 90 ms |

The plan sorts each sender's dependents by index. The rule as it is written would pass over the logs once for each entry of such a cascade.

## Syncs on the loop
A keeper relays the mail of many kernels, so whatever its loop waits for, they all do. These were counted with `perf` in 22 s of the quarter day, for the whole chip. Each took 0.1 to 4 ms.

| | a second |
|---|--:|
| at first, when only entries were synced later | 39 |
| a log's move to a checkpoint is synced beside the loop, and the old files go afterwards | 14 |
| the count of new files, which tells a backup that was copied over later ones, is too | about 2, by subtraction |

What is left is the start of a journal's next segment. The price of the second change is that the count trails its file by a sync.
Neither moved the CPU of a change by more than the noise, which was a fifth.

## Blanks
The design dropped them, since watermarks tell a torn record, and they double the bytes. They came back for speed, only while a file's syncs are under 32 KiB.

| median `fdatasync`, µs, in two runs | appended | over blanks | after `fallocate` |
|---|--:|--:|--:|
| 400 bytes, 2 writers | 182, 153 | 115, 128 | 132, 102 |
| 400 bytes, 8 writers | 347, 333 | 234, 201 | 293, 222 |
| 25 KB, 2 writers | 292, 302 | 147, 130 | 290, 227 |
| 25 KB, 8 writers | 755, 668 | 554, 440 | 812, 627 |

| a create in a live folder, µs, in turns | without blanks | with |
|---|--:|--:|
| 16 kernels | 1,336, 1,697, 1,132 | 1,161, 1,148, 1,199 |
| 5 kernels | 1,533, 1,330, 1,466 | 1,311, 1,233, 1,368 |

So they gain about a tenth there. We first judged that not worth it, by the first table; a trace of real chips, in which an appending sync took 600 to 1,100 µs, changed our mind.
Zeros would not do: SIGKILL can end a write at any page, and a record that ends in zeros must count as damage. Records are not padded, and nothing waits for new blanks.

## What was left alone
- **The look for other programs' writes** (`instance/touch.go`). The study's 0.23 µs a change was for an `fstat` and a `utimensat` round each write, and [those had gone](reading-back.md). All that
  `WriteAt` does besides the write is 0.2% of the day's CPU.
- **Bytes.** A record adds about 110 bytes to a window in an instance's own log, and 150 in a journal if it is alone in its write. Writing all logs is 2.5% of the day's CPU, of which `pwrite` is 1.35.
  A journal's records could do without their labels, for perhaps 0.2%.

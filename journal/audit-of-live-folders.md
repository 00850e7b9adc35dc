# The audit of live folders and upgrades

A reader that had not written these features audited them. It then wrote several of the fixes below, so those have had no second reader.

## What it found
| find | cause | fix |
|---|---|---|
| `attach` hung after a loss of power | The job was waiting for its folder's server, and `attach` for the job to start | `attach` serves the folders first |
| Zeros in a log, lines in the wrong file, `EEXIST` from `mkdir` | Names and sizes reach ext4's disk before bytes, and the replay took that for the host's work | The server plans the whole replay |
| False conflicts, and `ENOENT` in a directory that exists | The chip dropped the second Result of a change, so it kept the id of a file that the reboot had lost | It takes the new id and version |
| The same, and `ESTALE` | The reboot gave the disk another device number | The server keeps the old number in ids |
| `attach` repeated a line before its change was back on the host | The gate trusted an earlier server's answer | It asks the present one |
| make warned of sources 50 ms in the future | An offset of clocks was kept while it drifted | It follows. This has no test but the audit |
| 125 for 124, if a job timed out while it waited for its folder | The launch gave one status for all refusals | It gives 124. This has no test |
| A short `MSG_PEEK` missed a later message's descriptors, as in d59d5dab | Linux looks past the end of the buffer | So does the chip |

Random scripts that reuse a few names, through a loss of power every four seconds:

| code | jobs that went wrong |
|---|--:|
| with the planned replay | 12 of 175 |
| with second Results too, two runs | 1 of 224, 5 of 206 |
| with the old device number too, and disks renumbered on purpose | 0 of 338 |

The renumbering first came by accident, from scenes that took each other's loop devices. A trace of the server's messages showed it.
Refreshing `MadeAt` at a second Result was rejected: it would hide an edit that the host made between two reboots.
The replay chooses the likeliest point that the disk has reached, so it is a heuristic. Only ext4 was tried.

## Mistakes in the audit
- It dated edits by the true clock on a machine whose clock was skewed, and forgot that any `heal` ends a skew.
- It cut clients off in a scene whose clients may not be refused, and took a message's second line for the job's stderr.
- It compared files across an upgrade while jobs still wrote them.

## The last run, of dbc51a69
`test/audit/run` with seed 809187732, and also `hosts-clocks` and `bare-hosts`, on 32 cores with a load of up to 1,035.
The numbers count what was judged.

```
P1  calls are linearizable             90764  kept
P2  saved through kills and down        9619  kept
P3  saved through a bad disk            3294  kept
P4  saved through a loss of power       1331  BROKEN in hosts-clocks
P5  refusal and salvage                    1  kept
P6  writes are whole                    8485  kept
P7  no use after unmap or revoke       33905  kept
P8  a revoke ends waits and locks       3617  kept
P9  a thread is in one place           47199  kept
P10 a thread is intact                 52313  kept
P11 a minority answers nothing            29  kept
P12 a minority's guests stop               4  kept
P13 the rest carries on                  178  kept
P14 all resumes                          427  BROKEN in hosts-clocks
P15 guests cannot fill the disk          199  kept
P16 hosts come and go                     10  kept
P17 clients go on                       3000  kept
P18 streams and status                   365  kept
P19 attach                              1143  kept
P20 changes reach the host             12520  kept
P21 builds                               461  kept
P22 clocks never go back              302111  kept
P23 status answers                       204  kept
P24 the host's changes are kept            3  kept
P25 wrong clocks                      316848  kept
P26 a slow or full host                   12  kept
P27 a job's limits, and its end          351  kept
P28 kept output and jobs                   2  kept
P29 the answers of Linux                 283  kept
P30 a guest does no harm                 216  kept
P31 others are kept out                   27  kept
P32 images                                63  kept
P33 the translation cache                  2  kept
P34 no shared memory                       2  kept
P35 a very small day                       9  kept
P36 jobs and the host share a tree        22  kept
P37 jobs see the host's changes          600  kept
P38 pipes and files as streams            69  kept
P39 upgrades lose nothing                  7  kept
P40 archives lose nothing                  1  kept
P41 status finds damage                   11  kept
P42 rot reaches no client                  6  kept
FAIL broken=P4,P14 scenes=40 faults=427 calls=302111 jobs=1655 planted_and_caught=1309
```

- **The one failure** counts under P4 and P14. In `hosts-clocks`, instance 4 was still catching up 120 s after its host had lost power. Every kernel ran, and no answer was wrong.
  It fell in the peak of the load: hosts waited 0.4 to 1.4 s for a core, and their trunks timed out nine times. That points to a stall, and does not prove it. The scene's last read was not made.
- **In doubt:** `three-hosts` did not finish its set-up in 120 s, in the same minutes.
- With the same seed and a load of 100 to 300, both scenes kept every promise, through 41 faults and 36,089 calls.
- **No time was left for** `lose-hosts`, `late-cut`, `lossy`, `mute`, `deafen`, `flip-store` and `age-machine`. Runs on earlier commits had them.
- **Not checked:** P43, P44, P45, the lost files of P42, signals in P37, terminals and sockets in P38, and an upgrade from d59d5dab.

| `rookery check --load build,day` | seed | calls | verdict |
|---|--:|--:|---|
| 5 kernels | 1043314779 | 41,519 | all kept |
| 64 kernels | 391644512 | 193,127 | all kept |
| 256 kernels | 300093275 | 197,105 | all kept |
| 5 hosts | 3280341847 | 82,140 | all kept |

It was not run on 1,024 kernels.

## A second run, and a deadlock
At 7baf6513, with seed 47037130, `folder-power`, `one-power`, the upgrades and `hosts-clocks` passed. **`hosts-sharing` broke P14:** three jobs hung in `flock` after their folder's server had been killed.
A new server's catch-up waited for the locks to be taken again, and taking a lock waited for the catch-up. So a job that still held a lock when its folder came back hung for good.
No test had held one for that long. A lock now waits for the catch-up only after it has given up its file's turn. `TestAJobKeepsItsLockThroughAnAbsence` hangs without that.

The same reader found changed tests that were weaker than before. Another has restored them:

| what was weaker | now |
|---|---|
| Four tests of a lost index had no replacement | They lose the index of the job's root. A live folder has none, so salvage no longer has names of it to report as lost |
| The floor of the test of inodes fell from 80 files to 4 | A job reads 80 files of a folder. That showed that the message no longer said which disk was full |
| Three tests of salvage had no folder of the host's | Each runs with one and without. Kernel 0 is the only fast core, so that it is the gateway |
| The audit's `edit()` removed products on any future date | Only if the clock has been set back since the last edit, and by enough to explain that date |
| `TestMessagesOfAChange` had no folder | It runs both ways, with the same counts |

## Locks, read again
A reader that had not written the fix of the deadlock killed servers and clients under three jobs that took turns, and under a holder with a waiter. Those held, with both kinds of lock. Two other things did not.
- **An update was lost with status 0.** A job read a count under a lock on another file. Its server was killed, the host took the lock and added one, and the job then wrote over that.
  Only the locked file itself, and reads after the host's change, had counted as conflicts. Now so does a file that the job read since it took a lock, or has open for reading.
  Counting all that the job had ever read was rejected: any edit during an absence would then fail a build that holds some lock. A lock in one folder does not cover files of another.
- **A lock could be missing on the host.** It was noted only after the call had waited for listings. A server that took over meanwhile did not take it again.

A server that is paused keeps its locks. If another takes over, that cannot have them, and the job ends with 125. That is from reading the code, and was not run.

**Open:** with seed 203798175, `sharing` broke P36. The server was killed while a job held the lock, and the host's program took it and counted on. Both counted 16, and the job ended with 125 and both versions.
That is what the contract says of a lost lock, but the audit allows no conflict there. To pass always, a process that outlives the server would have to keep the locks' descriptors. That is not built.

# The audit of the new commit

A reader that had written none of the code checked [the new commit](the-new-commit.md), the changes to live folders, and the files and names that now move between kernels.
It then wrote the five fixes below, so those have had no second reader. Other work kept the machine's load between 35 and 200 on 32 cores.

## The words
The README's four promises and the eight lines of the folders' contract are as they were, word for word.

| what changed | verdict |
|---|---|
| Two old disks and a loss of power can pass in silence, where 0.1.0 halted if a peer knew of more | A worse behaviour, and no weaker promise: that allowed one bad disk, and said that an old one cannot always be told. It is in the changelog |
| A disk that can be neither synced nor read, beside a second fault of its kernel, holds up all output | The same. Promise 5 lists sets of processes, and this costs only time. It is in the changelog |
| An assumed `O_EXCL`, `mkdir` or `unlink` could be won twice, with status 125 | It broke line 2 for jobs of two users, which see each other as the host. [Names are no longer assumed](leases.md) |

## What it found
None lost data in silence. In the fourth, the job that had made the file ended with 125, but another that had counted in it ended with 0.

| find | found by | cause | fix |
|---|---|---|---|
| After a loss of power a job ended with 125: a rename "could not be made" | `blackouts` | The ledger knew of a sync that the chip had not heard of. It skipped the `mkdir`, on which the replay's plan had counted | The plan begins after what the ledger has synced |
| A seat was `up` while a start would have taken its disk for bad (P41) | The old scripts, run with the gate | A log's move to a new checkpoint is synced later, and the rotten one stayed until then | That move is synced at once |
| Notes about copies of files, with no reboot | `rookery check` on 64 kernels | A server was killed before it opened the ledger. The next took that term for another ledger's, and replayed blindly | The chip says how many earlier servers had the same ledgers |
| A false conflict for writes in turn under a lock (P36) | `new-files` | While the server was dead, the job and the host each made the file | A plain `O_CREAT` then takes the host's file. 32 of 414 rounds had failed under constant kills |
| The same, in 3 of 535 rounds after that | `new-files` | The server died between an unlock and its answer, so the lock counted as lost | It does not, once the host has all that was written under it |

**One is left.** In 1 of 873 rounds a job was still told that the host had changed a file under its lock, though every count was right. The cause was not traced. It may be an unlock whose
earlier Results died with the server too. [That is now fixed, and another has been found](who-won.md).

The first, the second and the last were each reproduced in a test before they were fixed. The third's cause was inferred from the times of the copies, and then played in a test.
The first may have become likelier with the rollback, which gives up input that nothing has shown, such as the news of a sync.

## The fault tests
Each test that had changed since a0a14b66 was read against its old version.
- **One weakening was not in any diff.** A chip of the simulator syncs each entry by default, which used to be the mode of `up` and is now that of many hosts. So about a hundred
  tests no longer ran in the mode of `up`. With the gate forced on, 144 tests passed and 14 failed. One was the second find. Eight cut single instances' power, which is now a bad disk for each.
  The other five were not traced to their causes:
  - Two zero the last record on two disks, and want a refusal. With the gate the last record should be the note that follows a sync, so nothing would be lost.
  - `TestDamageBeforeTheBlanksIsRefused` also cuts each instance's power, and waits for other words.
  - `TestAnInstanceThatFailsAsItCatchesUpKeepsOneChain` waits for a moment that did not come.
  - In `TestRollCallsStayFew` an overloaded instance sends 119 frames a second, for a bound of 100.

  Traced later: with 1 to 157 zeros at the end of both disks, the job was kept 8 times and the chip refused 45 (`TestZeroedTailsLoseNoJobInSilence`). The instance that catches up puts its
  checkpoint off and never fails. The roll calls are nearly as few as before, and 21 frames a second are the rounds of flushes, of which there are at most ten a second.

  `TestScriptsWithTheGate` now runs 48 of the quicker scripts in both modes.
- Three tests of the replay now date their Results after the script that plays the loss of power. That is right, since a real one moves no ctime, and the scenes below check it with real ones.
- `TestPruneSparesAMovedChipOfAnEarlierBuild` went with its code, which was for stores from before the first release.
- The others are as strict or stricter.

## What the audit has gained
| | |
|---|---|
| `uneven` scenes | Before the power fails, each instance has all, none or random pages of its files written back. A plain shutdown of ext4 loses nearly the same moments from every log, and leaves no holes |
| `power-and-disk` | A loss of power, and an empty, old or damaged disk, perhaps with another loss during the rollback |
| `power-while-away` | The same while one or two seats are stopped, dead or cut off, and rescuers may be killed |
| `power-while-syncs-lag` | The same while their syncs take 5 s |
| `long-runs` | Long runs of names in a folder and in `/tmp`, and long pipelines, held against Linux through any fault |
| `new-files` | Jobs and the host make the same files at once, and lock them or append |

## The runs
| commit | seed | scenes | faults | calls | verdict |
|---|---|---|--:|--:|---|
| c733cc28 | 770101 | `one-power no-keepers folder-power three-kernels absent` | 129 | 133,582 | kept |
| c733cc28 | 770102 | `new-files` | 10 | 7,674 | kept |
| c733cc28 | 770103 | `blackouts few-blackouts` | 47 | 46,256 | **P17 broken once:** the first find |
| 9bcc6567 | 770104 | `wide-blackouts long-runs sharing hosts-sharing folders` | 101 | 74,441 | kept |
| 9bcc6567 | 770105 | `hosts-power hosts-crash two-hosts upgrades hosts-upgrades failed-reads failed-calls running-rot store-rot earlier-chip` | 154 | 151,713 | kept |
| 372a7999 | 770106 | `mirrors threads causes workloads blackouts new-files long-runs one-full` | 131 | 89,374 | **P36 broken once:** the fourth |
| 372a7999 | 770107 | `new-files` three times, with four errands and only `kill-servers` | 72 | 55,450 | **P36 broken** in 32 of 414 rounds |
| with the fourth fix | 770107 | the same, four times | 93 | 76,630 | **P36 broken** in 3 of 535: the fifth find |
| with the fifth | 770108 | the same | 96 | 78,184 | **P36 broken** in 1 of 873: see above |
| 6b642726 | 770109 | `blackouts few-blackouts one-power long-runs folder-power sharing running-rot`, 85 s each | 154 | 133,536 | kept |
| 612af2dd | 770110 | `hosts-power two-hosts hosts-upgrades bounds wide-blackouts upgrades`, 100 s each | 169 | 107,125 | kept, but **`upgrades` failed:** see below |

| `rookery check --load build,day` | commit | seed | calls | verdict |
|---|---|---|--:|---|
| 5 kernels | 323123a2 | 770201 | 41,950 | kept |
| 64 kernels | 323123a2 | 770202 | 143,805 | **failed:** the third find |
| 10 kernels, `--hosts 5` | 323123a2 | 770203 | 167,092 | kept |
| 64 kernels | 372a7999 | 770204 | 188,372 | kept |
| 256 kernels | 372a7999 | 770205 | 238,387 | kept |
| 64 kernels, with seven kinds of fault | 6b642726 | 770206 | 123,981 | kept |

**`upgrades` failed in two of four runs on 612af2dd.** In the first, the eighth upgrade was refused with `ENOSPC`, and said that the old chip stood. Each round adds files, and the last round's `previous`
took 524 MB of the scene's 1.5 GB. The audit then read the old chip with the new binary, so its verdicts of lost files show nothing, and nor was the old chip shown to be whole.
The second, with the scene's own settings on a quiet machine, had the same verdicts, but its history was removed unread. Two more, side by side and one with disks of 6 GB, passed with fewer rounds.
So a full disk is the likely cause of the second, and is not proved. The scene should bound its rounds, and `upgrade` could remove an earlier `previous` when it is short of room.

**That was traced later.** A run of 300 s met the same refusal in its 13th round. The message now names `previous` as what would make room, and the scene then reads the chip with the old
binary, removes `previous` and goes on. `upgrade` does not remove it itself, since it may be the user's only way back. In a run of 200 s three upgrades were refused so, and the old chip had every
file and job each time. That run then failed, rightly refused, when the chip alone left no room for its copy: the scene's disk bounds its rounds.

In `hosts-crash`, after all were killed and one host was wiped, the kernels ran again after 16 s, but the chip was whole only after 82. No bound is promised, and the cause was not found.

## What was not checked
- P33, and P43 to P45. Nor were the two cases of two bad disks played on real processes.
- P25 and P26 with wrong clocks and slow hosts, but by `rookery check`. P29 to P32 only as far as `mirrors`, `threads` and `folders` reach.
- 1,024 kernels, and the day or the builds at full size: `check` ran a fiftieth of each.
- That a blocked kernel holds up no other's output, on real processes. The scenes check only that what was shown meanwhile survives.
- A torn page, on a real file system. Upgrades from 0.1.0, since both versions were of one source. A killed gateway, but by chance.
- Changes of members after 323123a2.
- Pipes that move and prefixes that are lent have no check of their own from outside. The scripts, `mirror` and `races` use them, and nothing counts how often.

# The promises of 0.4.0, and their verdicts

A model that wrote none of the code held the brief and the manual against [the numbered list](../test/audit/PROMISES.md), and added P117 to P127 for what is new in this release.

| judge | what it does |
|---|---|
| audit | [test/audit](../test/audit/README.md): real losses of power, firewalls, damaged disks and builds |
| `check` | `rookery check --load build,day`. It was written with the code, so it counts in no verdict below |
| recorder | [experiments/recorder](experiments/recorder/run): clients play 24 kinds of story on chips of 4 to 64 kernels and up to five hosts, through 27 kinds of fault. It keeps all that they send and get, and a judge reads that afterwards. It must notice errors that are planted in each record |
| tests | those of `./test.sh` that the list names. They were written with the code, and only some have faults or load |

A count is of assertions. "Kept" means that nothing broke the part that was asked about. "None" means that no run gave a verdict.

## The final run
**The audit and the recorder both failed at 3ad064b2.** Of the 127 promises 112 were kept in whole or in the part that is judged, 13 are marked broken, and 2 have no verdict. No case showed a wrong output or a lost byte with status 0.
One change of the product came after it, to `user revoke`.

| judge | run | last line |
|---|---|---|
| audit | 49591c41, seed 54841312, on 24 cores beside other tests | `IN DOUBT broken=none scenes=55 faults=519 calls=335384`. `hosts-power` and `hosts-crash` were still in their first builds after 120 s |
| audit | 3ad064b2, seed 347980510, on 24 cores, at a load of up to 360 | `FAIL broken=P2,P14,P17,P20,P21,P29,P37 scenes=55 faults=604 calls=403488` |
| audit | the same seed, four of the five scenes that had failed, to see what repeats | `FAIL broken=P37` |
| recorder | ec42a8df, seeds 21897 and 21898, on 32 cores | Broke P14, P17, P20, P50, P63, P86 and P119, by three faults that are mended: [cr1](bugs/cr1-a-wait-for-a-folder-passes-for-idleness.md), [cr2](bugs/cr2-a-folder-in-root-is-shut-to-a-user.md), [cr3](bugs/cr3-a-rolling-host-is-called-down.md) |
| recorder | 3ad064b2, seeds 24712 and 24713, beside `check` | `FAIL`, in 4 of 3,319 stories, through 356 faults |
| `check --load build,day` | ec42a8df and 3ad064b2, on 32 cores. The question was whether 1,024 kernels keep the promises with a host to themselves | Every promise was kept, both times, on 5, 64, 256 and 1,024 kernels and with `--hosts 5`. The second five made 1,283,320 calls |

These are the breaks. The readings are those of the code's authors, and no judge was changed.

| promises | what was seen | reading |
|---|---|---|
| P2, P14, P17 | In `crowded`, a host was lost and removed. A guest on another host, which held 188 of that host's 225 MiB, was killed for memory | **A real fault, with no cause found.** No guest may die because hosts change. It did not repeat |
| P21 | In `hosts-power`, all hosts lost power twice. The audit shuts their disks down before their processes have gone, and they answered a `--connect` client with `EIO`. `ld` got that for a file of its folder, and the build failed | **Not mended.** A folder's server tries again while hosts are out of reach, but not after such an answer. It should, for as long as a kernel does |
| P20 | In `failed-hosts`, a job's `mkdir` gave `EIO` while every tenth `openat` on its folder's host was made to fail so | Probably the host's own error, which the contract passes on. Not traced, and it did not repeat |
| P29 | `send` gave `ENOTCONN` where the host's Linux gave `EPIPE`, in `mirror 16154820` | Probably a datagram socket that is both shut down and not connected, where versions of Linux differ. Not traced |
| P37 | An `exec` on a host that the scene had killed 2.5 s before was refused with "is down" | A right refusal, which that judge does not allow for. It repeats with the seed |
| P17, P24, P36 | A lock was lost in a roll. The command kept both versions, and ended with 125 | The limit below |
| P56, P78 | `user revoke` revoked the key, and said that there was no such user | A host that was starting had found the key's record, and come first. Mended: `TestARevokeThatAHostOvertakesSucceeds` |
| P56 | A `cp` was killed during a take-over. 150 s after its job had ended, `volume remove` still said that a job used the volume | Probably the two minutes for which a silent client counts, begun again by each of the restarts. Not traced |
| P50, P86 | A `cp` ended with 125, since `down` came in the middle of it | A right refusal |

| | the promise | judged by | what is not judged | verdict |
|---|---|---|---|---|
| P1 | calls are linearizable | audit, `check`, recorder |  | kept: audit 123777, recorder 46287 |
| P2 | saved through kills and down | audit, `check`, recorder |  | **broken** in the audit |
| P3 | saved through a bad disk | audit, `check`, recorder |  | kept: audit 5001, recorder 1120 |
| P4 | saved through a loss of power | audit, `check`, recorder |  | kept: audit 3768, recorder 461 |
| P5 | refusal and salvage | audit, recorder | The audit empties both keepers' disks | kept: audit 1, recorder 3 |
| P6 | writes are whole | audit, recorder |  | kept: audit 11437, recorder 5796 |
| P7 | no use after unmap or revoke | audit, `check`, recorder |  | kept: audit 43573, recorder 765 |
| P8 | a revoke ends waits and locks | audit, recorder |  | kept: audit 4992, recorder 153 |
| P9 | a thread is in one place | audit, `check`, recorder |  | kept: audit 63738, recorder 4911 |
| P10 | a thread is intact | audit, `check` |  | kept: audit 71041 |
| P11 | a minority answers nothing | audit, `check`, recorder |  | kept: audit 38, recorder 1 |
| P12 | a minority's guests stop | audit |  | kept: audit 5 |
| P13 | the rest carries on | audit, `check`, recorder |  | kept: audit 232, recorder 18 |
| P14 | all resumes | audit, `check`, recorder |  | **broken** in the audit |
| P15 | guests cannot fill the disk | audit |  | kept: audit 172 |
| P16 | hosts come and go | audit, `check`, recorder |  | kept: audit 12, recorder 29 |
| P17 | clients go on | audit, recorder |  | **broken** in the audit and the recorder |
| P18 | streams and status | audit, `check`, recorder |  | kept: audit 611, recorder 2038 |
| P19 | attach | audit, `check`, recorder |  | kept: audit 2105, recorder 1180 |
| P20 | changes reach the host | audit, `check`, recorder |  | **broken** in the audit |
| P21 | builds | audit, `check` |  | **broken** in the audit |
| P22 | clocks never go back | audit, recorder |  | kept: audit 403488, recorder 6708 |
| P23 | status answers | audit, recorder |  | kept: audit 278, recorder 183 |
| P24 | the host's changes are kept | audit, recorder | Both versions and 125: only in tests | **broken** in the recorder |
| P25 | wrong clocks | audit, `check` | No real clock is set | kept: audit 406244 |
| P26 | a slow or full host | audit, `check` |  | kept: audit 10 |
| P27 | a job's limits, and its end | audit, recorder |  | kept: audit 405, recorder 961 |
| P28 | kept output and jobs | audit |  | kept: audit 2 |
| P29 | the answers of Linux | audit, recorder | Only the calls that the guests make | **broken** in the audit |
| P30 | a guest does no harm | audit, recorder |  | kept: audit 254, recorder 83 |
| P31 | others are kept out | audit, recorder |  | kept: audit 25, recorder 297 |
| P32 | images | audit |  | kept: audit 70 |
| P33 | the translation cache | audit |  | kept: audit 2 |
| P34 | no shared memory | audit | One look at mappings and calls | kept: audit 2 |
| P35 | a very small day | audit, `check` | Answers only. The rates are `bench`'s, and 16 hosts miss them | kept: audit 10 |
| P36 | jobs and the host share a tree | audit, recorder | Whatever this run says, it is broken: see below | **broken** in the recorder |
| P37 | jobs see the host's changes | audit, `check`, recorder |  | **broken** in the audit |
| P38 | pipes and files as streams | audit, recorder |  | kept: audit 40, recorder 1015 |
| P39 | upgrades lose nothing | audit | Both versions have one source; see below for older ones | kept: audit 7 |
| P40 | archives lose nothing | audit, recorder |  | kept: audit 1, recorder 3 |
| P41 | status finds damage | audit |  | kept: audit 10 |
| P42 | rot reaches no client | audit |  | kept: audit 5 |
| P43 | changes arrive unasked | audit, recorder | The order, not the 50 ms | kept: audit 32, recorder 444 |
| P44 | a host keeps to its memory | audit |  | kept: audit 12 |
| P45 | true values and counts | audit | Eight values, and counts | kept: audit 102 |
| P46 | volumes and stored files | audit, recorder |  | kept: audit 1263, recorder 10949 |
| P47 | two hosts at once | audit, `check`, recorder |  | kept: audit 10, recorder 64 |
| P48 | the queue | audit, recorder | Not the order | kept: audit 419, recorder 328 |
| P49 | connections to the outside | audit, recorder |  | kept: audit 113, recorder 1600 |
| P50 | give-up, and views through faults | recorder |  | **broken** in the recorder |
| P51 | no needed file is freed | audit, recorder |  | kept: audit 238, recorder 17 |
| P52 | prune frees the rest | audit, recorder |  | kept: audit 140, recorder 17 |
| P53 | the time and links of /tmp | audit | No kernel is blocked | kept: audit 13 |
| P54 | guests' mounts | audit, recorder |  | kept: audit 13, recorder 913 |
| P55 | a server that dies in `unlink` | tests | The host races only in tests | kept in its tests |
| P56 | repeated revokes, volumes in use, ports | recorder, tests | Not rot | **broken** in the recorder |
| P57 | a backup put back | recorder, tests |  | kept: recorder 3 |
| P58 | derived rights | recorder, tests |  | kept: recorder 765 |
| P59 | `syscalls` is complete | nothing | The texts of its gaps are not judged | none |
| P60 | mixed cores | tests | No fault | kept in its tests |
| P61 | halt and `replay` | tests | No input is known that halts a release | kept in its tests |
| P62 | 125, 126 and 127 | recorder, tests |  | kept: recorder 1255 |
| P63 | a job's last children | recorder, tests |  | kept: recorder 288 |
| P64 | `--rm` and `--discard` | recorder, tests |  | kept: recorder 486 |
| P65 | a displaced client | recorder, tests |  | kept: recorder 139 |
| P66 | stdin after `attach` | recorder, tests |  | kept: recorder 702 |
| P67 | shared outputs | recorder, tests |  | kept: recorder 556 |
| P68 | users and environment of a job | recorder, tests |  | kept: recorder 464 |
| P69 | a blocked kernel | recorder, tests |  | kept: recorder 3 |
| P70 | modes, times, umask and `:ro` | recorder, tests |  | kept: recorder 592 |
| P71 | the host's refusals | tests |  | kept in its tests |
| P72 | guarded paths | tests | No fault bears on it | kept in its tests |
| P73 | no job pries into another | recorder, tests |  | kept: recorder 225 |
| P74 | other users of the host | tests | No fault bears on it | kept in its tests |
| P75 | TLS, versions and keys | tests | No fault bears on it | kept in its tests |
| P76 | a user's own jobs | recorder, tests |  | kept: recorder 300 |
| P77 | what a user's key cannot do | recorder, tests |  | kept: recorder 150 |
| P78 | revoking | recorder, tests |  | **broken** in the recorder |
| P79 | `--allow-net` | recorder, tests | Under faults, only another job's port | kept: recorder 160 |
| P80 | `--publish` | recorder, tests |  | kept: recorder 640 |
| P81 | a lost gateway | recorder, tests |  | kept: recorder 640 |
| P82 | qemu's flags and the recipes | tests | No fault | kept in its tests |
| P83 | what `riscv64` inherits | recorder, tests | Under faults, only files and the folder | kept: recorder 153 |
| P84 | its status and end | recorder, tests |  | kept: recorder 153 |
| P85 | `logs` | recorder, tests |  | kept: recorder 1108 |
| P86 | `cp` | recorder, tests |  | **broken** in the recorder |
| P87 | `exec --in` | recorder, tests |  | kept: recorder 474 |
| P88 | names | recorder |  | kept: recorder 1455 |
| P89 | the queue for cores | recorder, tests | Under faults, only `--timeout` | kept: recorder 107 |
| P90 | the queue for memory | recorder, tests | Under faults, only that all end rightly | kept: recorder 328 |
| P91 | quotas | recorder, tests |  | kept: recorder 7104 |
| P92 | files beyond memory | recorder, tests |  | kept: recorder 1 |
| P93 | import and pull | tests | No fault | kept in its tests |
| P94 | writable roots | tests | No fault | kept in its tests |
| P95 | shared stores | tests |  | kept in its tests |
| P96 | earlier releases | tests | See below | kept in its tests |
| P97 | what upgrades keep | recorder, tests | Users and carried changes: below | kept: recorder 3 |
| P98 | `export` | recorder, tests |  | kept: recorder 6 |
| P99 | `give-up` | recorder, tests |  | kept: recorder 6 |
| P100 | `salvage` | recorder, tests |  | kept: recorder 6 |
| P101 | layouts | tests | No fault bears on it | kept in its tests |
| P102 | `down` | recorder, tests |  | kept: recorder 28 |
| P103 | Slurm and systemd | tests | Only with several hosts on one machine | kept in its tests |
| P104 | JSON and counters | recorder, tests | Under faults, a few fields | kept: recorder 295 |
| P105 | modelled time | tests | No fault | kept in its tests |
| P106 | gdb and strace | tests |  | kept in its tests |
| P107 | `check`, `bench` and `demo` | tests |  | kept in its tests |
| P108 | speed | `bench` | It needs a quiet host: see docs/performance.md | none |
| P109 | the release archive | tests | No fault bears on it | kept in its tests |
| P110 | refused flags | recorder, tests | Under faults, two refusals | kept: recorder 74 |
| P111 | refused chip files | tests | No fault bears on it | kept in its tests |
| P112 | oversized input | tests | No fault bears on it | kept in its tests |
| P113 | messages | recorder, tests | Under faults, only that output is unchanged | kept: recorder 147 |
| P114 | revoked mappings | recorder, tests | Not directories | kept: recorder 263 |
| P115 | a folder that is away or has moved | recorder, tests |  | kept: recorder 448 |
| P116 | memory runs out | recorder, tests | Under faults, only `--memory` | kept: recorder 111 |
| P117 | no server, no progress | recorder, tests |  | kept: recorder 375 |
| P118 | draining | recorder, tests | An upgrade behind it: only in tests | kept: recorder 85 |
| P119 | rolling upgrades | recorder, tests | The versions differ in a comment | kept: recorder 1419 |
| P120 | one seed, one run | recorder, tests |  | kept: recorder 272 |
| P121 | the host's programs | recorder, tests |  | kept: recorder 306 |
| P122 | shares of a core | recorder, tests | One thread against twelve, within a factor of two | kept: recorder 471 |
| P123 | stdin with no client | recorder |  | kept: recorder 292 |
| P124 | PID namespaces | recorder, tests |  | kept: recorder 156 |
| P125 | weak memory | tests | No fault | kept in its tests |
| P126 | custom instructions | tests |  | kept in its tests |
| P127 | records | tests | No fault bears on it | kept in its tests |

## What the recorder lacked
It was written for 0.2.0. Its judge was not loosened, but for these, which follow the new contract:

| story | it wanted | it wants |
|---|---|---|
| `conflict` | that a detached job misses the host's edit, and both versions are kept | what Linux leaves, with status 0; or both versions and 125 if the edit raced |
| `old_size` | the new size of stdin with no client | never the old size, and the new one after `attach` |
| `logs` | one kind of note on stderr | also the note that a job waits for its folder |

New stories: a killed background server, seeds, the host's programs, shares of a core, PID namespaces and a job's last child. New faults: a drain, a rolling upgrade, and one that is killed.
The first version to roll to was a copy of the binary with one comment changed. `upgrade` did nothing and said that the chip had that version, since it goes by Go's build id. The copy now has another.

**P36 is broken, by a limit that the manual has.** A folder's locks end with its host's processes. In one roll of 14, a job held a lock throughout, the host's program took it three times meanwhile, and the job then wrote its old count over theirs.
The same happened once through `down` and `up`. Both commands named the file and ended with 125. The judge still counts that as broken, so a run keeps P36 only if no lock is held at such a moment.

| trial, on three busy cores | faults | result |
|---|---|---|
| 091e1c92, on one host and three: drains, rolls and kills | 14 rolls, and some others | Only P36 |
| with the changes since then to folders, seeds and elections, on one host and three, seed 11 | 40 of all kinds, under 392 stories and 8,271 single calls | Only P36 |
| with all changes, on 64 kernels, seed 10344 | 8, under 42 stories and 812 single calls | All that was asked was kept |

## Earlier releases
[experiments/recorder/earlier](experiments/recorder/earlier) makes a chip, a store and an archive with an earlier binary, and opens them with a later one. It compares names, modes, owners, times, links, holes, attributes and bytes in `/root`, `/tmp` and a volume, and collects jobs that were carried.

| made by | on | has | checks, all passed |
|---|---|---|---|
| 0.1.0, d59d5dab | `up`; three hosts | files and jobs. It had no volumes, users or archives | 18; 18 |
| 0.2.0, 0b1bbdee | the same | also volumes, an archive, and on hosts a user and a revoked one | 29; 35 |
| 0.3.0, 6d5399bb | the same | the same | 29; 35 |

The commands of 0.3.0's README and tutorial work unchanged. `image debian` was not run again, nor `./test.sh` and `web` for this, and the build was the tutorial's in the place of Lua.

## Promises that have changed since 0.2.0
CHANGELOG.md had a row and a step for P9, P20, P22, P27, P28, P38, P45, P57, P63, P69, P82, P83, P85, P86, P97, P98, P100, P102, P104, P105 and P115. Four were missing, and have been added:
`make` after the clock is set back (P21, P25), a stand-in that waits for want of a disk (P13, P44), 32 busy threads in the queue (P89), and `exec --in` of a job whose folder is away (P87).
Three need no step: compatible versions share a chip (P75, P96), and a job starts elsewhere if a kernel has 256 (P28). Builds beside the day are slower than 0.2.0's README said, which was on a faster host (P108).

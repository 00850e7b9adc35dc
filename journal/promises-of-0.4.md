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
Not made yet.

| | the promise | judged by | what is not judged | verdict |
|---|---|---|---|---|
| P1 | calls are linearizable | audit, `check`, recorder |  | none |
| P2 | saved through kills and down | audit, `check`, recorder |  | none |
| P3 | saved through a bad disk | audit, `check`, recorder |  | none |
| P4 | saved through a loss of power | audit, `check`, recorder |  | none |
| P5 | refusal and salvage | audit, recorder | The audit empties both keepers' disks | none |
| P6 | writes are whole | audit, recorder |  | none |
| P7 | no use after unmap or revoke | audit, `check`, recorder |  | none |
| P8 | a revoke ends waits and locks | audit, recorder |  | none |
| P9 | a thread is in one place | audit, `check`, recorder |  | none |
| P10 | a thread is intact | audit, `check` |  | none |
| P11 | a minority answers nothing | audit, `check`, recorder |  | none |
| P12 | a minority's guests stop | audit |  | none |
| P13 | the rest carries on | audit, `check`, recorder |  | none |
| P14 | all resumes | audit, `check`, recorder |  | none |
| P15 | guests cannot fill the disk | audit |  | none |
| P16 | hosts come and go | audit, `check`, recorder |  | none |
| P17 | clients go on | audit, recorder |  | none |
| P18 | streams and status | audit, `check`, recorder |  | none |
| P19 | attach | audit, `check`, recorder |  | none |
| P20 | changes reach the host | audit, `check`, recorder |  | none |
| P21 | builds | audit, `check` |  | none |
| P22 | clocks never go back | audit, recorder |  | none |
| P23 | status answers | audit, recorder |  | none |
| P24 | the host's changes are kept | audit, recorder | Both versions and 125: only in tests | none |
| P25 | wrong clocks | audit, `check` | No real clock is set | none |
| P26 | a slow or full host | audit, `check` |  | none |
| P27 | a job's limits, and its end | audit, recorder |  | none |
| P28 | kept output and jobs | audit |  | none |
| P29 | the answers of Linux | audit, recorder | Only the calls that the guests make | none |
| P30 | a guest does no harm | audit, recorder |  | none |
| P31 | others are kept out | audit, recorder |  | none |
| P32 | images | audit |  | none |
| P33 | the translation cache | audit |  | none |
| P34 | no shared memory | audit | One look at mappings and calls | none |
| P35 | a very small day | audit, `check` | Answers only. The rates are `bench`'s, and 16 hosts miss them | none |
| P36 | jobs and the host share a tree | audit, recorder |  | none |
| P37 | jobs see the host's changes | audit, `check`, recorder |  | none |
| P38 | pipes and files as streams | audit, recorder |  | none |
| P39 | upgrades lose nothing | audit | Both versions have one source; see below for older ones | none |
| P40 | archives lose nothing | audit, recorder |  | none |
| P41 | status finds damage | audit |  | none |
| P42 | rot reaches no client | audit |  | none |
| P43 | changes arrive unasked | audit, recorder | The order, not the 50 ms | none |
| P44 | a host keeps to its memory | audit |  | none |
| P45 | true values and counts | audit | Eight values, and counts | none |
| P46 | volumes and stored files | audit, recorder |  | none |
| P47 | two hosts at once | audit, `check`, recorder |  | none |
| P48 | the queue | audit, recorder | Not the order | none |
| P49 | connections to the outside | audit, recorder |  | none |
| P50 | give-up, and views through faults | recorder |  | none |
| P51 | no needed file is freed | audit, recorder |  | none |
| P52 | prune frees the rest | audit, recorder |  | none |
| P53 | the time and links of /tmp | audit | No kernel is blocked | none |
| P54 | guests' mounts | audit, recorder |  | none |
| P55 | a server that dies in `unlink` | tests | The host races only in tests | none |
| P56 | repeated revokes, volumes in use, ports | recorder, tests | Not rot | none |
| P57 | a backup put back | recorder, tests |  | none |
| P58 | derived rights | recorder, tests |  | none |
| P59 | `syscalls` is complete | nothing | The texts of its gaps are not judged | none |
| P60 | mixed cores | tests | No fault | none |
| P61 | halt and `replay` | tests | No input is known that halts a release | none |
| P62 | 125, 126 and 127 | recorder, tests |  | none |
| P63 | a job's last children | recorder, tests |  | none |
| P64 | `--rm` and `--discard` | recorder, tests |  | none |
| P65 | a displaced client | recorder, tests |  | none |
| P66 | stdin after `attach` | recorder, tests |  | none |
| P67 | shared outputs | recorder, tests |  | none |
| P68 | users and environment of a job | recorder, tests |  | none |
| P69 | a blocked kernel | recorder, tests |  | none |
| P70 | modes, times, umask and `:ro` | recorder, tests |  | none |
| P71 | the host's refusals | tests |  | none |
| P72 | guarded paths | tests | No fault bears on it | none |
| P73 | no job pries into another | recorder, tests |  | none |
| P74 | other users of the host | tests | No fault bears on it | none |
| P75 | TLS, versions and keys | tests | No fault bears on it | none |
| P76 | a user's own jobs | recorder, tests |  | none |
| P77 | what a user's key cannot do | recorder, tests |  | none |
| P78 | revoking | recorder, tests |  | none |
| P79 | `--allow-net` | recorder, tests | Under faults, only another job's port | none |
| P80 | `--publish` | recorder, tests |  | none |
| P81 | a lost gateway | recorder, tests |  | none |
| P82 | qemu's flags and the recipes | tests | No fault | none |
| P83 | what `riscv64` inherits | recorder, tests | Under faults, only files and the folder | none |
| P84 | its status and end | recorder, tests |  | none |
| P85 | `logs` | recorder, tests |  | none |
| P86 | `cp` | recorder, tests |  | none |
| P87 | `exec --in` | recorder, tests |  | none |
| P88 | names | recorder |  | none |
| P89 | the queue for cores | recorder, tests | Under faults, only `--timeout` | none |
| P90 | the queue for memory | recorder, tests | Under faults, only that all end rightly | none |
| P91 | quotas | recorder, tests |  | none |
| P92 | files beyond memory | recorder, tests |  | none |
| P93 | import and pull | tests | No fault | none |
| P94 | writable roots | tests | No fault | none |
| P95 | shared stores | tests |  | none |
| P96 | earlier releases | tests | See below | none |
| P97 | what upgrades keep | recorder, tests | Users and carried changes: below | none |
| P98 | `export` | recorder, tests |  | none |
| P99 | `give-up` | recorder, tests |  | none |
| P100 | `salvage` | recorder, tests |  | none |
| P101 | layouts | tests | No fault bears on it | none |
| P102 | `down` | recorder, tests |  | none |
| P103 | Slurm and systemd | tests | Only with several hosts on one machine | none |
| P104 | JSON and counters | recorder, tests | Under faults, a few fields | none |
| P105 | modelled time | tests | No fault | none |
| P106 | gdb and strace | tests |  | none |
| P107 | `check`, `bench` and `demo` | tests |  | none |
| P108 | speed | `bench` | It needs a quiet host: see docs/performance.md | none |
| P109 | the release archive | tests | No fault bears on it | none |
| P110 | refused flags | recorder, tests | Under faults, two refusals | none |
| P111 | refused chip files | tests | No fault bears on it | none |
| P112 | oversized input | tests | No fault bears on it | none |
| P113 | messages | recorder, tests | Under faults, only that output is unchanged | none |
| P114 | revoked mappings | recorder, tests | Not directories | none |
| P115 | a folder that is away or has moved | recorder, tests |  | none |
| P116 | memory runs out | recorder, tests | Under faults, only `--memory` | none |
| P117 | no server, no progress | recorder, tests |  | none |
| P118 | draining | recorder, tests | An upgrade behind it: only in tests | none |
| P119 | rolling upgrades | recorder, tests | The versions differ in a comment | none |
| P120 | one seed, one run | recorder, tests |  | none |
| P121 | the host's programs | recorder, tests |  | none |
| P122 | shares of a core | recorder, tests | One thread against twelve, within a factor of two | none |
| P123 | stdin with no client | recorder |  | none |
| P124 | PID namespaces | recorder, tests |  | none |
| P125 | weak memory | tests | No fault | none |
| P126 | custom instructions | tests |  | none |
| P127 | records | tests | No fault bears on it | none |

## What the recorder lacked
It was written for 0.2.0. Its judge was not loosened, but for these, which follow the new contract:

| story | it wanted | it wants |
|---|---|---|
| `conflict` | that a detached job misses the host's edit, and both versions are kept | what Linux leaves, with status 0; or both versions and 125 if the edit raced |
| `old_size` | the new size of stdin with no client | never the old size, and the new one after `attach` |
| `logs` | one kind of note on stderr | also the note that a job waits for its folder |
| `folder` | status 0 through every fault | the same, but 125 for a lost lock during a rolling upgrade, which is a new fault |

New stories: a killed background server, seeds, the host's programs, shares of a core, PID namespaces and a job's last child. New faults: a drain, a rolling upgrade, and one that is killed.
The first version to roll to was a copy of the binary with one comment changed. `upgrade` did nothing and said that the chip had that version, since it goes by Go's build id. The copy now has another.

**A rolling upgrade drops a folder's locks.** In one roll of 14, a job held a lock throughout, the host's program took it three times meanwhile, and the job then wrote its old count over theirs. The command named the file and ended with 125, as the manual says.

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

# Verdicts on the promises

A model that had written none of the code held 1ab65d8f against [all 116](../test/audit/PROMISES.md), on four overloaded cores. It made 13 shortened runs of the audit's scenes, and 8 of a second recorder of clients' requests.
It also ran some of test/open, loads of its own, and the reproducers of 16 fixed bugs of the core, which all passed: o1 to o5, q1 to q4, r1, u1 to u3 and u11 to u13.

65 promises were kept, 18 are broken, 29 are carried over, and 4 were not checked.
- A count is of assertions. "Kept" means only that nothing broke the part that was asked about.
- "Carried over" is the verdict of the earlier check, of 8e51c2cd. Nothing was run for it at 1ab65d8f.
- A known id has its reproducer in [test/open](../test/open). Bugs that others found at this commit are not counted, nor is every known issue assigned to a promise.

| new find | what happens, with no fault |
|-|-|
| bq1 | When memory runs out, a small process is killed in the place of a larger one whose threads are on several kernels |
| bq2 | Under `--memory`, forks that only read one table on several kernels all but stand still. 0.2.0 was about 30 times as fast |
| bq3 | Shared anonymous memory that is made read-only does not count against `--memory` |

| | verdict |
|-|-|
| P1 | **broken**: known, and not shown again here: k26 (recorder 9556, audit 23841) |
| P2 | kept (recorder 300, audit 2724) |
| P3 | **broken**: known, and reproduced: bi3 (recorder 162, audit 72) |
| P4 | kept (recorder 33, audit 439) |
| P5 | kept: only that `jobs` fails (recorder 3) |
| P6 | kept (recorder 1194, audit 2307) |
| P7 | kept (recorder 210, audit 3413) |
| P8 | kept (recorder 42, audit 388) |
| P9 | kept (recorder 989, audit 11905) |
| P10 | kept (audit 12861) |
| P11 | kept (audit 2) |
| P12 | carried over: kept: guests behind a cut and a mute stopped in time |
| P13 | kept (recorder 11, audit 57) |
| P14 | kept: the triggers of aw1 and aw2, which broke it at 8e51c2cd, were not tried (recorder 331, audit 107) |
| P15 | kept (audit 70) |
| P16 | kept: the triggers of aw2, which broke it at 8e51c2cd, were not tried (recorder 5) |
| P17 | kept (recorder 426, audit 580) |
| P18 | **broken**: known, and reproduced: K25 (recorder 471, audit 48) |
| P19 | kept (recorder 253, audit 267) |
| P20 | **broken**: known, and reproduced: af13; known, and not shown again here: bj1, bf4 (recorder 286, audit 2884) |
| P21 | **broken**: known, and reproduced: bd2; known, and not shown again here: bh2 (audit 38) |
| P22 | kept (recorder 1433, audit 69783) |
| P23 | kept (recorder 45, audit 60) |
| P24 | **broken**: known, and reproduced: s12, K10 (recorder 62) |
| P25 | **broken**: known, and reproduced: bd2; known, and not shown again here: bh2 (audit 69783) |
| P26 | carried over: kept |
| P27 | **broken**: bq1, bq2, bq3 (recorder 177, audit 71) |
| P28 | carried over: kept: three cases of much output and many jobs |
| P29 | **broken**: known, and reproduced: K37 (recorder 42, audit 196) |
| P30 | kept (recorder 24, audit 167) |
| P31 | kept (recorder 64) |
| P32 | carried over: kept: 72 cases |
| P33 | kept (audit 2) |
| P34 | carried over: kept: separate processes, no common writable mapping |
| P35 | carried over: kept: only at small size: bench unmap, hotpage and migrate on 16 kernels. **The day's rates and 1,000 kernels were not checked** |
| P36 | **broken**: known, and reproduced: K21 (recorder 187, audit 6) |
| P37 | kept: the triggers of , which broke it at 8e51c2cd, were not tried (recorder 105, audit 120) |
| P38 | **broken**: known, and reproduced: n261, K25 (recorder 189, audit 18) |
| P39 | carried over: kept: three hosts, from 0.1.0 and 0.2.0, with killed upgrades |
| P40 | kept (recorder 6) |
| P41 | **broken**: known, and reproduced: bi3 |
| P42 | carried over: kept: rot reached no client |
| P43 | **broken**: known, and reproduced: ai7 (recorder 105, audit 16) |
| P44 | **broken**: known, and not shown again here: p2, ad5, ad6 |
| P45 | **broken**: known, and not shown again here: k26 (audit 32) |
| P46 | kept (recorder 2347) |
| P47 | kept: kills of two hosts only, with their disks kept (recorder 56) |
| P48 | kept (recorder 62) |
| P49 | kept: one job on five hosts was given up after 100 s, at round 12 of 15, under heavy overload. A run of that scene with fewer clients passed (recorder 253) |
| P50 | kept: but see P85 (recorder 307) |
| P51 | kept (recorder 3) |
| P52 | kept (recorder 3) |
| P53 | **broken**: known, and reproduced: ap10 (audit 4) |
| P54 | kept (recorder 243, audit 4) |
| P55 | carried over: kept: races of unlink and link, with kills of the server |
| P56 | kept (recorder 218) |
| P57 | kept (recorder 6) |
| P58 | kept (recorder 210) |
| P59 | carried over: kept: the list and its ENOSYS; not the texts of the gaps |
| P60 | carried over: kept: 9 cases on mixed cores |
| P61 | not checked: no input is known that halts the unchanged binary |
| P62 | kept (recorder 274) |
| P63 | carried over: kept: 18 kinds of lingering child |
| P64 | kept (recorder 92) |
| P65 | kept (recorder 35) |
| P66 | kept (recorder 161) |
| P67 | kept (recorder 100) |
| P68 | kept (recorder 119) |
| P69 | kept (recorder 3) |
| P70 | **broken**: known, and not shown again here: bk3, bk6 (recorder 140) |
| P71 | carried over: broken at 8e51c2cd, by aw4, aw5. test/open no longer lists that, and no fix was checked here |
| P72 | carried over: kept: 19 cases; not keys |
| P73 | kept (recorder 48) |
| P74 | carried over: kept: 26 cases |
| P75 | carried over: kept: 5 cases |
| P76 | kept (recorder 64) |
| P77 | kept (recorder 32) |
| P78 | kept (recorder 128) |
| P79 | kept (recorder 26) |
| P80 | kept (recorder 100) |
| P81 | kept: but see P49 (recorder 103) |
| P82 | carried over: kept: 58 cases beside qemu; not the six recipes |
| P83 | carried over: broken at 8e51c2cd, by ak12, ap3. test/open no longer lists that, and no fix was checked here |
| P84 | carried over: broken at 8e51c2cd, by ap4. test/open no longer lists that, and no fix was checked here |
| P85 | kept: four `logs -f` were given up in the run of P49, with a right prefix (recorder 306) |
| P86 | kept (recorder 255) |
| P87 | kept (recorder 105) |
| P88 | kept (recorder 254) |
| P89 | kept (recorder 25) |
| P90 | kept (recorder 62) |
| P91 | kept (recorder 1584) |
| P92 | kept (recorder 2) |
| P93 | carried over: kept: 41 cases |
| P94 | carried over: kept: 20 cases |
| P95 | carried over: kept: 3 cases |
| P96 | carried over: kept: 6 cases; see P39 |
| P97 | kept (recorder 6) |
| P98 | kept (recorder 12) |
| P99 | kept (recorder 6) |
| P100 | kept (recorder 6) |
| P101 | carried over: kept: 5 cases |
| P102 | kept (recorder 8) |
| P103 | not checked: no time to run Slurm or the unit |
| P104 | kept (recorder 73) |
| P105 | carried over: kept: 3 cases |
| P106 | carried over: kept: 5 cases |
| P107 | carried over: kept: demo with only Go; check gave 0 under faults. Neither check nor bench was given a wrong answer |
| P108 | not checked: it needs 32 quiet cores, and there were four shared ones |
| P109 | not checked: no time for three builds of a release |
| P110 | kept (recorder 16) |
| P111 | carried over: kept: 28 cases |
| P112 | carried over: kept: 12 cases |
| P113 | kept (recorder 42) |
| P114 | kept (recorder 81) |
| P115 | kept (recorder 23) |
| P116 | **broken**: bq1 (recorder 27) |

## The whole audit at b39e1980
Seed 982187253 on 32 cores, whose load passed 200: 55 scenes, 553 faults, 373,935 calls and 2,179 jobs. The judge caught all 1,786 errors that it planted. Many scenes had no time for some of their faults. No answer was wrong, but the audit **failed**:
- In `hosts-freeing`, one detached job that had slept through `power-and-prune` was not answered in 128 s. That counts against P14 and P51. The cause is not known, nor whether 77dde77d has it.
- `hosts-crash` and `five-seats` are in doubt, and had no fault. Their first builds had not ended in the 120 s that the start of a scene is given. One of those had ended after 66 s, so the load may be the cause.

**The cause** showed with two seeds. The job had a folder on a host whose state folder a later fault emptied, and only that folder says what a host serves. So the job waited for an `attach`, as the contract now has it, while the scene waited for the job's result before it attached.
We had guessed that an outside client's server had died, but no fault of that scene strikes one. The scene now attaches first only if the job shows as waiting for its folder and its host has lost its state folder since the job began. It still wants the right sums, and no help otherwise.
With both seeds it then passed, and one run took that way, after a wipe of the job's host.
The independent check accepted that, and had an old copy that still names the folder excepted. It noted that the manual had not named this case: 0.3.0's job went on from its cache there. The changelog now does.

## The whole audit at 6d31302e
Seed 424735791 on 32 cores, whose load passed 300: 55 scenes, 647 faults, 432,294 calls and 2,989 jobs. The judge caught all 1,857 errors that it planted. Many scenes had no time for some of their faults.
No answer was wrong, and `hosts-freeing` passed. But the audit **failed** on P16, in `failed-hosts`: `hosts remove` ended with 125, saying that an instance could not stay up, four seconds after that had come up again. The host was drained all the same.

**The cause** is old. The supervisor's report of such an instance stood for ten seconds, whatever followed. It now stands only while that instance has no process: `TestAnInstanceThatRunsAgainIsNoTrouble`.
After that, `failed-hosts` and `failed-calls` passed with this seed and two others, through 161 faults. `rookery check --kernels 64 --load build,day` kept every promise in 343,298 calls, with seed 2240532195. The whole audit was not run again.

# Every audit up to d59d5dab

## The audit from outside
| commit | scenes | faults | calls | jobs | planted errors caught | result |
|---|---|---|---|---|---|---|
| a93e484 | 8 | 161 | 103,229 | 981 | 276 | **P6, P15 and P20 were broken** |
| a2b6bd7 | 30 | 584 | 406,419 | 2,697 | 888 | none of P1 to P34 was seen to be broken |
| c306b2b | 29 | 514 | 322,564 | 1,915 | 852 | **P21 was broken once** (n81), and two jobs were ended by SIGTERM |
| 657f512 | 46 | 845 | 511,107 | 3,057 | 1,245 | none was seen to be broken. Every scene ran, and `small-disk` on five seeds |
| 2b312f8 | 25 | 476 | 311,666 | 1,644 | 660 | none was seen to be broken. The default scenes, with seed 116180744, and `small-disk` twice more |
| 1f51679 | 23 | 381 | 251,036 | 1,346 | 643 | **P2, P14 and P17 were broken once,** by [n101](../bugs/n101-nearly-full-host-kills-a-guest.md), which has since been fixed. The default scenes, with seed 434778896 |
| edd4859 | 37 | 610 | 480,053 | 2,803 | 1,035 | **P1, P7 and P29 were broken,** in the two new scenes `threads` and `causes` (n107 to n109, n117, n120 to n122, since fixed) |
| afb12cc | 31 | 441 | 293,165 | 1,694 | 852 | none was seen to be broken. One alarm of P12 was the recorder's. The default scenes, with seed 336998392, and six of them again |
| 4acdb66 | 40 | 405 | 267,715 | 1,654 | 1,115 | New scenes found **P1 broken** (n180, n181, n201). On an overloaded host two chips were not whole in time (P2, P3, P14), and were when run again. One alarm of P17 seems to be the recorder's |
| e572d3d | 30 | 467 | 335,601 | 1,584 | 822 | none was seen to be broken, but [the recorder hung](../bugs/n227-audit-opens-a-fifo.md) in `mirrors`, which passed when that was mended. The default scenes, with seed 983570988 |
| 8905146 | 8 | 170 | 121,828 | 606 | 263 | **P21 was broken once** (n230, since fixed) |
| 8905146 to 7323f01 | 67 | 945 | 552,802 | 2,413 | 1,901 | **P14 and P16 were broken** by n231, since fixed. Every scene ran. These counts leave out four runs: three that were not whole in time on an overloaded host, and passed later, and a false alarm of a draft rule |
| 7db574a | 30 | 506 | 369,075 | 1,789 | 886 | one alarm of P14, which was the recorder's ([n273](../bugs/n273-audit-takes-its-end-for-a-crash.md)). The default scenes, with seed 803196388 |
| 29739e0 | 30 | 400 | 258,426 | 1,307 | 879 | none was seen to be broken. The default scenes, with seed 813311566, on a host so busy that several had no time for some kinds of fault |
| e2d123d | 5 | 135 | 101,005 | 713 | 186 | none was seen to be broken. `edits`, `folders`, `clocks`, `one-power` and `hosts-power`, with seed 267624261 |
| 8afc95d | 42 | 710 | 491,091 | 2,962 | 1,285 | two alarms in `silence`: P10 was the recorder's (n296), and **P17 was probably broken** by n297 |
| 8d36371 to c32c91c | 55 | 874 | 624,830 | 4,046 | 1,783 | none was seen to be broken, in five runs |
| **a091957** | 30 | 558 | 476,498 | 2,279 | 918 | none was seen to be broken. The default scenes, with seed 855876541 |

The verdicts of the last:

| promise | verdict |
|---|---|
| P1 to P4, P6 to P24, P27, P31, P32 | kept, in what the audit's clients ask |
| P5, P28 | kept, in very few cases |
| P25, P26, P29, P30, P33, P34 | kept, but checked only in part |
| P35 | right answers at a two-hundredth of the size, and bounds on two counts of messages; no rate was checked |

**The [known issues](../../README.md#known-issues) break others all the same,** in cases that those clients do not make: above all P21 (e2), P29 and P30.

At e2d123d, `rookery check --load build,day --duration 2m --scale 0.02` ran once on each of these, two at a time. Just before n195's note and n276 were mended, three of the same four runs had reported promise 1 broken, for those notes.

| chip | seed | calls | moves | withdrawals / uses refused | result |
|---|---|---|---|---|---|
| 5 kernels | 3344364395 | 43,979 | 792 | 112 / 1,076 | all kept |
| 64 | 1052857410 | 147,548 | 2,014 | 331 / 2,819 | all kept |
| 256 | 4108320822 | 139,031 | 2,036 | 309 / 2,623 | all kept |
| 20, with `--hosts 5` | 3798186313 | 187,996 | 3,764 | 640 / 5,703 | all kept |

In [n81](../bugs/n81-fault-eats-the-grace.md), which is mended, a pause used up the second that `--timeout` gives make to remove a half-made file, and the next make kept that file.
The two jobs of c306b2b were on different chips, 1.4 s apart, on a machine that others were using, and one chip had no fault at the time. So the signal seems to have been sent to their clients from outside, which passed it on as they should.
That is not proved. It did not come again in 126 more faults and 3,234 jobs. Three more alarms were the recorder's: it took a client's own notice, in the middle of a line, for the job's stderr.
And the judge took a compiler's ENOSPC, on disks that guests were filling, for a breach of P13. It is what P15 demands.

## Earlier checks from outside
Their recorders were not kept.

Keepers, posted entries, changes of hosts, lasting jobs and the new grants all came after the full audit below. They have had a shorter check, by a recorder and a judge that were written from
the documents alone, and share no code with `rookery check`. Its clients record what they send and get back, beside builds and a small `day`, while instances, keepers, disks and hosts fail.

| | before the last fixes | at 62647c8 |
|---|---|---|
| runs, on 5 to 32 kernels, with all three durabilities, some on five hosts on loopback | 34 | 5 |
| faults | 554 | 89 |
| promise 1: calls; builds | 206,641; 1,159 | 29,778; 179 |
| promise 2: withdrawals; uses that were refused | 6,718; 40,239 | 1,007; 6,078 |
| promise 3: moves asked for | 33,919 | 4,868 |
| promise 4: witnesses behind a cut | 176 | 28 |
| promise 6: replies | 377,905 | 55,464 |
| violations | **one, of promise 5** | none |

In that one, a client with `--connect` waited for ever once a frozen host had been removed, since it looked for its kernel only when a connection broke. It now also looks when the kernel is silent.
**This check had no real loss of power,** so it cannot show a missing sync. Nor had it wrong clocks, slow or full disks, `hosts add`, `hosts remove` or `salvage`.

Running ahead, warm standbys, users, mounts and saved images came later again. So another recorder and judge were written, also from the documents alone. That judge caught 15 of 15 errors that were planted in a record.

| at 7fe1eed | |
|---|---|
| runs, on 5, 16 and 64 kernels, with all three durabilities, on one host or on three to five | 22, and a real partition and a real loss of power on four machines |
| faults; calls | 416; 459,736 |
| promise 1: jobs | 671 |
| promise 2: withdrawals; later uses, all refused | 6,519; 47,538 |
| promise 3: moves | 37,758 |
| promise 4: witnesses behind a cut | 80 |
| promise 5: the slowest carrying on | 9.9 s |
| violations | none |

Before that commit it found three hangs of clients with `--connect`, which broke promise 5: [the journal](../carrying-on.md) has them. It did not cover 256 kernels, `day` at full size, wrong clocks, `salvage`,
or promise 4 for guests that were already running. One machine was lost during a run, with its record, and we do not know why.

That recorder was used again once `power` ran ahead and overwrote its journals, and checkpoints had changed. Its judge caught 18 of 18 planted errors, and a chip that does not sync failed its loss of power, as it should.

| at 9710c65 | |
|---|---|
| runs, on 5 to 256 kernels and 1 to 4 hosts, with all three durabilities, and heaps of up to 1.5 GB | 15 |
| faults, with real losses of power, most of them followed by a bad disk | 254 |
| promise 1: calls; builds; other jobs | 230,445; 102; 140 |
| promise 2: withdrawals; later uses, all refused | 3,392; 19,663 |
| promise 3: moves | 16,811 |
| promise 4: clients held behind a cut | 25 |
| longest wait on saturated machines: after one fault; after a second, beside a large heap | 7.7 s; 20.2 s |
| violations in those runs | none |

Before that it found that a torn write could keep a chip from starting, which [is mended](../cheaper-syncs.md#a-mistake). It did not cover `day` above a twentieth, wrong clocks, `salvage`, or torn checkpoints.
A short repeat at 6506a80, after the last two fixes, had 4 runs, 54 faults and 67,902 calls with no violation. Its one run on a small disk met the finding below again, which has been mended since.

### A finding that is mended
**Guests could fill a small disk, and the chip then stopped until somebody made room.** That broke promise 5, though no answer was wrong. The chip had 16 kernels and `power`, and its state on a tmpfs of 500 MB.
Three guests wrote until they got ENOSPC, removed files and wrote again, while instances and keepers were killed, wiped and restarted every few seconds. Six runs of nine stopped.

Heaps were saved with no claim on the disk, idle kernels kept removed files, and the room for logs shrank with what was left. Now [all that goes to a chain is claimed first](../bugs/c1-heaps-fill-the-disk.md).
The same load is the scene `small-disk` of [test/audit](../../test/audit/README.md), which passed on five new seeds of five.

## Carrying on, under load
These were run by those who wrote the code, at commits from 756da14 on. [The journal](../carrying-on.md) has what they found, which has been mended.

**Minorities.** `bench workday --minority` on 8 cores, with the largest minority drawn at random. Each stayed away until a build had ended, and every build was right.

| kernels, part of the day | fault | draws | until every kernel ran again, s: least, median, most |
|---|---|---|---|
| 64, 25% | killed | 25 | 1.5, 2.4, 3.8 |
| 64, 25% | cut off | 27 | 3.0, 3.9, 5.4 |
| 256, 15% | killed | 37 | 1.5, 2.7, 4.1 |
| 256, 15% | cut off | 35 | 3.4, 4.3, 8.9 |

**The same on machines of 8 cores,** with `crash`, and more builds than they could do: 16 copies of a quarter of `build` on 8 hosts, and 8 on 4. All were right. Draws followed each other without a pause, so 77 to 95% of the offer was made.

| kernels, hosts, changes offered a second | fault | draws | until every kernel ran again, s: least, median, most |
|---|---|---|---|
| 64, 4, 500,000 | killed | 22 | 1.5, 2.0, 4.8 |
| 64, 4, 500,000 | cut off | 12 | 2.6, 4.0, 6.1 |
| 256, 8, 1,000,000 | killed | 20 | 1.7, 2.7, 6.5 |
| 256, 8, 1,000,000 | cut off | 13 | 3.5, 4.8, **10.5** |

The first two rows came before 0e46547, which mended [a bound that was too lax](../full-hosts.md#checkpoints). Before it the last two had 28 and 18 draws, of which the longest took **10.4 and 13.2 s**.
The one draw that is still over 10 s came while all 256 kernels compiled.

**Eight machines** of 8 cores ran 128 kernels under `workday`, with all its processes and builds and 600,000 changes a second. The packets between two were dropped, both ways and then one way, and `status` named the link after 2 s. Then five were destroyed,
one after another. The chip was whole after 29, 29, 30, 38 and 48 s, the last time on three hosts. 97% of the offer was made, and every build was right.

**Slow hosts,** at dbdddfc, on six machines as below. The wait is the longest of any client of another host, which with no fault was 1.5 s. All promises were kept, in 266,746 calls. [The journal](../slow-hosts.md) has two runs before it, of which one had waits of 6.6 s.

| fault | its kernels ran elsewhere after, s | longest wait, s |
|---|---|---|
| 60 ms more on a host's network; 500 ms more | 3.2; about 4 | 3.2; 4.3 |
| its network held to 2 Mbit/s | 4.5 | 4.1 |
| its disk held to 10 operations a second | 7.2 | 4.5 |
| all networks 30 ms slower | nothing moved | |

Earlier, **six machines** of 2 cores ran 48 kernels with `power`, and were broken from outside. `check --connect --load build,day --scale 0.04` on a seventh kept them saturated. The wait is the longest of a guest that moves from kernel to kernel.

| fault | what the chip did | longest wait, s |
|---|---|---|
| packets between two hosts dropped, both ways; one way | `status` named the link within 2 s | 1.7; under 1.5 |
| a disk held to 10 operations a second | the host's kernels ran elsewhere within 9 s, and were back about 12 s after it ended | 1.7 |
| 60 busy processes beside a host | within 8 s | 2.6 |
| its disk full | within 2 s; its instances came up by themselves afterwards | under 1.5 |
| all networks 30 ms slower; all disks at 100 operations a second | nothing moved | 1.2; 4.3 |
| a host frozen for 9 s | its kernels were taken over. One client took 5.3 s | 2.3 |
| all hosts lost power at once, four times, once in the midst of recovering | whole again 7 to 18 s after the hosts were started | |
| three hosts lost one after another: silently, destroyed, and the one that had been given the image | whole on the rest after 28 s each time | 3.1 |
| one came back with its old disk, and one with an empty one | each had its share after 18 and 23 s | 2.2 |
| a host drained | after 18 s | 2.4 |
| a fourth host failed, which we had not planned | whole on three after about 30 s | 7.2 |
| with one of three hosts down, twice four guests that take memory without end, on 8 GiB | each was killed with a message, another job lived, and Linux killed nothing. Such guests now wait for the host instead, if they are on both a stand-in's own kernels and those it has taken in | |
| two of three hosts down | a client said why it waited after 9 s, and `salvage` listed the jobs | |

The rows from the loss of power to the fourth host were one run of 670 s, with 584,901 calls, 1,261 withdrawals, 7,191 moves, 6 rounds of `build` and 16 of `day`. **All promises were kept,** and each host that was left held 885 to 887 job folders.
The rows above them are from two runs, of 465,456 and 316,097 calls, which the checker failed for promise 5 alone. In the first we had noted four faults before its clients had started. In the second a new job was refused while all hosts were down, which it now is not.

A chip of **one host** with 12 kernels really lost power seven times under `check --connect`, once two seconds after it had been started. All promises were kept, in 149,750 calls.

| on one machine | what was done | result |
|---|---|---|
| `check --hosts 5 --kernels 20 --load build,day`, on 8 cores | 35 faults of all ten kinds for hosts, and 431,935 calls. Slow and full hosts gave up their kernels in 0.5 to 6.9 s, and the longest call of another host's client took 4.8 s | all kept |
| the same with `--hosts 6 --kernels 24` and every kind of fault | A first run **broke promise 5:** a link to a host that had been added was not gone round. With that mended, its seed gave 55 faults, 12 steps of storms and 505,743 calls. A late host held up a client for 6.3 s | all kept |
| `check --hosts 5 --kernels 20 --load day`, seed 3418237559, after the above | lost, frozen, full and slow hosts and a broken link, and 135,380 calls. Kernels were given up in 0.7 to 5.6 s and back 11 to 21 s after the end, and the longest wait was 4.0 s. A first run found [a host that did not get well](../slow-hosts.md#getting-well) | all kept |
| `check --hosts 4 --faults old-host` | 34 folders put back or emptied while hosts changed | all kept |
| `TestOldHostsWhileHostsChange`, 4,000 seeds | 22,125 hosts put back, amid 36,950 changes | pass |
| `go test ./test -run RealStep -stride 1`, the ten scenes of short cuts | 7,994 SIGKILLs of a party or a keeper, at each stage of each message: blocks of descriptors, loans of ranges, names and bytes, reserves, pairs, offers, vacancies, modes and series | no promise broken |
| the same, for the scenes that were added later | 209 of the 210 SIGKILLs of a move between three hosts. Samples of the others: 182 for runs, reliance, the right to store, watches, loans of memory and durability `power`, and 24 for remote atomics | no promise broken |

[spec/README.md](../../spec/README.md#what-checks-each-protocol) says what checks each grant and each way of committing, and what does not.

## The last audit
This is the last at full size and on real hosts. [The audit from outside](#the-audit-from-outside) is of later code.

Commit **8f01c16**, built once from a clean checkout, with the translator on. The seeds were new, and no run was repeated. **No run failed.**
All but the real hosts ran within one hour on one busy 32-core machine, several at a time on separate cores. The simulator had whatever time they left idle.

| promise | what was counted, in the nine runs below | result |
|---|---|---|
| 1 | 8,019,131 calls on 56,319 objects; 44 rounds of `build`, whose 4,550 objects equal qemu-user's; 211,538,366 changes of `day` | kept |
| 2 | 27,990 unmaps, protections and revokes, which refused 264,796 uses | kept |
| 3 | 165,127 moves that a thread asked for and got, and 35 that were refused, besides the balancer's and those of the loads | kept |
| 4 | 352 cuts. The last change on a minority side was sent 1.37 s into one | kept |
| 5 | 770 faults, and 425 steps of storms | kept |
| 6 | every one of those calls, by 8,167 clients | kept |

```
rookery check --kernels 64 --load build,day --scale 0.05 --duration 10m    # the fourth row
```

| kernels | seed | seconds | rounds of load | calls | objects | withdrawals / uses refused | own moves / refused | last change behind a cut | faults + steps of storms | result |
|---|---|---|---|---|---|---|---|---|---|---|
| 5 | 3287565153 | 774 | 5 `build`, 10 `day`, 1 `thrice` | 208,670 | 855 | 437 / 4,152 | 2,541 / 0 | none | 110 + 61 | all kept |
| 9 | 3206227820 | 614 | 17 `build`, 26 `day` | 526,954 | 2,977 | 2,065 / 20,380 | 10,825 / 5 | 1.37 s | 114 + 58 | all kept |
| 16 | 2664860124 | 699 | 23 `day`, 82 `hotpage`, 74 `migrate`, 70 `revoke`, 1 `thrice`, 38 `unmap` | 519,583 | 3,232 | 1,714 / 15,844 | 9,737 / 1 | 1.30 s | 120 + 49 | all kept |
| 64 | 2943811740 | 620 | 6 `build`, 14 `day` | 904,865 | 5,921 | 2,186 / 20,901 | 13,032 / 5 | 1.33 s | 96 + 44 | all kept |
| 256 | 2537332293 | 627 | 5 `build`, 10 `day` | 1,283,445 | 9,181 | 4,288 / 40,635 | 26,230 / 4 | 1.32 s | 78 + 48 | all kept |
| 256 | 2711925866 | 495 | 16 `day`, 9 `grind` | 1,409,904 | 11,024 | 6,081 / 56,106 | 35,421 / 3 | 1.27 s | 78 + 46 | all kept |
| 256 | 504289699 | 548 | 6 `build`, 8 `day` | 1,221,162 | 8,429 | 4,031 / 39,907 | 24,984 / 7 | 1.30 s | 67 + 38 | all kept |
| 1,000 | 156665455 | 635 | 5 `build`, 3 `day` | 1,056,504 | 8,193 | 4,000 / 37,357 | 23,939 / 2 | 1.17 s | 55 + 39 | all kept |
| 1,000 | 479681365 | 574 | 3 `day`, 4 `grind` | 888,044 | 6,507 | 3,188 / 29,514 | 18,418 / 8 | 1.12 s | 52 + 42 | all kept |

- **Size.** The loads were at `--scale` 0.02 on up to 16 kernels, 0.05 on 64, 0.1, 0.05 and 1 on 256, and 0.01 on 1,000. Below 1, a round of `build` made 67 objects. The seventh row is at full size: a round is the ten
  builds, or 40,000 processes that are offered 2 million changes a second for 10 s. Every run forced the balancer's moves, at 5,000 a second times its scale.
- **Cores.** In the order of the rows, they had 4, 5, 4, 5, 7, 12, 24, 8 and 8.
- **Disks.** The first four had their state on ext4, and the rest in memory. The second had `durability = "crash"`, and the rest `"power"`.

**The soak,** `rookery check --kernels 16 --load build,day,grind --duration 1h`, is not in the sums above. It had 6 cores, and its state on ext4. Weighed once a minute, the chip
took at most 2,502 MiB of memory and 281 MiB of disk in the first half hour, and 2,981 and 273 in the second. The medians of each ten minutes were 1,374, 2,104, 1,810, 1,880, 1,972 and 2,086 MiB of memory.

| kernels | seed | seconds | rounds of load | calls | objects | withdrawals / uses refused | own moves / refused | last change behind a cut | faults + steps of storms | result |
|---|---|---|---|---|---|---|---|---|---|---|
| 16 | 519942082 | 3,624 | 62 `build`, 114 `day`, 134 `grind` | 2,688,470 | 15,330 | 7,762 / 74,386 | 43,304 / 23 | 1.36 s | 669 + 382 | all kept |

**The checker of these runs, and of the real hosts, had a hole:** it would have passed a `link` that wrongly failed with EINVAL ([the journal](../audit.md#the-fourth-audit)). It was mended afterwards, with no
change to the system. Then only three runs of three minutes were made, with no load, on 5, 64 and 256 kernels (seeds 4009993913, 2123882440 and 4279058301). Their 1,910,762 calls kept every promise.

### Faults that are aimed
On real processes, with the state in memory. [The journal](../faults-on-real-processes.md) says how they are done. A reboot here is a new boot id:
the host's cache stays whole.

| command | faults | result |
|---|---|---|
| `rookery bench survive --quick` | on 256 kernels, 12 each of SIGKILL, SIGSTOP, an emptied disk, an old one and a corrupt one. 59 take-overs | 12 runs of the ten builds equal qemu-user's, and 1,631,000 lines of stdout are in order |
| `go test ./test -run RealStep -stride 1 -timeout 1h` | 4,592 SIGKILLs on 8 kernels: each party, at each stage of each message of three kinds of move, a revoke and two kinds of unmap, restarted at once or left down | no promise broken |
| `go test ./test -run 'ResumeUnderLoad\|RefusalNames\|RefusalAfter\|FullDiskStops\|BuildUnderFaults'` | all killed, or `down`, with and without a reboot; two bad disks of five, and three; a reboot with nothing synced; one full disk; each instance in turn under a build | the job resumes, or `up` names the disks; nothing confirmed is lost |
| `go test ./test -run Planted -planted` | ten planted bugs | each is found by the first run of `check` |

### The rest of what the documents promise
[The journal](../audit.md) says what these tests do, and what they found before.

| promise | what was done | result |
|---|---|---|
| 1 to 5, through faults that overlap, lost power and full disks | `TestChaos`, seeds 12,000,000,001 to 12,000,100,000; the kernel's `TestInvariants`, 6,800 seeds | pass |
| the same, with backups that are far behind, and with no load | `TestLaggingBackups`, 1,360 seeds; `TestIdleChipHeals`, 68,000 | pass |
| each protocol by itself | the other seeded tests, with 1.18 million seeds in all | pass |
| 1, for sockets, signals, futexes, `exec`, locks, timers, terminals and copying back; 6, for stderr and any exit status; `status` answers during faults | `-run 'Harried\|CopyBackUnder' -harried 15`: 992 runs of guest cases, and jobs that fail, through 547 faults; 29 copies, each with a fault | pass |
| a client that is unheard for two minutes loses its job (the rule at that commit), and no other does; `--timeout` behind a cut | `-run 'Unheard\|TimeoutBehind' -expiry` | pass |
| programs see one machine | `thrice`, as a load, and against Linux in `TestStoriesComeOutAsOnLinux` | the same at every step |
| a guest cannot halt a kernel | `grind`, as a load, and 530,700 wild calls in `TestGrind`; damaged programs, wild clones and signal frames | no halt, and no hang |
| a kernel's `memory` is a limit | `TestHogs`: 29 ways to take 32 MiB | the largest instance had 109 MiB |
| a guest reaches nothing of the host, or of another's memory | wild addresses in translated code; new memory; links in copy-back | pass |
| frames are checked for shape, and repeats are dropped | 2,337 calls with 2.3 GiB of noise and of spoilt or replayed frames, beside `check` | all kept; no job ran twice |
| the same, for numbers that name nothing | `TestLiar`: 118,150 frames with one number changed | none indexed past a table; see Lies, below |
| a host without the key is refused | 3,394 calls without it, beside `check` | refused; all kept |
| `web` needs its token, and `--gdb` reaches one job | 162,258 requests and 1,261 sessions of noise and of numbers at the edges | none got in; no instance was harmed |

### On real hosts
Five virtual machines with 2 cores each ran 20 kernels with durability `power`, while they were broken from outside. Four began with an
empty store. `rookery check --state` ran on a sixth that could reach both sides of every cut ([the journal](../many-hosts.md#faults) says
how), and beside it one build after another of two Luas and a zlib, whose outputs had to equal those of an undisturbed run on the chip.

The 20 faults were: a host cut off, and two at once; six one-way cuts in which one host or two heard everybody and were not heard, and one the other way; a host
paused; three that lost power and their unsynced writes; the host that had been given the image destroyed, and replaced by an empty one; a disk held to 20 operations a second;
a network with 10 ms of delay, 10 ms of jitter, 2% lost, 2% reordered and 1% doubled; one clock an hour ahead and another an hour behind; and three times all hosts losing power at once.

| seed | seconds | calls | withdrawals / uses refused | own moves / refused | last change behind a cut | longest stall by a fault of one host | builds, all right | result |
|---|---|---|---|---|---|---|---|---|
| 245800569 | 622 | 415,255 | 1,239 / 12,408 | 7,300 / 7 | 0.97 s | 12.2 s | 18 | all kept |

**One slow disk held up a client of another host for 12.2 s** of the 20 that it was slow. Promise 5 sets no bound, but the audit before saw 1.8 s, on larger hosts, and we have not
looked into why. The longest stall by any other fault of one host was 2.4 s.
A cut is noted a few tenths of a second after it is in force, so the sixth column errs low by that much. Afterwards a job copied back 200 files, and its host lost
power within a second of the command's return. All were whole.

### Not audited
- **`day` and `build` at full size for more than nine minutes,** or on a real disk. Nor the rest of the [target](../../docs/workloads.md) under faults: 128 GiB of guest memory, a million files, 32 hosts.
- **A real loss of power on a chip of one host,** which was tried [only later](#carrying-on-under-load). SIGKILL leaves the host's cache whole, so a missing sync passes there.
  Not tried either: faults on more than six hosts, and durability `crash` with a real reboot.
- **Lies.** An instance, or anybody who can open its socket or has the key, is trusted. One false count in a frame can halt a kernel, or crash an instance. A job is root unless it asks not to be, so
  one can signal another, open its files outside `/job` or use up its kernel's allowances.
- **Promise 4 for guests that were already running** behind a cut. Only the simulator times those; `check` times calls that clients send.
- **What `check` does not ask.** Its clients never truncate a mapped file, or revoke a right under a call that is blocked or a lock that is held. A `link` that gives EEXIST
  need not have found its file. Through a move they carry no pattern in ten integer registers, `fcsr` or a signal mask.
- **Faults with `pace`, with the interpreter alone, or on a host that is not x86-64,** on real processes.
- Figures of speed, Slurm, systemd, and what gdb and the reports show.

Any later change to the kernel, the replicas, the instances or the core needs the audit again. [The journal](../audit.md#earlier-runs) has the earlier ones, and their failures.

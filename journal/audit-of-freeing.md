# An audit of the freeing of files

A model that had written none of Rookery's code held it against [the promises](../test/audit/PROMISES.md), to which it added P51 to P56. The host's load was 70 to 280 throughout.
Up to the find below, it ran 34 of the 72 scenes, and the control `no-sync`: 46 runs, with 643 faults and 425,510 calls. The seeds were 810801 to 811001.

## Freeing lost nothing
`sleeper.c` holds files in five ways without reading them, and the host removes them and the program. 734 such jobs slept through up to 12 censuses, and then gave the right sums.

| fault | times |
|---|--:|
| a disk, or two with five seats, copied before or amid a census and put back after it, while other seats are killed | 118 |
| a loss of power around a census, and `image prune` before `up` | 28 |
| a backup restored after its jobs' programs had been freed | 19 |
| clients stopped for two censuses | 9 |
| two of five hosts lost with their disks, with and without pruning | 25 |

Fourteen ended with 125 and named a removed file, as the manual says after the loss of a folder's server.

**Can the scenes tell?** A build that keeps only held files hung at the first fault. A build with one checkpoint in place of two lost a file at its 17th old disk, copied amid the census, and the chip would not start.
So the second checkpoint is needed outside the model too. But that build passed another 35 old disks, and 118 passes are only moderate evidence.

## A wrong answer: a write through a new hard link
`hosts-sharing` broke P37: a `--connect` job went on reading old bytes. The host had linked a file, written through the new name, and removed that. It needs no fault, and a build from before freeing does it too.
Linux sends no event for the first name. The server made up for that by looking again at the last 128 files that it had fetched, but left out those that it had fetched unasked.
The first guess was the move of the directory that came with it. That did not reproduce.

Those files now have a list of their own. And a new link marks the file's other names, however long ago they were read. Each part has a test that fails without the fix.
With six such clients the scene had 11 wrong looks in 2,160. With the fix, three scenes had none in 11,120.
By the code, a link that the server never sees can still hide a write to a file that is on neither list. Four tries to show that with a local job all got the right bytes. It was not tried with `--connect`.

## A file that stayed
Twice in 299 tries, three censuses left a collected job's program. The first guess was a lease that an outside client had failed to end, but the second case was on one host.
It reproduces with no fault under `least_moves`: the last forced migration stays as the base of the next delta, and a census finds the hashes in it.
The auditor first loosened the rule to one program for each kernel, and wrote that limit in the manual. That was the wrong way round: the rule has been restored, and a silent series now lapses.

## Promises that had no check
| | |
|---|---|
| P42, rot | kept through 10 faults |
| P43, delays | A change by the host and the job's answer took a median of 17 ms, or 241 ms through a file that stays open |
| P44, memory | At most 363 MiB of 384, after a host was removed |
| P45, counts | 132 reports had exactly 200,000,004 instructions, under faults |

## The audit's own errors
- The first `travels` read the wrong field of the report.
- One run saw a `SIGCONT` that nobody had sent. The shell that started the audit ended in that second, with clients stopped, and Linux continues an orphaned group.
- `folders` fails if `kill-servers` goes on to kill a host just as `crowd` starts a job there. The refusal is right. This is not mended.

## Not checked
P11, P12, P26, P50 and P56; P55 with a host that races; and what the list marks "in part".

## `check` on 1,024 kernels
It failed in `--load day`, with `EMFILE`. That was Linux's answer: `day.c` keeps a pipe for each kernel, under a soft limit of 1,024. It now raises that limit where it must, so nothing changes up to 1,008 kernels. With the same seed every promise was then kept.

## The whole audit at once
At e25b37cd, with seed 440217 and at a load of up to 680: 53 scenes, 738 faults, 545,156 calls and 3,573 jobs. P44 was not tried, and some scenes had no time for all their faults.
One call broke P29. In a live folder, a `link` into a removed directory gave `ESTALE` for `ENOENT`, since it took the missing directory for the old name's. That needs no fault, and 54df3ffc does it too.
It is fixed, with `TestNoNameIsMadeInARemovedDirectory`.

## A heartbeat with a context
`TestLiar` once bent an answer to a heartbeat so that it had a context of one byte. Raft reads eight there, and the instance crashed. No seat asks Raft for reads, so such a heartbeat or answer is now dropped.

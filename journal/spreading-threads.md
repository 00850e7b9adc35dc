# Threads leave their process on trial

[teams.md](teams.md) and [false-sharing.md](false-sharing.md) have the next attempt, which replaced the policy that is described here.

## The problem
Threaded tools were slower on many kernels than on one. `rookery bench toolchains` shows it. Every new thread left at once if its kernel had other work, and each
came back by itself when it had fought for long enough. By then the damage was done, and it lasted: a thread's heap stays in the arena of the kernel where it
was mapped. An lld that had been gathered made 33,259 calls of `mprotect` to another kernel, one for each 4 KiB, and mold asked for 100,000 empty pages one by one.

Figures are single runs on a quiet 8-core VM, with durability `instance`, unless it says otherwise. That machine drifts by a fifth, and a binary's first runs make
translations, so trust the counts more than the seconds. "Small" is `--scale 0.5`.

| | one kernel, before and after | before (4f20ba8), 16 kernels | after, 256 kernels | qemu-user | messages, before and after |
|---|--:|--:|--:|--:|--:|
| lld | 9.4; 6.6, 6.9 | 16.2 | 8.0, 8.1 | 7.6 | 552,000; 5,300, 2,100 |
| mold | 5.7; 6.4, 6.1 | 11.7 | 6.4, 6.9 | 3.5 | 437,000; 3,700, 2,700 |
| `git status` | 0.25; 0.20 | 2.5 | 0.28 | 0.31 | 47,800; 116 |
| `git grep` | 1.2; 1.5 | 5.2 | 2.1 | 0.83 | 41,500; 2,700 |
| ThinLTO, small | 8.1 | | 7.3 | 16.2 | 69,000 |
| Go, small | 59 | 47.8 | 50.8, on 16 | 58 | 1,438,000; 275,000 |
| cargo | | | 229, on 64 | 276 | 900,000 |

On 32 quiet cores, a little before the last change to slow start:

| | one kernel | before | after | qemu-user |
|---|--:|--:|--:|--:|
| `xz -T16`, 32 MiB of sources | 26.4 | 6.0, 6.1, 5.6 on 64 | 4.8, 4.7, 6.8 on 64; 4.3, 4.4 on 256 | |
| ThinLTO | | | 49.6 on 256 | 30.1 |
| lld; mold | 6.4; 4.0 | | 11.4; 5.2 on 256 | 7.1; 2.7 |
| `hotpage` unpinned, million adds a second | 694 | 592 | 758 | |

**The aims are not met.** We wanted at most 1.1 times one kernel's time: on 8 cores mold and ThinLTO are about there, lld is at 1.2 and git at 1.4. On 32 cores lld
was at 1.8 with only 1,500 messages, and we do not know why; that run was its second, and the one on one kernel its third. No tool is twice as fast as under qemu-user.

## What was tried, in order
| step | what was seen |
|---|---|
| The home keeps a score for the whole process, and gathers it when that is lost (22cde4d) | `git status` 0.43 s. But all threads had left at once, so the home stood idle. A trial that was allowed 50 ms lost 200 to 800, and ThinLTO failed each before its threads had their pages |
| Pages that are fetched ahead come in one message, and a growing heap is lent its next megabyte (db03f88) | mold's messages fell from 207,000 to 10,400, and lld's from 37,000 to 7,400 |
| Threads leave as in TCP's slow start (1eefaa4) | The home goes on computing, so a trial costs little. mold went from 10.1 s to 7.6, and small ThinLTO from 15.7 to 10.9 |
| A gathered process recalls its arenas whole (7369821) | Its threads had been fetching pages back one at a time, at about 0.75 ms each. No gain in seconds could be told from the noise |
| Waits for a page's first touch are not held against a trial, and time is judged by the kernel's own speed (3476416) | Small ThinLTO passed its trial, and took 7.3 s |
| Gathered threads get eight slices in a row (e8963a1) | With no thread ever let go, small ThinLTO took 10.9 s on 16 kernels and 8.8 on one: 16 threads took turns at one core's caches. Now 9.4 |
| A process earns a thirty-second of its time for trials, not a sixteenth | Go's compiler took 21.5 s on `runtime`, 19.3 with no trials, and 18.2 on one kernel. So trials cost about twice what the score showed |

**Wrong guesses.** We took a tick for a nanosecond, and these tools run at 0.85 to 1.7 ticks in one. And slow start at first waited for silence from all members before it sent
another thread: one that had left and mostly slept kept all the others at home. `TestWorkersThatShareLittleSpreadWidely` showed that.

A kernel that keeps asking for attributes is now granted each directory whole (`fs/scan.go`). That is for a tree whose home is another kernel, which `toolchains` does not
have. It is measured only in messages, by its test: at most 1,536 for 8,192 files.

## Offers, vacancies and errands
Each was switched off in turn, for `unmap --scale 0.1` on 64 kernels. These are unmaps a second, in two runs.

| | touched by 4 | touched by all | the mix |
|---|---|---|---|
| all on | 18,300; 18,400 | 985; 951 | 51,600; 47,000 |
| no offers | 10,000; 9,800 | 643; 627 | 33,600; 34,800 |
| no vacancies | 11,100; 11,900 | 576; 639 | 35,900; 37,600 |
| no errands | 11,100; 12,100 | 656; 733 | 32,400; 33,800 |

All three pay there, so all stay. They were not switched off for `toolchains`, where they have little to do: offers were about 0.1% of the messages of a whole ThinLTO link
before these changes, errands 0.8% after some of them, and holes were never among the commonest.

## What is left
- **One page holds ThinLTO back.** It took 47,000 of 83,000 faults: all threads keep reading it, and now and then one writes it. `xz` has such a page too, with its
  workers' locks. Grants smaller than a page, or updating readers' copies in place of recalling them, would mend that. Neither was built.
- **A large process keeps losing its window on memory** ([windows-on-memory.md](windows-on-memory.md)), also on one kernel: lld lost it five times, and ran over half of its time on the TLB.
  A view may now stake more on a new window the longer it has waited, and gets one when its process is gathered. We could not tell that either gained anything.
- cargo and Go wait for single compiles of large packages, whose threads share too much to gain from another kernel. There the translator sets the speed.
- An arena's home never moves, so a gathered thread's futexes and unmaps may still be another kernel's.

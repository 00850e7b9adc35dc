# Freeing files of the store beside a running chip

## The problem
A chip kept every program and file that it had ever been given ([d4](bugs/d4-job-files-leak.md)), and `image prune` refused while any chip existed. One store reached 18 GB in a day of `run`, `bench` and tests.
That store was gone before it could be examined. Another had, after 35 minutes of tests by nine builds, 3.8 GB of translations, 3.1 GB of objects, 1.3 GB of the rig's, and 15,000 links to chips. Only the translations had a bound.

To free a file, three things must be known: that no kernel names it, that no replay will, and that nobody is about to.

## Does a kernel name it?
| option | verdict |
|---|---|
| Count references in the kernel | Not built. Hashes are in some twenty structures, on the quick paths, and in every migrating process. One missed count loses a file |
| Walk the state by its types | Not built. It stops the kernel for as long as the walk takes, and does not see into messages that are on their way, which are bytes |
| Expire what has not been read for a while | Wrong: a job may sleep for a month with a file mapped |
| **Search checkpoints and messages for the hashes** | Chosen. A hash is 32 random bytes, so it is as good as a pointer to a conservative collector. No kernel code takes part, and new state is covered unasked |

The first plan overlooked that messages are compressed, cut in pieces and sent as deltas. They are now expanded, and a hash is known by words from the middle of either half.
A look at every byte went at 130 MB/s for 1,000 files and 26 MB/s for a million, on a loaded host. With marks at four offsets and a look at every fourth byte, it is 390 and 74 MB/s.

## Will a replay want it?
A checkpoint on every seat is not enough. An old copy of a disk can come back, catch up by the entries that the leader keeps in memory, and then lead from its old checkpoint. It can also tie in a recovery.
A floor in the log would have closed that, with new rules for voting and for recovery. **A second checkpoint** does it with none: a disk that lacks the first ends before the second, and the seats then drop the entries between.
`spec/census` finds the fault in each of seven simpler versions.

A backup of the whole state folder cannot be reasoned away. On one host it had its second copies already. Hosts with stores of their own now keep those too, which doubles what jobs' files take there.

## Is somebody about to name it?
- A period of grace would have been simplest. But a paused client would lose its job, and `prune` would free nothing that is recent. So clients and folder servers *hold* files, in files that they lock. Only clients outside have leases, which they end themselves.
- A folder of objects for each chip would have spared all agreement between chips. It was not built, since every path between hosts would have needed two stores.
- A lock between holders and the remover would let one stopped process hold up every job on the store. So the remover works through a link, which a holder takes away after a second.
- Older releases make no claims. Their lock on the store bars all removal, and a link that passes for a chip bars their `prune`.

Instances also had to forget: they kept each file mapped, open and translated, and would have put it back. A mapping now goes with the last reference to it. So a tree's names are copied out, where they used to point into the index.
A test that wanted no mapping left failed in one run of four. The likely cause is that an idle core keeps the texts of its last processes, which is bounded. The soak counts mappings instead.

## Costs
On eight quiet cores, against the build before, twice each. Other changes came in between, and `exec true`, which holds nothing, shows their part.

| | before | after |
|---|--:|--:|
| `exec true` | 18.8, 18.7 ms | 19.9, 20.5 ms |
| `exec` of a program of the host's | 21.5, 26.6 ms | 22.8, 23.1 ms |
| the same with `--dir` | 27.7, 27.5 ms | 30.2, 30.5 ms |
| `run` on three kernels | 58.0, 57.0 ms | 59.9, 59.8 ms |

`image prune` beside an idle chip of 256 kernels takes 1.7 s. A census beside the typical day was not timed. It is due there only after 2 GiB of new files, and never comes unasked on a temporary chip.
At first the image counted as new files, so a new chip took a census within seconds, which cost a benchmark 4%. The soak has no image, and did not show that.
Ten jobs on a folder of 100,000 files now keep 4 KiB each.

## The soak
`test/audit/soak.py --calm 10 --clients 12`: eight kernels, on a host that others kept at a load of 50 to 110. Each row has the medians of ten looks.

**The first run** was stopped at 7,400 jobs. The folder server had 535 MB and 2,041 descriptors, since each past folder kept a server for ten minutes. At most 64 do now.
Censuses were also too rare, at one fiftieth of the time: one freed 420 MiB. A server's list of the files that it had read only grew, which was found by reading.

**The second** got 100,000 right answers in 1,270 s, through 110 faults and 26 censuses, and failed on two counts. Files went from 8,556 in the second quarter to 11,346 in the last: a folder that was removed after its job left its record, 5,670 times.
The median time went from 80 to 147 ms. It had been 130 to 230 ms in the first quarter, so the host's load is the likelier cause, and is now printed too.

**The third** got 100,000 right answers in 1,030 s, through 91 faults, of which 14 were losses of power, and 26 censuses.

| jobs | memory, MiB | descriptors | mappings | state, MiB | store, MiB | files | median, ms | load of the host |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 4769 | 516 | 2256 | 2453 | 322 | 90 | 3873 | 106 | 81 |
| 9756 | 570 | 2667 | 3000 | 424 | 170 | 6122 | 136 | 100 |
| 14771 | 593 | 3359 | 3818 | 463 | 201 | 7061 | 88 | 71 |
| 19765 | 606 | 2984 | 3444 | 465 | 222 | 7898 | 80 | 62 |
| 24773 | 551 | 2368 | 2524 | 395 | 199 | 6646 | 78 | 56 |
| 29770 | 604 | 2874 | 3139 | 417 | 164 | 6442 | 45 | 48 |
| 34767 | 639 | 3626 | 4186 | 449 | 193 | 7305 | 44 | 48 |
| 39763 | 677 | 3463 | 4048 | 459 | 206 | 7280 | 72 | 60 |
| 44762 | 555 | 2041 | 2080 | 377 | 204 | 6398 | 132 | 89 |
| 49766 | 640 | 3168 | 3746 | 448 | 154 | 5604 | 102 | 95 |
| 54760 | 616 | 2554 | 2840 | 435 | 199 | 7095 | 143 | 76 |
| 59769 | 633 | 2970 | 3564 | 483 | 203 | 7127 | 111 | 105 |
| 64762 | 638 | 2704 | 3020 | 365 | 142 | 5234 | 92 | 84 |
| 69768 | 590 | 2132 | 2185 | 407 | 192 | 6752 | 109 | 81 |
| 74761 | 608 | 3154 | 3512 | 466 | 224 | 7692 | 67 | 65 |
| 79762 | 643 | 2584 | 2878 | 430 | 202 | 7248 | 84 | 72 |
| 84775 | 653 | 3393 | 3861 | 426 | 164 | 6420 | 54 | 75 |
| 89774 | 648 | 2297 | 2596 | 435 | 184 | 6698 | 134 | 95 |
| 94758 | 594 | 2376 | 2749 | 443 | 188 | 6719 | 186 | 109 |
| 99754 | 614 | 2620 | 3046 | 434 | 147 | 5626 | 138 | 109 |

Memory, descriptors, mappings, disk and files are flat. **The run still failed for its latency,** which went from 72 ms in the second quarter to 134 in the last, as the load went from 56 to 95.
At like loads it is alike: 88 ms at a load of 71 early and 84 at 72 late, 136 at 100 and 134 at 95. It has not been run on a quiet host. Translations have their own bound, and are left out of the table.

**Five hosts,** with half of the clients outside, were stopped for want of time after 5,880 right answers, 41 faults and 10 censuses. From 2,000 jobs to 5,000 their stores had 299, 256, 262 and 299 MiB.

## Small disks
Room for writing over stored pages was set aside up to 96 MiB a kernel, on each seat. With 16 MiB, a disk of 1,000 MiB takes 168 MiB of noise in place of 105, and then 30 MiB of overwrites in place of 34.
One of 500 MiB hardly gains, from 53 MiB to 56: there the logs have a quarter, and files that are still in memory count twice.

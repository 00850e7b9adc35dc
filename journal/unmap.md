# An unmap asks the holders, all at once

## The problem

After `munmap`, `mprotect`, `mmap(MAP_FIXED)` or a truncate returns, no thread on any kernel may use what it took away. Popcorn Linux
unmaps by 63 round trips in a row. We asked for no message when the range is private, and at most 2k + 4 when k other kernels hold it.
[revoke.md](revoke.md) has the same question for capabilities.

| | messages | hops in a row |
|---|---|---|
| caller at the home, nobody else holds any of it | 0 | 0 |
| caller at the home, k kernels do | 2k | 2 |
| caller elsewhere | 2k + 2 | 4 |

`TestChangeAsksEachHolderOnce` asserts these on 64 bare kernels, and that no other kernel hears anything. `TestMessagesOfAChange` asserts the
first two rows for all four calls on 64 real instances, by the chip's own count, with k = 0, 4 and 63. A holder is a kernel with a page of the
range, or with a copy of a mapping that overlaps it: mappings are granted whole. A truncate that ends inside a page that another kernel owns
costs one message more, which brings that page home.

## Everyone, the holders, or a tree

All three are switches in commit 49dee6b (`vm/experiment.go`), and gone in the next. The tree has 8 branches. Each was run on 64 real
instances, with the variants taking turns, on a shared 32-core host with a load average of 190 to 710. Times rank the options and no more.

One unmap on a quiet chip (`experiments/unmap-fanout/fanout.c`). Each figure is the median of 30, in milliseconds, and there were three runs.

| holders | ask all 64 | ask the holders | the holders, through a tree |
|---|---|---|---|
| 1 | 18.2, 18.9, 16.6 | 0.56, 0.65, 0.64 | 0.48, 0.56, 1.0 |
| 4 | 20.3, 17.5, 15.1 | 2.2, 2.9, 1.7 | 2.0, 2.1, 1.9 |
| 63 | 19.0, 20.5, 12.4 | 21.9, 18.4, 10.8 | 23.1, 17.8, 14.2 |

A storm, in which 64 threads map, touch and unmap at once: `rookery bench unmap --scale 0.02 --durability crash`. Messages and commits are for
each region, and include those of touching it and of faulting on it afterwards. Asking everyone took minutes, and was run once.

| regions | | ask all 64 | ask the holders | through a tree |
|---|---|---|---|---|
| private | a second | 433 | 51,148; 61,785; 60,973 | 49,669; 61,032; 71,148 |
| | messages | 126 | 0.03 to 0.04 | 0.03 |
| | commits | 8.8 | 0.02 | 0.01 to 0.02 |
| touched by 4 | a second | 356 | 374; 1,154; 1,015 | 420; 819; 1,482 |
| | messages | 143 | 23 to 24 | 23 to 24 |
| | commits | 21 | 14 to 16 | 14 to 16 |
| touched by all | a second | 71 | 23; 94; 82 | 20; 48; 95 |
| | messages | 465 | 480 to 481 | 477 to 482 |
| | commits | 238 | 246 to 260 | 252 to 268 |

The few messages of private regions are the threads' barriers, not the unmaps. With up to 8 holders the tree *is* the flat recall, so those rows show the noise.

**The recall is flat.** Asking everyone makes the common case, a private region, over a hundred times slower. The tree saves no message and no
commit: every holder pays its own either way, and all that leaves the home in one step shares one. It is also unsafe, since a relayed recall
can overtake a grant that went straight from the home. The model's variant `RecallOvertakes` fails in five steps.

## The storm: what is around the unmaps

The mix ran at 17,000 a second, and the bar is 100,000. One round of it is 32,000 unmaps, so it may take 320 ms. Counting showed that the recalls were
the smallest part. In a round each thread made 50 unmaps that ask anybody, but about 450 round trips to *read* others' regions, and 450 more to be told
that they were gone. Recalls reach a kernel together and share commits; those do not. And there are three barriers.

All figures here are from quiet 32-core hosts, in several sittings, while commits themselves were also being made cheaper. Each pair is from one sitting.

| design | commit | scale | the mix, a second | messages an unmap | host CPU, s |
|---|---|---|---|---|---|
| every fault asks | b5725d4 | 0.3 | 23,923 | 6.64 | 69.5 |
| offers and holes | 6e0f558 | 0.3 | 42,864; 45,707 | 2.7 | 21.0; 20.4 |
| the same | 0dcf84b | 1 | 42,077 | 2.81 | 70.9 |
| and loads and atomic operations go to a crowded page's home | as 4b04416 | 1 | 39,523 | 2.93 | 76.5 |
| only atomic operations go, in batches; readers get copies | as 2e2d0ad | 1 | 84,053 | 2.82 | 67.0 |
| and two faults of tuning mended | 6b21d81 | 1 | 72,364 with no translations on disk; 97,431 | 2.76 | 77.5; 58.1 |

**The bar is missed, narrowly.** The rest of the check holds at 6b21d81: private regions 2.5 and 3.2 million a second; the median unmap that all 64 touched 6.12 and 5.40 ms,
which is 4.8 and 4.9 times a four-sharer's, at 2,092 and 2,718 a second (it was 250); `revoke`'s median 3.4 ms wide and 4.1 ms deep, at scale 0.2.

**Offers** (`vm/offer.go`). A kernel that keeps fetching small mappings is sent the next ones with their bytes, and after four arenas asks all the others at once.
Plain read-ahead would make it a holder of regions that it never touches, and every four-sharer's unmap an unmap for all. So an offer is withdrawn once, and
only what was touched becomes a grant.

**Holes** (`vm/vacancy.go`). A kernel that has faulted on an unmapped address keeps what is later unmapped under it as a hole, under a grant that the next `mmap` nearby
recalls. We did not build leases by the clock, which need no recall: they would make a right answer depend on two hosts' clocks.

**Central pages** (`vm/errand.go`). With those, only 9 cores were busy. A timeline of the phases (`experiments/unmap-fanout/timeline.patch`) showed 750 ms a round, and
we blamed the barrier's own 128 hand-overs in a row. Sending each load and atomic operation to the page's home ends those, and gained *nothing*. The guess was wrong:
the linker had put the barrier on one page with the seed and the other globals, which every thread reads all the time. Each such read came after a write, was guessed
to need ownership, and queued behind 63 others. Now the home keeps such a page, readers get copies, and all atomic operations that have come are done after one recall.
That is the case that [hot-pages-options.md](hot-pages-options.md) had left unmeasured.

**The two faults** came from counting messages by kind in each phase. The search for a hole stopped at a small one inside a large one, so three kernels asked 40 times in a row.
And a kernel that lagged behind one recall was taken to have no use for holes.

**What is left.** At 84,000 a second a round's 380 ms were about 165 of unmaps, 70 of reading, 80 of faulting and mapping again, and the rest barriers. In a profile on
a shared host, the kernels themselves take 27% of the CPU (all of package vm's faults 5%); reading sockets takes 30%, and Raft, the log and sending 32%. Two thirds
of the messages are the recalls themselves. The one way that we know to save those is to take back, at the first unmap, all that a kernel holds of the arena. We did not
build it: it makes most unmaps local only in a storm, and makes each sharer fetch again whatever it still uses.

## How we know it is right

- `spec/pages` visits every state of one page and its mapping, three kernels and two migrating threads: 16 million states in CI, and
  301 million more with `-larger` (`spec/README.md`). Twenty-five wrong variants fail.
- `TestEverythingAtOnce` mixes every protocol, with fork, mremap, truncate, futexes and exit, against a plain model of memory. 80,000 seeds passed at 6b21d81.
  Of 13 planted bugs it finds 11 within 3,000 seeds; a story and the model catch one each of the others.
- `internal/kernel/vm/testdata` tells races of pages as stories, and `internal/kernel/testdata` seven of migration, with real threads.
- `TestEveryLoadSeesTheLastStore` delivers messages in random order, and audits every kernel after every step.
- `guest/tests/races.c` has 16 users hop between 64 real kernels without pause, while their rights are taken one by one. A race is one right
  taken from one user, which then tries it again. Each case ran as

      rookery run --kernels 64 -e RACES=340000 -e USERS=16 ./races CASE

| code | case | races | uses after the call had returned | migrations | messages | seconds |
|---|---|---|---|---|---|---|
| 5d6781d, before the fixes below | `munmap` | 340,480 | 0 | 734,463 | 17,772,047 | 1,041 |
| | `mprotect` | 340,480 | 0 | 763,927 | 18,732,071 | 1,085 |
| | revoke | 340,480 | 0 | 1,742,064 | 39,989,478 | 1,611 |
| b832373, after them | `munmap` | 340,480 | 0 | 526,961 | 13,590,339 | 353 |
| | `mprotect` | 340,480 | 0 | 560,489 | 14,131,972 | 372 |
| | revoke | not finished | 0 | 1,038,663 | 25,952,510 | 1,001 |
| 65509c9, with all the short cuts, on 6 cores | `munmap` | 340,480 | 0 | 290,446 | 4,557,433 | 55 |
| | `mprotect` | 340,480 | 0 | 273,743 | 5,587,759 | 78 |
| | revoke | 340,480 | 0 | 832,703 | 17,339,105 | 283 |

The first three make 1,021,440 races, and so do the last three. The host was shared, and busier for the first. The sixth run was given 1,000 seconds and used them up, with 91% of
its state changes made. Its hops for each change were fewer than in the runs that finished, so it seems to have been slow and not stuck; it was not
repeated. A run of 50,176 revoke races on the same fixes passed in 93 seconds.

With a bug planted, by which a holder keeps its mapping at about one recall in 64, the first two cases failed in their first round.

## What went wrong

These were found by reading the protocols as an enemy would, and by counting. None had failed a test.

- **A fork could give its child zeros.** A fork of a process that spans kernels freezes its threads, lists the mappings, and then copies pages. But a
  `munmap` that had *begun* before the freeze could reach its arena between the two. The child then had the mapping and not its bytes. Freezing
  threads is not freezing their calls. A change now waits at the arena's home while the space is frozen (`unmap_during_fork.txt`).
- **A truncate took five messages a holder.** The file's attributes and its pages are two lines, each right by itself, and were recalled one after the
  other; a holder that had the file open said so in a third. Owners also sent home each page that was about to be dropped. Now one recall does it all.
- **Polling a file could starve a mapping of it.** A `pread` at the home recalls a range, which waited for nothing. So its recall could follow a
  grant so closely that the thread never made its store. On two real kernels a flag got through only by luck, after a thousand polls. A recall for a
  read or write now waits for that one access, and at most 2 ms (`polling_a_mapped_file.txt`). An unmap still waits for nobody.
- **A truncate left the copies that private mappings had made.** The file's home cannot know where they are: they may be in a process that is moving. So it recalls only
  grants of its history of cuts, and a mapping is trimmed to that before its next use (`vm/cut.go`).
- **`mremap` could not cross arenas.** Taking from one home and then giving to another lets a fork or a thread see the range in neither place, so the space is frozen
  meanwhile (`vm/relocate.go`). Our first test of it passed without the mend: a process with one thread takes all its arenas along when it moves.
- **Two records leaked:** a kernel's, of a file whose last page it had lost singly, and an address space's, of each file that it had ever mapped.

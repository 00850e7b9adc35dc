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

## How we know it is right

- `spec/pages` visits every state of one page and its mapping, three kernels and two migrating threads: 1.2 million states in CI, and
  11 million with `-larger`. Nine wrong variants fail.
- `internal/kernel/vm/testdata` tells ten races of pages as stories, and `internal/kernel/testdata` seven of migration, with real threads.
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

The first three make 1,021,440 races. The host was shared, and busier for those. The last run was given 1,000 seconds and used them up, with 91% of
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
- **Two records leaked:** a kernel's, of a file whose last page it had lost singly, and an address space's, of each file that it had ever mapped.

# Creating a file, and getting its descriptor, away from their homes

## The problem
In `day`, 99% of the creates waited for another kernel. `fs.addName` was 29% of all messages, and the descriptors of the wide processes were 24%.
A wide process's create was four round trips in a row: set a descriptor aside, make the name, fill the descriptor, close it.

All figures are from a quarter of the chip's work: 64 kernels on 8 cores of a shared host. The counts repeat to about 1%. The CPU of one binary varied from 8.3 to 9.0 µs a
change between runs, which is more than any one change here gains, so most are given as counts or as shares of a profile. In the tables of messages for one act, most of "now" is held by tests, and the rest was worked out from the protocols.

## What there was to gain
`day.c` was edited, one way at a time. Two runs of 6 s each, with `crash` and the old commit.

| | messages | µs a change |
|---|--:|---|
| as it is | 224,000 | 8.3, 9.0 |
| every create in a directory of the caller's own kernel | 154,000 | 7.9, 8.9 |
| no files in wide processes | 150,000 | 7.6, 8.2 |
| no files | 93,000 | 6.5, 7.2 |

The guess had been that a message costs the 130 µs that all CPU over all messages comes to. **One more costs about 22 µs,** since the kernels commit about as often without it.
Of the 1.7 µs that files cost in a longer pair of runs, 0.9 was messages, 0.66 the four calls themselves, and 0.1 the guest's own code.

## A random name needs its round trip
Two kernels that make one name with `O_EXCL` must not both succeed. If neither sends anything before it returns, one of them must have known that the other could not make that
name. So the names were shared out beforehand, and a share can go to only one kernel. `day` draws both the directory and the name at random, and the busiest kernel makes a few
percent of the files. **No grant of prefixes or hash ranges can serve more than that, and `day` still pays one round trip for each create.** So does gcc, among other compilers.

The one way round is to take the answer back. A file that is made and removed within a few hundred instructions, with nothing leaving the kernel, amounts to a read of the directory.
It could run on a grant, with an undo log for when the removal does not come. That was not built. It would serve `day`, whose files nobody uses, and no file that gcc or make
ever makes, so it would only fit the benchmark. And the second row above is its ceiling.

## Prefixes
Most programs do share names out, by how they begin: a pid and a counter, or one lock file again and again. [fs/prefix.go](../internal/kernel/fs/prefix.go) lends those.

| | |
|---|---|
| who learns the prefix | the shard, for each thread. A kernel that learnt it would forget it at each move, and the process would have to carry it |
| what is lent | the prefix of the name's stem and a slash, so that `f12` again and again does not take in `f123`. It may be empty, and then any names are served |
| when | after three names in a row, none of which followed another thread's with that prefix. Each loan that leaves the thread in debt doubles that |
| following a move | the first create at the new kernel recalls the loan and is lent it again: 4 messages for the stay, in place of 2 for each file |

| messages for a file that is made, renamed, looked at and removed | before | now |
|---|--:|--:|
| four threads with names of their own in one directory, or in `/tmp` | 2 or more | under 0.1 |
| one thread alone, with random names | 6 or more | 0 |
| ten threads with random names | 2 | 2 |

`day`, with each thread's files in one directory and named by its id and a counter, sent 309,000 messages in 10 s with random names, 282,000 with prefixes, and 270,000 once a
thread was judged by all its loans and not by the last. No gain in CPU could be told. It is little because the average process makes five files in that time, and moves after every three.

**What went wrong.** At first a steady thread recalled at once the loans of single names that were in its way. Among ten threads with random names, a run of three with one first
digit comes often enough, and each such recall counted against the lending of names: 37% more messages. Now a thread must first have made as many names as the recalls will cost.

## A rename from a borrowed name
Mail is written in one directory and renamed to another. That went by way of the old name's shard to the new one's, and left nothing lent: 10 messages for `bursty`'s `spool`.
The borrower now goes straight to the new shard, which may lend the new name ([fs/lentmove.go](../internal/kernel/fs/lentmove.go)). That is 5 messages, and 2 waits for 5.

Keeping the loan in use, and putting off its recall, would save the fifth. It needs a second state for every loan. Either way the new shard may not wait, which `spec/names` shows as `MoveWaits`.

## Granting a new name to its maker: not kept
gcc's passes look each temporary file up about three times. A loan would serve them, but every gcc asks for the time of `/tmp`, which takes all loans back.
A plain grant outlasts that. In half of `build` it saved 370 lookups of 1,790, but all messages were 23,477 for 23,134: placement matters more. One run each.
[The patch](experiments/creating-afar/grant-to-maker.patch) is kept. Its own test still fails for one name in ten.

## Descriptors
`open` must give the lowest free descriptor, and one that fails for want of any must have made nothing. Both still hold, and `spec/blocks` has all three changes.

| messages to and from the table's home, when threads on many kernels take turns | before | now | by |
|---|--:|--:|---|
| a create and its close | 6 | 4 | the descriptor that is set aside is delegated, and comes home inside the close |
| the same, from one far kernel alone | 6 | 0 | it is set aside in the block that `open` is served from |
| a pipe and two closes | 6 | 3 | a brief block ([caps/brief.go](../internal/kernel/caps/brief.go)) |
| `dup`, `F_GETFD` and close | 8 | 3 | the same; 6 from a grant of the new slot alone |
| an open and its close | 4 | 3 | the same |

The first took `day`'s requests to tables from 22,700 to 15,300 in 5 s, which is 8% of all its messages. Brief blocks by themselves, in `bursty` with seed 3, alternating:

| | messages a call | commits a second | calls a second, flat out | within 50 ms |
|---|---|---|---|---|
| without | 0.270, 0.271 | 33,800, 34,100 | 309,000, 310,000 | 90.4%, 93.3% |
| with | 0.251, 0.255 | 31,900, 32,100 | 340,000, 335,000 | 91.6%, 91.6% |

Their price is that an open can wait for another kernel's close. So the holder has a millisecond, and each block that comes back in use doubles what it takes to get the next.
Two other ways to wait were thought through. A recall would arrive right behind the grant, before the thread had run. A timer at the home would fire whenever windows are slow.

**Not built: a credit for a free descriptor.** A create could then make its name first, and take a brief block: 5 messages in all for 6, or about 0.1 µs a change. A credit that is a real slot
shows, as `EBUSY` from a `dup2`. One that is only a count needs a recall of its own, and a check wherever a slot is filled.

## The calls' own CPU
It is all misses of the caches, and no function has 3% of it. From one profile before and one after, in ns a change. The quick paths, which did not change, took 489 and 471.

| | before | after | what changed |
|---|--:|--:|---|
| `openat` | 301 | 263 | 2.3 KB less is allocated. A call's state is used again even if it has waited |
| `renameat2`, `unlinkat` | 191 | 155 | a relative path no longer checks that the tree of the job's root can be read |
| `addName` | 112 | 94 | a loan keeps no slots |

## The tests
`TestEveryNameCallAtOnce` plays each seed again with shards that lend prefixes to anybody. Ten faults were put into the new code, one at a time, and it found seven within 120 seeds.
The others need a spread directory that the borrower has forgotten, a name that is granted singly, and a stem that lies under another's prefix. Each now has a test of its own, which fails with that fault.

The wide processes' faults, `mprotect` and futexes were counted and left alone. A trade is at its floor of two round trips ([changing-alone.md](changing-alone.md)), and the rest seems to belong to the start and end of a phase: about 34,000 messages do not grow with its length.

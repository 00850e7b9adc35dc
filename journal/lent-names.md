# A short-lived file's name is lent to the kernel that makes it

## The problem

`day` makes, renames and removes 22,000 files a second, in directories that all kernels share. Each of the three calls was a round trip to
the directory's home: six messages and six hops in a row. That was the largest source of messages after the descriptors of wide processes,
and every later call of a burst waits behind those hops. Real programs do the same with their temporary files.

## Options

1. **Ask the home each time**, as before.
2. **Lend the directory**, or a class of its names, to one kernel. In `day` the next writer is nearly always another kernel, so each create would
   add a recall. Not built.
3. **Lend the name.** The create must still go to the home, which alone knows that the name is free. Its answer lends that name, and the name's
   stem, which is what `x.new` is usually renamed to. The borrower renames and removes with no message (`fs/loan.go`).

A loan has no timer, since that would be a message and a commit for each file. It goes back with the borrower's next request to that
shard, or when somebody else wants the name, a listing, the directory's time, or to remove or spread it.

That recall makes a loan a loss for a file that is made for another kernel to read, as a compiler's output is. So a shard keeps a score: one
up for each request that a loan saved or would have, sixteen down for a recall, and it lends while the score is positive. A job's own folder
never lends.

## Figures

`day` at scale 0.1 on 64 kernels, 50,000 changes a second for 10 s, counted by the type of each message. One run each, on a crowded host.

| requests for each create | rename | remove | loans returned | loans recalled |
|---|---|---|---|---|
| ask the home | 0.96 | 0.96 | | |
| lend | 0.52 | 0.52 | not noted | not noted |
| lend, and do not force a move on a thread that has just waited | 0.09 | 0.09 | 0.19 | 0.01 |

What is left is mostly the first file of each directory, which earns the score: there were only 28 files for each. In a run with 54 it was 0.04.

The middle row was a surprise. Time passes while a thread waits for its create, so that is just when a forced move falls due. The thread left,
and its loan and its inode stayed behind.

A change counts as cross-kernel only if it waited for another kernel, so this takes about two points off that share of `day`.

`TestLentNamesAreLinearizable` races the borrower against others who take the names back, and `TestFilesForOthersAreSeldomLent` holds the score to its purpose.

## Two messages for a file
The loan used to go back in a message of its own, ahead of the next create. In five seconds of `day` at a quarter of its size that was 24,749 messages beside 27,478 creates.
It now rides in the create, and 233 are left. The unlink of a lent name takes no turn on the inode if nobody else knows the file.

One round trip for each file remains, and we see no way round it. Two kernels that create one name with `O_EXCL` must not both succeed, so one must hear of the other, unless the
names were shared out beforehand. `day`'s are random, so a share would be the right one once in as many times as there are kernels. [creating-afar.md](creating-afar.md) lends such shares where names are not random.

`build` was counted too. At a quarter of its size it sends 12,262 messages in 90 s of CPU, over half of them for files, so we left those alone.

## What went wrong

**A recall overtook its loan** (66d915d). The loan is an answer, which leaves when its step ends. The recall was a notice, which leaves at once, and the create that
is lent a name may be the very change that makes the directory hot. The borrower took the recall for one that had crossed a return, and whoever wanted the name
waited for ever. The test above had missed it for two reasons: it spread directories by hand, and it kept calling, so that the borrower's next request set the waiter free.

`TestEveryNameCallAtOnce` mends both. It races every call on names from threads that move between kernels, with links that stall, directories that get hot,
and kernels that are saved and loaded in mid-call. It checks the answers against a plain tree. Every so often it begins no more calls until all have returned,
and then both ends must agree on every loan. It fails unless each of 27 named races has been run, such as a recall that crosses its loan's return.

To see whether it can fail, 18 faults were put in, one at a time, with 1,000 seeds for each. The reverse of 66d915d failed at seed 14, as the test then was. Four got through at first.
Two of those (a stem lent while its class was granted, and a listing that did not wait for a rename) were caught once the threads were made to look
at what had just changed. The other two, by reading, change no answer: `rmdir` takes loans back twice at the home, and a shard with loans could be saved by itself.

It found no more faults in loans, and neither did a reading of every path. It did find four beside them, which [audit.md](audit.md) has under "The third audit":
a spread directory's link count that passed through zero, a listing that showed a name which had moved, two calls that gave way to each other for ever,
and calls that were under way when their job ended. The first needs a poll that is late, and a loan can make one so.

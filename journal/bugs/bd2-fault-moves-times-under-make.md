# bd2: a new folder server moved the times under a running `make`

**How it showed.** The clock had been set back. `make` had read a target's time, and the folder's server was killed. The next one found that the lead had shrunk, and dated the source earlier by as much, so that the target stayed stale. On 0b1bbdee that can hit only files which the chip has not cached. The fix of bd1 would have let it hit all.

**Found by** a model that fixed av1, by reading.

**Cause.** Each server compared the clocks afresh, and shifted all times by the result.

**Fix.** The gateway keeps the shift for the next server on that machine. While a job has the folder, the shift rises only for a new job. Ctimes, which tell whether the host or a job acted first while no server was there, still go by the fresh comparison.

**Test.** `TestALostServerHidesNoEditFromARunningMake`, in test.

**Cost.** None: such a job's outputs are dated as they would have been with no fault.

**What that left.** A second job's start moves the times for the first, by as much as the lead has shrunk between the two. All jobs share a folder's inodes, so one of the two must bear it. If the shift stayed, one lasting shell would have every later job's outputs dated before their sources, by up to the whole lead. Programs of `rookery riscv64` are not announced to the gateway, so for them a new server counts as a new job.

The other side of that is open too, and 0b1bbdee has it. If the clock is set back under a job and no other starts, the shift stays. Its outputs are then dated in the host's future, and `make` misses a later edit with no warning. A model that worked on bh2 found it. A server that compared the clocks again would move the times under a running `make`, so that was not built.

**Tried, and failed: a shift for each job.** Each inode said by which shift it had its times, each mount kept the shift of its start, and `stat` added the difference. The first reproducer passed. But what the first job writes must go out by the new shift, or its edits would be older than the second job's outputs. So it sees its own outputs in its future. With a lead that had shrunk by 30 minutes, a lasting shell's `make` warned of 1,799 s and missed an edit of a source in /tmp, which it builds without that change. That lasts as long as the job, where the move harms only a `make` that is under way.

Once the distance between the clocks has changed, a job can have only two of these: times that stay, the host's order, and new files that are dated by its own clock. All three would take a date for each job, which /tmp and the other shared folders rule out.

## The rule that ended it, with bh2
Every try above kept a guests' date that never goes back, and so a shift that drifts while the lead decays. **On one host the date now follows that host's clock, also backwards, and the shift is always 0.** The three reproducers became `test/setback_test.go`.

- A window's logged date is never older than a message in it, since both come from one clock. So a kernel steps back when a window says so, and takes no date from a message that is over 0.2 s ahead of its log. That needs no era on the wire. A smaller step is slewed as before, and the end of a job waits for it.
- The date had also ordered things: a directory's changes on several shards, a file's renames against the walk that opened it, reads against locks, waits in a deadlock, and the heat of a shard. All those go by the monotonic clock now (`node.Stamp`). `internal/kernel/testdata/setback.c` fails without that.

**Why not on several hosts.** Their date is a median of those that answer, so a kill beside one wrong clock would step it back, and a fault would cost a right answer. And two hosts with a broken link can log different dates for as long as it is broken. Eras on messages settle a lag of a second, but make that flap. So there the latest date still wins.

**Why a shift stays for another machine's clock.** With NFS's rule, an edit on a machine that is a minute slow is older than a product in /tmp, at all times and in silence. With the shift that is right, until one of the clocks is set. Then a running job can have two of the three things above, and:

| the shift would | rule | why |
|---|---|---|
| rise | It stays while any job has the folder | Edits then seem too new: `make` warns, and builds. Nothing moves |
| fall | It follows with the next change, which has its date of sending, and cached files follow too. Jobs that have the folder get a note | If it stayed, outputs would hide later edits. A `make` that has read one time before and one after can be wrong, and no order of the three demands avoids that, so it is told |

Left: on such a machine, a new shift moves the folder's times against those in /tmp and volumes. Linux would have stepped one clock for both. A product in /tmp that is less than the step older than an edit can then seem newer. A shift for each stretch of the host's time would mend a step forward, and was not built.

## What stays, and what a job is told
Between two jobs nothing of Rookery's need run on the folder's machine. Let its clock be found ahead by d, with a source dated t and a product in /tmp dated p, where t - d < p < t.
If the source was edited before the step, it is newer than the product. If it was edited after the step, it is older. Both histories leave the same file, the same clocks and the same chip, and `find -newer` has opposite answers on Linux.
A shift for each stretch of time would need the moment of the step, which Linux does not keep. To err towards a rebuild would take knowing which of two files is the product.

**That proves less than we first claimed.** The independent check showed that it needs a product that was made between two comparisons of the clocks, by a job with no folder on that machine.
If the product is older than the last comparison, as in the reproducer, a list of moments and shifts would give the right order. That was not built: files from before a clock was mended would keep the old shift for good, so their times would no longer pass unchanged.

So the move stays, with [a reproducer](../../test/open/bd2-a-set-clock-moves-a-folders-times), and is no longer silent. The gateway remembers the shifts of the last 256 folders, and the job that first has another, by a second or more, gets a note.
The test is `TestTheNextJobIsToldThatItsFoldersTimesHaveMoved`. A smaller move is within the race with the host that the contract allows. A chip that has been upgraded or restored from an archive has forgotten the shifts.

## A shift for each stretch of time
That was then built (`timeline.go`), with one rule: a time keeps the lower of the shifts that it may have, so a file can seem newer than it is, and not older.
A rise is taken to have come just before the comparison that found it. So every file from before the step keeps its time, to the nanosecond, and the host's extra time is squeezed into 50 ms of the chip's. A fall undoes the last rises.
The gateway keeps that for all the folders of one user and clock. The tests are `TestAClockThatIsSetForwardHidesNoEarlierEdit`, which has the old reproducer in it, and those of `timeline_test.go`.

| option | verdict |
|---|---|
| A list for each folder | A folder that had had no job would be out of order with its sibling |
| Squeeze all the time since the folder's last job | An edit then seems older than a product that a job with no folder made before it: a stale build |
| A shift for each file, by its ctime | A `cp -p` on the host would give the copy another time than the original |
| The exact shift on both sides, where the step is longer than the pause between two jobs | Two times of the host's then have one of the chip's, so `cp -p` would be wrong by the whole step |
| Keep the old shift for all that is older | Files would never again pass unchanged after a slow clock was mended. So once the clocks agree, those from before the first job do |

**Two mistakes.** Two folders of one job measured shifts that were 1.3 ms apart, and the second moved all the old times by that. Such a difference now goes into the last rise.
And a random test found that a date which is set back, with no change of the shift, left the present before a rise.

**What it costs.** A file that is dated between the step and the next job seems newer by up to the step, for as long as the chip remembers. Those in the squeezed stretch lose precision, 72 µs for a step of an hour, and `cp -p` rounds up.
A rise of over 15 hours would make them equal, so it moves all times, as before. So does the 17th rise for the times before the first, and a chip's own date that is set back takes the times after it along. All get the note.

**What stays, and why.** [The reproducer](../../test/open/bd2-a-set-clock-moves-a-folders-times) now stops the folder's host.
- *A rise.* Nothing runs on that machine from 0 to 5 s. A job elsewhere makes a product at 1 s. The clock is found 3 s ahead, and a file is dated 3 s. Either the clock was set and the file edited at 0 s, or the file was edited at 3 s and the clock set after.
  The file, the clocks and the chip are the same, and `find -newer` has opposite answers.
- *A fall.* Let an edit e come before a product p. Then the clock is set back, and a product q comes before an edit f. On Linux q < f < e < p. The chip's own clock has p < q, so no times for e and f give those answers, and the order in which they happened would turn the host's f < e round.
  That does not cover files which are older than the step is long. They could keep their times. They are moved, which errs towards a build if they are sources.

**To refuse the job** that would get the note was weighed, and not built. The times stay moved, so the same command would give the same answer a moment later. To refuse until the doubtful files are touched would shut a laptop out after each step of its clock.

# The gate: what output waits for, and how briefly

[the-new-commit.md](the-new-commit.md) has the design, and numbers its rules. This is how rules G and F were built: where the code differs, what
the tests found, and what each change gained. The code is in `commit` (`gate.go`, `flush.go`, `witness.go`, `cover.go`, `rescue.go`) and `replica` (`gate.go`, `flush.go`, `rescuer.go`).

## 1. Two bad disks: no promise is touched
The design does worse than d59d5dab in two cases. Each was held against the words of `docs/promises.md` and `test/audit/PROMISES.md`.

**A disk that can be neither synced nor read, beside a second fault of the same kernel, holds up all output.** It used to hold up only those who need that kernel.
- Promise 5 and P13 are about *processes* that are dead, stopped or cut off: "No other set does" block a kernel. For every such set a flush ends, because the rescuer needs none of them.
  It does not need the supervisor either, which is why it is a child of the coordinator, though the supervisor already has the memos.
- Promise 1 and P3 allow one bad disk. With one, the other two seats report. A full disk (P15) can be synced and read, so two of those hold up nobody else.
  Nor do two whose syncs hang or fail (F7).
- What is left needs a disk that cannot be read *and* a second fault, and P14 holds: all resumes when one of them ends.

We thought of counting a kernel as covered when nobody has taken its mail beyond its last stable entry. That closes the case only for a kernel that was
quiet, since under the day everybody has everybody's mail within milliseconds. Every keeper would have to read the stamps of all windows, and a checkpoint would need stamps on
acknowledgements too. It was not built.

**Two old copies that lack only the last flushes pass in silence after a loss of power.** Promise 1 says that with more than one bad disk a chip refuses or halts "where it can tell.
It cannot always tell that a disk is old", and P5 says the same. To tell always, the record that an entry was shown would have to be synced before it is shown, which is two syncs in a row.
The leader writes that record as it lets the output go, and its next window repeats it. So the gap is the last flush on a busy chip, and Linux's half minute of write-back on a quiet one.
`docs/survival.md` had a stronger sentence about the guard, and now has this one.

## 2. Where the code differs from the design
| rule | the design | as built, and why |
|---|---|---|
| F1 | The last relay coordinates | The leader does, if somebody waits. It is as few hops, and needs no time-out. What can wait goes to the first keeper: the checkpoints of 64 kernels under the day take 75 tickets a second, and share 20 flushes |
| G5 | Nothing | An urgent flush begins when the output is *made*, before its commit. It counts if it finds the entry synced on a majority, and otherwise another follows. `-ahead` in `spec/stable`, with the wrong variants `ahead-late` and `ahead-unsynced` |
| F3 | A keeper syncs, and syncs again for what is forwarded | It waits for a marker from those who have lately forwarded, and syncs once |
| F4 | The target is the greatest end of a majority | Of the majority that asks least. With three reports that is the middle one, which is always covered |
| F7 | One copy, anywhere, replaced only by a greater | As many copies as make a majority, in folders that have one writer. So rescuers need no lock, and a disk of another history cannot displace a good copy. The instance that had them made is not `up`, and removes them |
| F7 | Copy if syncs hang | Only if a spare folder's sync is quick meanwhile. On one slow disk, the copies of 256 logs would be gigabytes more to write |
| G3 | A checkpoint waits while its kernel has any copy | It waits until its own flush has done without copies, which its leader can know. The model now removes copies in a running chip, or leaves them (`early-drop`) |
| R5 | A coordinator records the *targets* as stable | **That was wrong.** Ends are noted at different moments after a flush begins, so a target can be a true orphan, and `up` would have refused a good chip. A leader records what it knew to be committed |

Holding whole frames in a queue would have been simpler than keeping a view of each link. But during a stall every poke makes the link send up to 2 MiB again, and all of that would queue.

## 3. What the tests found
- **A leader that spared its own disk reported entries that it had not written.** The flush counted them, and one emptied keeper then lost mail. Found by the first scripted blackout beside a hung keeper.
- **`p.stable, p.queue = p.queue[0].Position, slices.Delete(p.queue, 0, 1)`** deletes first. The record of R5 was one flush ahead, and a rollback refused.
- **Any frame ended an instance's silence,** so one whose syncs hung, and that still sent markers, was never rescued. Only a report ends it now.
- **A pause made the next pause cost 0.8 s,** and 2 s in the simulator. The patience grew with the worst recent round trip, and that had spent the first pause in a socket. It now grows only with late timers and with the time of flushes.
- Hung syncs amid blackouts found a rollback that took two seats for forks, in one seed of 1,800.

Sixteen wrong variants are failpoints, each with a scripted test that catches it. Three were first caught by luck, which ended when the path changed. They now have tests that arrange the order of the reports.
On real processes, syncs are hung by freezing the file system under a loop device.

## 4. Speed
The host was shared, with a load of 35 to 160 on 32 cores, and a sync took from 60 to 450 µs by the minute. Runs in a row differed by a factor of two, and **at first we took that for a result.** So these are from
five chips of 128 kernels that were up at once on 8 cores, and were measured in turn: medians of 12 rounds, in µs.

| | a line through `cat` | its CPU | a create in a live folder | CPU for a line of a job that prints 2,000 a second |
|---|--:|--:|--:|--:|
| every commit synced, as in d59d5dab | 496 | 328 | 619 | 935 |
| the gate as first built | 656 | 912 | 915 | 1,181 |
| output is paced, and quick syncs are made on the loop | 624 | 830 | 846 | 756 |
| markers only from keepers that forward | 506 | 602 | 858 | 731 |
| the flush begins before the commit (G5) | 483 | 627 | 801 | 760 |

Of the last column 500 is the guest's own. The job was on its folder's gateway, which is the best case for the first row: one synced commit for a create, and not three.
`exec -- true` took 80 ms in the first row and 29 to 32 in the others, which has more causes than the gate.

Two changes mattered more than any of those.
- **Blanks.** The design had dropped them, and a keeper's sync then lengthened its file: 600 to 1,100 µs, against 250 to 450 with them in the next trace. The folder's server was slowed too, from 360 to 780 µs, by the same journal of ext4.
- **A client's input now hurries a kernel that has slack.** Beside a quarter of the day a create took 9.2 ms, as it had before the new commit. A trace showed 1.0 in the gate, and 4.6 in which the server's answer lay unread. It now takes 2.5.

Quick syncs on the loop, by themselves, took `BenchmarkAnswer` on one kernel from 286 to 161 µs. The loop makes one only while the last all took under 250 µs.

**Pacing** needs no hint from the kernel. A client that has just spoken is taken to wait. One that has not gets four flushes at once and then one in 10 ms, unless 64 KiB are held.

**The roofline** is a hop to the keepers, a sync and a hop back. In a trace of a create on 128 idle kernels, the output was made at 0, the syncs began at 36 and 51 µs and ended at 390 and 455, and the frame left at 530.
So the gate is 1.3 times its slower sync. What is left is mostly CPU: each idle keeper is woken to say that it has nothing.

| the gate, median | |
|---|--:|
| beside a quarter of the day | 0.9 ms |
| in a quarter of `workday`, whose syncs take 1 to 3 ms | 1.7 ms |

That run had 85 urgent flushes and 430 syncs a second, which by arithmetic is about 1% of its CPU. So several flushes at once from one coordinator were not tried.

| a line through `cat` on 64 kernels, in ms | median | worst | every commit synced |
|---|--:|--:|--:|
| no fault | 0.8 | 7 | 1.0 and 21 |
| one of the kernel's keepers is paused | 0.9 | 27 | 0.9 and 58 |
| or cut off | 1.0 | 26 | 1.0 and 57 |
| another keeper is killed | 0.9 | 21 | 1.0 and 6 |
| two other keepers are paused, so that 16 kernels are blocked | 2.2 | 245 | 1.0 and 6 |

Beside a quarter of the day, a lost keeper takes the median from 1.8 to about 5 ms, since each flush then asks 32 more instances.

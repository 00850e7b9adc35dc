# n195: after a `cp -p` of an old file, fresh files were shown as years old

**How it showed.** One job wrote `logs/today`, and the next ran `cp -p config.default config`. In the third, `find logs -mtime +30 -delete` removed the log, and `cp -u` replaced it with last week's. Nothing was said.
Products looked as old after `install -p` of a header, a change of a symbolic link, or an edit in a copy of the folder.

**Found by** an independent tester, with random sequences of jobs held against Linux.

**Cause.** A file that has changed and has an old time may be an old product, and so stays old, and what may be made from it sinks beneath. That took every output that was first made later, whatever its inputs.
And only the order of the times was minded, not their age.

**Fix.**
- An output that is no product, and whose inputs are known, sinks only if one of those has changed or sinks (`splitByInputs`).
- Whatever has lowered an output by more than a minute, a job sees it with the host's time again, and all that must be newer just after it (store/ages.go). That changes no order among the job's files, and no history keeps it.
  Each such job is told, with the name of an output. The time is a nanosecond less than the host's: when it was the very same, a `chmod` or `mv` of a stale product made that pass for new.

**Test.** `TestNoFreshFileLooksOld` and `TestAnOldTimeLeavesOtherResultsYoung`.

**Cost.** While such an output is there, the older files of the job's folders that must be newer than it look as new as it does. `find -mtime +30` passes them over, and what is made from them in the chip's `/tmp` is built once more.
A product among them is then no longer older than a source outside the folders, in `/tmp` or the image, that is dated in between. A job that begins in the second in which a file among them was put back waits for that second to end.
A target that was written outside any recipe, without reading its source or by an exit status alone, is no longer out of date when its source keeps an old time. It is not on Linux either.

## What `cp -u` replaces is kept
When a job's file comes back as a copy of one that the host dates no later than the file which it replaces, and that the job was shown as newer, the client first puts the replaced file in the store, and says where (client/outranked.go).
It stays there until `rookery image prune`. If there is no room, nothing is copied back. `TestAFileThatLosesToAnOlderOneIsKept` shows it. It costs a copy of that file, and a note for a plain `cp` that does the same.

That leaves out a recipe's copy of a file whose ctime is the later. Such a file has changed since, and so is newer by the first rule of time.md: it is what every build copies after an edit with an old time.
At first any copy of such a file was left out, so that a plain `cp -u config today` still lost what `today` held. It is now kept, but in silence.
With a note, every rebuild by a script after a wrong clock got one, and `rookery check` reported that as a broken promise on 5 and on 64 kernels. The test has that case.

An independent attack tried links, conflicts, a pruned store, another store and one that refuses the file, and found [n266](n266-same-bytes-hold-up-a-copy-back.md). A copy is known only by its bytes: nothing is kept if the job goes on to change it,
and a log that a build empties passes for a copy of any old empty file, so that it is kept with a note. So is a file that a recipe copies from behind a changed link or a swapped directory.

## Still open
`cp -u`, `rsync -u` and `test -nt` go by the order, as `make` does. So an output that may be made from the changed file, or that a recipe has written, or that sinks for another store or a link, still loses to a file of last week in the job's folders.
The job is told. `test/open/n195-out-of-date-file-loses-to-cp-u` shows it.

With the rules `today: config` and `config: last-week`, where `config` is an old product that was put back, the first needs `today` older than `config`, and the second `config` older than `last-week`. No order also leaves `today` the newest.
Nor can the copy be undone: `cp -u` makes the calls of `cp`, and the job may have gone on to use the file.
Not to sink for a job's own old times, as Linux would have it, breaks the first rule of time.md (`TestNoEditIsLostToMake/a3_by_a_job`). To raise the changed file alone hides that a product of the host's was put back ([n4](n4-hosts-old-output-is-shown-as-new.md)).

An independent attack on what is kept tried `cp -u`, `cp -pu` and `mv -u`, after changes by a job and by the host, through a second link and in recipes. The old file was kept, unless the job went on to change or rename the copy. A plain edit or rebuild kept nothing.

# One wrong clock gave a stale build

## The problem
One of five hosts was restarted with its clock ten minutes fast, and then mended. The guests' clock stayed ten minutes ahead for good, outputs came
back dated in the future, and after an edit `make` said "up to date". [many-hosts.md](many-hosts.md) had made timers fire by adding a lead to the logged time,
and nothing ever took it off. It grew, too: with that rule, 20 take-overs by a host that is 60 s slow and back make a lead of 1,140 s (`TestTakeOversAddNothingToTheLead`).

The rules are in [docs/time.md](../docs/time.md). There are three parts, because each alone leaves a stale build.

## The date is a median
A kernel's clock must never go back, so the only cure for a fast host is not to listen to it. The exchanges read each other's clocks, and not the instances:
that is a connection for each pair of hosts, and nothing at all on one. An estimate stands for as long as it fits between a question and its answer, so
a slow or paused link moves nothing. The date is kept against the uptime, so that setting the host's own clock changes only its one vote.

Not built: a median inside each Raft group, which has only three votes, and would have given each kernel a date of its own; and a bound on each step of the logged time,
which cannot tell a fast host from a chip that was down.

## A lead decays
A kernel cannot tell a jump of the logged time from time that has passed, and that was the ratchet. So one with a lead and a timer asks for a window every
250 ms, and takes any step of more than a second for a jump. The same rule lets a lead run out in full while nothing waits.

**A wrong guess:** that a kernel would notice the date being set back. It learns only from a window, and its next window was due at its timer, by the new date. `check`
passed, but stood still for 5 to 7 s after some skews. In the simulator a sleep of 100 s took 160 s when the clock was set back by a minute, and 3,700 s for an hour.
The cure is in [monotonic-time.md](monotonic-time.md#timers-that-were-late-when-the-date-was-set-back).

## A folder has a history
Dating outputs no later than the client's present is not enough: the client's own clock may be the one that was fast, and is then set back. Nor can any clock
show that a source was edited while the job ran. Only the bytes can, so the store remembers them, with the time that the job saw. `check --faults skew`, built to show
jobs the host's times, found 6 wrong builds in its one fault.

Not built: touching the user's sources, which other tools watch; and moving all times by the skew, which would change the bytes of every archive
that a job makes. A job is shown a second tree, with other times, only when some time has to move.

An unchanged folder of 100,000 files, taken in without and with its history, in turn, at a load of 47 on 32 cores: 0.64 and 0.49 s, 0.49 and 0.61 s, 0.71 and 0.66 s.
The difference is lost in the noise.

The 15 hours that part a wrong clock from a date that is meant to be in the future are a judgement, and were not measured: no time zone is further from UTC.

## Another store
A store that has no history of a folder sees that a file's ctime is later than the outputs, and its mtime earlier. That is an edited source, or an old output that was put back.
At first the user was only told, and the build was stale. The ways to mend that:

| | |
|---|---|
| show the file as new | If it is an old output, that makes a stale build where Linux would make none |
| keep the history in a file in the folder | The folder would no longer be what the same commands leave on Linux |
| keep it in an extended attribute | ext4 has one block for those: about 90 files |
| keep it for each user, or let the attribute name the store that has it | Neither reaches a new container with the folder mounted in it, which is the usual other store |
| **show all outputs as old** | Right whichever the file is, and for a folder of any size. It costs one whole build |

Only the last was built. It needs to know the outputs, and those come in a few stretches of time with no source among them, so the attribute lists the stretches.
By ctimes alone there would be a doubt about every folder into which an archive was unpacked after anything else was written. So the attribute also says when the job ran, and has a sum of its sources.

A copy that has lost the attribute cannot be helped. A build of "two", and a build of "one" followed by an edit to "two" with the same old time, differ only in their outputs' bytes, and the first must rebuild
nothing. The job sees the host's times, and `make` does what it does on the host (`TestACopyWithNoSealIsTakenAsLinuxTakesIt`). A file system with no such attributes gets a note by the noisier rule.

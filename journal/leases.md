# Names that do not wait for the host

Built, and [taken out again](#why-it-was-taken-out). The code is that of f1ce5d84. The sections before that one describe it as it was.

## The problem
Each new or removed name in a live folder waited for the host: a commit, the server's work and another commit, 0.7 to 1.6 ms on a quiet chip.
`tar x` and `rm -r` took five times as long as with a snapshot. [An earlier try](live-folders.md#writing-names-behind-built-and-taken-out) wrote names behind, and was taken out, since a job and the host both won `O_EXCL` and `unlink` in silence.

## What a lease can be
Linux gives a user no way to keep other programs out of a directory. Modes do not bind root and give a false `EACCES`, a lease is only for a regular file, and fanotify needs privileges.
A hidden directory that is published later only moves the race to its own name. So the server's lease says only that the disk is local, has room and hides nothing there. The chip judges whether there is a rival.

| call | what is done | why |
|---|---|---|
| `O_CREAT` without `O_EXCL` | Always assumed. The server takes a file of the host's that is there | It decides nothing. To move the host's file aside would split a lock file |
| `O_EXCL`, `mkdir`, `symlink` | Assumed after 32 in a row, in the job's own directories | A lock file is removed or renamed, which ends the run. A host that competes wins one of the first 32, which ends all runs for 5 s |
| `unlink`, `rmdir` | Assumed after 32 in a row with an `rmdir` among them | Those who claim tickets remove no directory. So `rm *` in one directory still waits |
| `rename`, `link` | Awaited | |
| `unlink` of a file just made, as `configure` does | Awaited. Not built | A host that takes such a file as a request would cause a false conflict, to save 26 round trips in 1.4 s |

A host that begins to compete in the middle of a run can still win a name that the job has won. The command then ends with 125 and names it, unless a server was lost during that very change.
`spec/leases` has that rule and four wrong variants. It was written beside the code and not before it, and has no faults: the seeded tests and `TestLongRunsOutlastTheirServers` have those.

The earlier try's false conflicts, in a tree that the host had just copied by hard links, are gone: an assumed removal spares only a file with another size or mtime that was changed about the time of the call.
The server dates the directory by the call, or it would be newer than a stamp that the job makes next.

## Figures
Eight kernels, `power`, on 8 cores while the others had a load of 28 to 48. Times are of the whole `exec`, in ms, and vary by a third. The small tree has 2,331 names of Go's library, and the large one all 12,802.

| | snapshot (d59d5dab) | awaited | assumed |
|---|--:|--:|--:|
| `tar x`, small | 636, 633 | 2,969, 3,991 | 817, 1,035 |
| `rm -r`, small | 550, 648 | 2,276, 3,023 | 623, 731 |
| `tar x`, large | 3,360 | 20,295 | 5,062, 5,707 |
| `rm -r`, large | 3,050 | 17,018 | 4,229, 4,810 |
| first `grep -r`, small | 300, 367, after a first job that takes the snapshot | 1,672 to 2,231 | 1,321 to 1,478 |
| first `grep -r`, large | 1,040, after 3,023 | 9,179 | 8,013, 8,433 |
| 300 times: write, append, read, remove, print | 171, 250 | 562, 822 | 474, 688 |
| zlib's `configure` | 1,377, 1,658 | 1,401 to 1,980 | 1,300 to 2,083 |
| second `git status`, large | 375 | 381 | 390, 417 |

What each change gained by itself:
- **Files alone assumed:** in single runs with tracing, `tar x` took 1,728 and `rm -r` 1,303. Each directory still drained the queue, and the first change in each waited for its lease.
- **Directories too, and leases in listings:** 1,162 and 806, with 117 awaited changes of 4,664. The server's one goroutine is now the limit, at about 90 µs a change. Its largest part is ext4 making files, and no other has a fifth.
- **Fetching ahead of a walk:** 183 rounds of fetches became 92 with the directories that had been listed, and 46 to 50 with those beneath them. That is a quarter of the time. Half of the rest is keeping and syncing each file in the store and its spare.
- **Not timed apart:** a kernel that had to enrol for a write stays enrolled (it did so 88 times in `configure`), output does not wait for the news of a close, the server reads inotify every 2 ms, and its heap has a ballast.
- **No gain:** copying into the spare in four parts at once (948 to 1,298 against 1,067 to 1,262). It was taken out.

## A wrong guess
That the folder slows builds, and that its one gateway is the cause. On 32 kernels, zlib and Lua with `make -j8` waited for another kernel 2,679 times in a folder and 2,912 times in `/tmp`, with as many messages.
`configure` waited 495 times against 416, mostly in closes that flush. So the gateway was left as it is. Nothing here was measured beside the day's load.

## Why it was taken out
A review found three promises weaker than with every name awaited. Jobs of two users or machines could both win `O_EXCL` or `mkdir`. A host that took a lock in the middle of a run won it too.
And two `rm -rf` of one tree could end with 125. `test/folder_names_test.go` shows the first two on that code. The third comes from reading the rule.

| option | why not |
|---|---|
| Assume nothing while a second account has a folder | It needs a register of accounts across gateways, and mends only the first |
| Count runs by process, or only of files that are given a date, as by `tar` | It makes a double win rarer, and no more |
| Go by the program's name | `tar` and `rm` take no locks, but the host's refusals and a second `rm` would still give 125 |
| Keep only the plain `O_CREAT` | It gave builds nothing, and `tar` uses `O_EXCL` |

Whatever the rule, the job is told that it has won before the host is asked, and nothing keeps the host out meanwhile. The variant `lease` of `spec/leases` shows it.
So all names are awaited again, and `tar x` and `rm -r` should cost what the column "awaited" says. Fetching ahead and the smaller changes stay.

What also stays is the server's check, now for changes that lose their server or have none. Those were silent if both won. An open for appends takes a file that the host has made meanwhile.
One case was left, until [deputies](who-won.md#a-deputy): the server dies between noting its intent and its result, and the host makes the same change. To call that a conflict would fail jobs that had no rival.
A temporary name and a rename would tell the two apart, but the host's programs would see that name, and each change would take two calls. It was not built. [A mark](who-won.md) has since done that for new names.

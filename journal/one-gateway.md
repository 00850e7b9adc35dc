# One gateway for all of a user's folders

## The problem
On real hosts of 8 cores, 2 ms apart, `bench build` made 101,000 jobs an hour on 4 hosts (`--at-once 3`) and 220,000 on 16 (`--at-once 12`). That is 2.2 times, where d59d5dab had 3.5 and the target is 3.7.
The twelve jobs went in waves of about 60 s: 15 to 20 s with all hosts busy, in which three jobs ran and nine were queued, and then 25 to 30 s with the hosts 70 to 90% idle.
All were anchored at the one gateway, whose instance averaged 0.49 of a core, against 0.25 for the next. So we guessed that their 48 `configure` scripts queued on that kernel.

**That guess was not confirmed, and the gateway is still one kernel.** Three changes were built here, and none stays. None was measured on real hosts. [waves.md](waves.md) did that later, found the gateway at fault after all, and has anchors spread again.

## What the gateway does
All figures below are from `test/hosts/rack`. The script is zlib's `configure`, of 2.05 billion instructions.
- The gateway acts on all servers' messages in one line. In a build of three projects, none of 2,674 messages waited there.
- With 36 scripts at once on 8 cores, and anchors spread, it took 4.2 CPU-seconds in 21.6 s, and the folder server 4.7.
- With all anchors at the gateway, it ran only 12 to 18% of the instructions of twelve scripts. Placement at `exec` sends the rest away.
- One script takes 3.3 to 4.5 s at the gateway, and 6.5 to 6.9 s on another kernel, with 2 ms for a round trip on the network.

So a script is bound by latency, and **leaving the gateway is what costs**. Away from it, one script made these requests, nearly all in turn:

| request | count |
|---|--:|
| a flush, mostly at `close` | 157 |
| making `configure.log`, which is there, for `>>` | 63 |
| making, removing and renaming other names, which also waits for the server | 38 |
| lookups, attributes and edits in the folder | 67 |
| the compiler's files in `/tmp`, and that directory's attributes | 118 |

## What was tried
Four hosts and 64 kernels on 8 cores, 6 ms for a round trip, and `crash`, since other work shared the disk. Each row adds to the one above. Times are in seconds, of each run.
In the last column each of 8 jobs has two scripts and ten long computations, so the queue is in use.

| | one script, away from the gateway | 6 jobs of 2 scripts | 8 jobs that also compute |
|---|---|---|---|
| before | 8.3 | 14.0, 11.6 | 19.1, 19.6 |
| a log's name is kept, and brief programs are not parked | 7.2 | 12.0, 13.6 | 17.2, 17.7 |
| and anchors spread | 7.0 | 11.5, 10.3 | 18.2, 17.7 |

**A log's name is kept.** An open with `O_CREAT` asks to make a name of which it knows nothing, and the refusal grants nothing. We had an append that finds its name taken look it up in the background.
The first column is this change alone: the script's kernel sent 606 messages and not 684. It was dropped for `addName.grantOpened`, which came at the same time and saves the same trips.

**Brief programs are not parked: built, and taken out.** The queue counts a job's slices on a kernel over all its processes, so it parked the probes of a queued job. Their round trips then came after the others' computing, and not beside it, which would explain the waves.
So on several hosts a thread ran its first 100 million instructions out of turn. The price is that a job made only of such programs does not queue there. By itself, with `grantOpened` in both rows:

| | 8 jobs that also compute | the same, on a new chip | 4 jobs that compute, and 1.5 s later 4 of two scripts | 64 jobs of 20 brief programs |
|---|---|---|---|---|
| parked | 19.2, 19.2 | 21.2 | 17.6, 21.2 | 7.8, 8.3 |
| not parked | 21.1, 20.4 | 22.9 | 17.7, 16.9 | 7.6, 7.5 |

That shows no gain. But 8 cores are seldom idle here, as 128 were, so it is the first thing to try on real hosts. The code is in the commit "Park no brief program on several hosts".

**Anchors spread: built, and taken out.** From the third job on, a job started on any of the fastest kernels. The server learnt the gateway's number of mounts with the date, at no extra round trip.
The gateway sent 15% fewer messages. But an earlier pair of runs with this change alone (32 kernels, 2 ms, `power`) had 11.1 and 14.2 s against 9.9 and 9.5 in the middle column, so no gain shows through the noise.
And a job that is anchored elsewhere pays a round trip for each write over a file of the host's ([live-folders.md](live-folders.md)). The code is in the commit "Spread the anchors of jobs whose folders' gateway is crowded".

## Weighed, and not built
- **A `close` that does not wait for its flush** would save a third of the trips. But a third kernel could hear of the close, and have its own change recorded first: the host would see a stamp before the object.
- **An account for each folder** gives each its own gateway in a few lines. But a later job may name the parent of two, or a hard link may join them, and then there are two caches of one file.
- **Another account while the gateway is blocked** has the same fault once that is back. So a blocked gateway still holds up every job of that user's that has a folder.

## The design that would do it
A gateway for each *group* of folders, with a way to join two groups.
1. The server keeps, for each group, the ids of all directories that it has listed, of those above its tops, and of files with several links. On several hosts it has walked the whole folder before a job starts.
   A folder that shares none with a group in use founds a new one, at a kernel that is not blocked and has few. All folders of one job are in one group. Clients that serve themselves need that table in a file of the user's, under a lock.
2. Groups must be joined when a new job spans two, or when a listing or a link shows an id that another has. An idle group is just forgotten.
   A busy one is handed over: its gateway stops taking changes, gathers its writers, waits until the journal is synced, recalls its grants, and sends its records, shards, locks and mounts to the other.
3. An inode's name has its home, and a volume its gateway, and both are in descriptors on every kernel. So the old gateway must forward for as long as any is held. That is the hard part, and needs a model in `spec/folders` first.

It would end the need of every job for one kernel. It would not by itself bring the trips down: a job's ten builds still leave their gateway. For that, a kernel that alone uses a directory must be able to own it, with a journal and an attachment of its own,
and the order of changes within a folder must then be kept across journals, by numbers that ride on messages.

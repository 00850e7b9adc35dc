# Locks and names at a server's death

## The problem
[The audit](audit-of-the-new-commit.md) left a false conflict in 1 of 873 rounds, and the manual listed two ways in which a job and the host could both win a name in silence.

## Locks
A test that kills the server at each step of a write and its unlock gave the audit's message at once. Reading the code for its kind gave the other rows.
Which of them the audit had met is not known. The first two have tests of their own.

| the lock counted as lost although | now |
|---|---|
| The server had made the writes and given it up, and their Results died with it | A Result has the term of the server that made it. The lock is lost only if a later one had to |
| It had been kept all along, but a second server died before it could say so | Each kept lock has the term since which it has been held |
| Its end had been answered, and the close was still waiting for other questions | It ends with the answer |
| It had been kept, and only another file's was lost: reads under either were blamed | Lost locks are recorded by file |

A record of each unlock in the ledger would cost a write, and miss the server that dies just before the unlock. To go by the file's ctime is unsafe, since a later edit hides an earlier one.

## Names with no client
`mkdir` and `unlink` were not contested for a client that had gone, on the guess that `mkdir -p` on both sides is more common than a lock. But the two are the same calls, so the guess hid a lock that both held.
Now every change of names but a plain open is contested. That includes `link`, `rename` and `RENAME_NOREPLACE`, which had been silent with every server.
The price: a job with no client and a host that make the same directory, or remove the same file, give 125.

## A death between the call and its record
| option | why, or why not |
|---|---|
| Call it a conflict | It fails jobs that had no rival (`no-deputy` in `spec/leases`) |
| A temporary name, and a rename | With no fault at all, the host's `find`, `tar` and `rm -r` would meet names that vanish, and watchers would hear of moves. It cannot do `rmdir` or `rename` |
| `O_TMPFILE`, with its id recorded before the link | Only for regular files, and the host's file can take the freed inode within one tick of the clock |
| Times of birth | A server can be paused for any time between its record and its call |
| **The sticky bit in the call's mode, taken off once the ledger has the id** | Chosen. It costs one record and one `chmod` for each `mkdir`, `mknod` and `O_EXCL`, and nothing for a plain open |

Only the last was built. It errs if the host, after such a death, makes that very name with the sticky bit although the job asked for none. And a file that the host moves away in that time keeps the bit.

## What no rule can tell
Take `unlink`. In one history the server records its intent, removes the name and dies, and the host does nothing. In another it records its intent and dies, and the host removes the name.
The ledger, the chip and the folder are then the same, and the times can be too. The first needs status 0, since a fault may cost only time, and the second needs 125. A record cannot be written in the same call,
and the call leaves nothing that could bear a mark. That holds for `rmdir`, `link`, `rename` and `symlink` too, if the host makes the very same change. So the command names the file, and keeps the job's status.
Locks that are made by `link`, `rename` or `symlink` give each rival its own file, name or target, and those are told apart.

### That proof was too wide
It takes for granted that the server calls `unlink`. A rename to a private name also removes a name at once, and leaves something behind. The table above had turned down only a private name
in the folder, where a consumer of a spool directory would take it for a ticket. Beside the ledger, no program meets it.

| call | made as | the next server finds the private name |
|---|---|---|
| `unlink` | record, rename to the private name, record, unlink that | it was made |
| `link` | link to the private name, record, rename from there with `RENAME_NOREPLACE` | it was not made |

Both are built, and give 0 with no message, or 125. The price is a rename for each, one more record for an `unlink`, and that inotify reports a move where it reported a removal or a creation.
With the look for a removed file's users, below, a `run` of 3,000 unlinks went from 0.62 s to 0.82 s (medians of three, on ext4). The two were not timed apart.
`rename` also takes a directory that the host has swapped in since the look, which is then put back. A file at the private name would prevent that, but ext4 writes out a file that is renamed over another.

The proof stands for the rest:
- **`rename`** must take one name and give another in one step, and both are the job's to choose, so no call has room for a third. In two steps, with no fault at all, a reader finds the file under neither name, or a rival can take it under both.
- **`rmdir`** must test that the directory is empty in the same step. A rename tests that only of the directory that it replaces, and then the name is still taken.
- **Another mount** has no private place that a rename can reach, and on overlayfs a rename copies a lower file whole.

`symlink` could be done as `link` is. It was not, since the link would get its group and label from the ledger's directory.

### A deputy
That proof also takes for granted that the process which dies is the one that calls.

| option | why, or why not |
|---|---|
| A flag in a mapped page, set just before the call | SIGKILL acts at the call's end, so nearly every death leaves it set, and does not say whether the call had failed |
| An inotify queue that outlives the server | It orders the rename and the death, but not the server's look and a rival's call |
| io_uring, with the record linked to the call | A death cancels the rest of the chain, and containers refuse io_uring |
| A lasting helper process | It is one more process to be killed with its host, and needs descriptors sent to it |
| **A child for each call, with the server's memory and descriptors** | Chosen, and the only one built. It leaves the process group, writes "calling", calls, and writes the result |

It lives for microseconds, and nobody knows its pid. It shares the ledger's lock, so the next server waits for it, also while its call hangs on a dead mount.
No Go code can run in it, so it is a loop in assembly over a table of calls. Appends go the same way.

What is left of the proof is the death of both within the call. That now gives 125. After a loss of power it still gives at most a note: the audit's builds must outlast that, and Linux too may undo an unsynced rename, for another to win.

## Removed files
An open file with no name is shared through its server's descriptor. The loss of that was reported only if a poll had already seen a refused lease. That missed the first 40 ms, another user's file,
NFS and FUSE, a removal with no server, and a reader of a file that the server had open for its locks. Now the rule is the other way round: it is reported unless the file is known to be private.

| option | why, or why not |
|---|---|
| Keep the descriptors as locks are kept | It would keep the sharing itself, but only for `folder_server`, and not for a client, a lost host or `down`. The rule below is needed anyway. Built later, for [one case](bugs/K13-hidden-user-of-a-temporary-file.md) |
| Keep a hidden link, as NFS does | The host would count one link too many, and it cannot be made once the host has removed the file |
| Have the next server open it by `/proc/PID/fd` | A program that wrote and closed meanwhile is missed |
| **Ask Linux in the removal, and put the answer in the ledger and the Result** | Chosen. A file with no link and no other user can get none, but by `/proc`. So that answer is final |

The server's own open files were what hid a reader. It now takes the lease on its lock's open file, and waits for a sync that has the file. Where there is no lease, it searches `/proc`.
A refused lease also makes the chip keep sharing a file whose open it has not yet told of. Before, such a file was given up even with no fault.

The price is a 125 that may be false: for another user's file or one on NFS, and for an open file that the host removes or replaces while there is no server, or just before one dies.
There `echo more >>a; rm a` and `rm a` leave the same folder, and after the first the job would read stale bytes.

What stayed silent until K13 was a file that the job has made and removed, on which there is no lease to be had, and whose other user `/proc` does not show. To the server that looks just like a private temporary file,
which must outlast a fault with status 0. There is no lease to trust on NFS and FUSE, on a file that its owner may not read, or under `flock` and `fcntl` locks at once.

### A removal by the host before the Hold
A kernel tells of an open after up to 50 ms. If the host had removed the file by then, the Hold failed in silence, and the job never saw what a program of the host's went on to write.

| option | why, or why not |
|---|---|
| Have each open wait for its Hold | Exact, but a round trip to the host for each cached header. Not built |
| 125 for each Hold that fails | It fails a compiler beside an editor that saves by rename |
| Drop `IN_EXCL_UNLINK` | The removed file's events come under the name of its successor |
| **Keep a descriptor of what inotify shows open, then search `/proc`** | Chosen. Either gives the file itself, so nothing that was written is missed |
| **125 if both fail and the name's first event was a write** | Chosen, for `echo more >>a; rm a`. An editor's first event is a rename |

The manual has what is still missed.

## The manual's other limits
| limit | verdict |
|---|---|
| SQLite in WAL mode on both sides, and order between two folders | Races, which line 5 of the contract allows, as NFS does |
| Stores through an older mapping on overlayfs and FUSE | Linux gives no event for them. So on overlayfs every fetched file of a directory in use is looked at before each input, and each second. That was not timed. FUSE dates a store only when it is written back |
| An open file with no name, after its server is lost | See [removed files](#removed-files) |
| The others | Costs, or they come with a message |

## The audit afterwards
`new-files` ran once on 1b1787b0, with seed 770108, four errands and only `kill-servers`: 27 faults and 22,163 calls. **P36 was broken in 1 of 247 rounds,** by another false conflict:
"the job went on to read the old version". `noteRead` counted an open as a read, although a lock that follows waits for the new server and so brings the new bytes.
To forgive each open that a lock follows would hide a read between the two. So the first read or mapping after an open is noted instead. To note every read would fail `tail -f` at each death of a server.
The open's lookup would have given a second false conflict, so a later lock or read of the same file now counts as looking again.

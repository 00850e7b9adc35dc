# The host's side of live folders

A job used to get a snapshot of its folder, and its changes were copied back at the end. That gave stale builds with status 0, and each job paid for its whole tree.
Now a server on the folder's machine answers the chip's questions and makes its changes. [foldermsg](../internal/kernel/fs/foldermsg/doc.go) has the protocol, and
[storage/folder](../internal/storage/folder/doc.go) the server. This entry has the choices on the host's side.

All times are from one machine of 32 cores on ext4, with a load average of 25 to 150 from other work. They vary by a factor of two from run to run, so only large ratios mean anything.

## Which process serves
| option | why, or why not |
|---|---|
| Always the client | A detached job would lose its folder, and each job would start cold |
| The supervisor | It needs no new process. But a folder on a hung mount, or a fault in the server, would take a host's instances with it |
| **A process of its own, under the supervisor** | Chosen for chips that stay up. `run` and `--connect` use the same code in the client |

The client also serves by itself if its user, groups or privileges are not the server's, so a job never has more rights than its client. It does so too once its host is lost.
That was overlooked at first: the client outlived `rookery host`, and waited for ever for a server.

**Descriptors do not outlive a process.** After a kill, or `down` and `up`, a detached job has no client to hand its folder over again, and on one host nothing was fetched ahead.
It would wait until `attach`. Fetching everything at `--detach` costs the whole tree again, and a second process that holds the descriptors does not survive `down`. So the server notes where Linux says
that each descriptor leads, and the next one takes that path only if the device, inode and time of birth are the same. It still opens no path that a client or a job has named.

An idle server first kept its descriptor, and `umount` then failed after the job had ended. Now it closes that and keeps only its watches, so the chip's cache stays warm for ten minutes.

## Exactly once
The ledger has one record before each change and one after it. Neither is synced: a killed process loses neither, and after a reboot the changes themselves are in doubt.
Syncing the ledger with the folder would only help if the chip had also missed the word that they were synced, so it is not done.

- It is in `/var/tmp`, by user. In the state folder or the store, a server of another host or client on the same machine would not find it.
- With no ledger, changes are made again, and what is in their way is kept as in a conflict. Mostly that is their own work. So the verdict waits for the last of them, and a kept file that is a prefix of the new one is dropped.
- A job of 400 rounds of `mkdir`, appends, `ln`, `mv`, writes in place and `rm -r` had its server killed about every 50 ms, some 400 times. Its files were the same as on Linux, and its status 0.

## After a reboot
Then nothing says which of the unsynced changes are on the disk. A test draws stories of 40 changes, stops each at a random point, zeroes unsynced files in half of them, and replays.

| how changes are made again | result |
|---|---|
| Each by itself, by path | Wrong bytes with status 0 in 4 of 16 jobs of the audit, on real ext4. A file had its new length and zeros, and the append went after them. Or a log had been rotated, and the append went into the next |
| All together. Files are found by their ids, and names are skipped up to the last whose effect is there | 284 of 1,500 stories had a false conflict: the server no longer knew its own versions |
| The same, and the chip says which changes met nothing of the host's the first time | 45 of 1,500. A directory that was moved away and back seemed to prove that all in between had been done |
| **The same, and the point is chosen at which all the names agree best with the disk** | None of 1,500 |

With hard links added, 1 of 1,500 had a false conflict: the file lived on only under a name that none of the replayed changes had, and its unsynced bytes were not written again.
Now the folder is searched once for the ids of older files that were written and then lost their names, and none of 1,500 fails. The search may read the whole tree, only after a reboot, and was not timed.
It needs times of birth, since another file may have taken the inode, and it finds no link outside the folder.

**The host's last edit.** A file first counted as untouched if its ctime was within 2 s of the last Result, so an edit on the host in those seconds was written over.
A shorter bound cannot help, since the last Result may be another file's. The mtime alone cannot decide, since the disk may keep a write without the time that is set after it.
So now each byte must also be zero, a replayed change's, or the file's old one. Where the chip lacks the old bytes, the mtime vouches for them: it must be the old one or a change's,
unless a later change met nothing of the host's. What that could not tell, until [doubtful files were copied](replay-after-power-loss.md):
- Without the old bytes, an edit within the old length is missed if its mtime did not reach the disk, or was set back to one that passes for the job's.
- Without them, a job that overwrites or removes old bytes gets a false conflict if the disk kept a write of its last 250 ms without its time, or the file system does not keep the times that are set. Both versions are kept.
- An edit that only shortens a file, zeroes it or restores its old bytes looks like the loss of power itself.

## Conflicts
The host's version is renamed, and not copied. That takes no room, and a program that still writes it loses nothing.

A wrong guess: that a file of the same size and mtime is unchanged, whatever its ctime. `echo host >a; touch -d @1000 a` then lost the host's bytes to a job's `rm`. The opposite rule made a conflict of each
`chmod` or `mv` of a log that a job was writing. Now the bytes are compared where the chip has read them. Otherwise a moved ctime is harmless only if the mtime is that of the chip's own last write.

Renaming was wrong for a file that both sides have open. With SQLite, or two writers under range locks, it split the file in two, and commits were lost. So a write is compared three ways,
with the bytes that the chip had and those that the host has, and only the same bytes conflict. If a program on the host is writing the file, that is then copied and keeps its name.
A store to a page that the job's own write had left dirty moved no time, and 139 of 300 increments under a lock were lost. Such a file is now compared with the chip's bytes at each lock.

A file whose bytes the host has refused may not be renamed over another. Otherwise `cc -o tmp && mv tmp prog` on a full disk would replace a good program with half of one.

The server keeps files by `O_PATH`, and opens them for each write. With a descriptor open for writing, the host could not run a program that a job had just built.

## What inotify misses
| what | first try | now |
|---|---|---|
| Stores through a mapping | Look at the last 1,024 files that were fetched. That missed all that were fetched ahead | inotify does report opens and closes. Files that some program has open are looked at before each input, and read again up to 1 MiB. Larger ones have their pages cleaned, so that the next store moves their times |
| Writes through another link | Looked at before each input | Also before any event is reported, if there are at most 32, since they came out of order |
| The time of a directory that nobody has listed | Missed. A random story found it | Looked at like a linked file |

On overlayfs and FUSE, Linux does not tell of a mapping whose descriptor was closed before the directory was watched. There only the last 128 files are looked at within a job. The next job finds the change.

## Clocks
The offset is zero while the clocks are within 200 ms. With a bound of 2 ms, the guests' clock, which may lead by 50 ms, would have moved every time that a job sees.
A file server with a wrong clock needs no second offset. One that is learnt from the first write would change in the middle of a job, and put directories out of order. The server just leaves
the file server's own times on what the job writes, as Linux does. That was tested with a faked file system type, and not on NFS.

## Speed
A chip of 8 kernels with `"power"`, and a tree of 1,692 names. Times are in ms.

| | snapshot | first live version | now |
|---|--:|--:|--:|
| first `true`, beside a file of 200 MiB | 1,003 | 230 | 234 |
| later `true` | 59 to 95 | 104 to 109 | 36 to 62 |
| first `git status` | 2,067 | 613 | 683 |
| second `git status` | 370 | 373 | 153 |
| first `grep -r` (the snapshot had been taken by the job before) | 569 | 30,767 | 1,859 to 3,402 |
| `tar x` | 738 | 4,477 | 1,660 |
| `rm -r` | 794 | 2,408 | 498 |
| 200 rounds of making and removing two files, as `configure` does | 639 | 3,474 | 2,876 to 4,446 |
| `cp` of 200 MiB | 2,682 | 6,487 | 3,533 |

In a tree of a million files, a job after the first takes 31 to 76 ms. A change of two bytes among 100,000 files keeps 11 KiB.

What each change gained:
- **Neighbours.** A fetch cost 18 ms: a round trip, and seven syncs for the store and its spare. From the fifth fetch on, small files of the same directory come along, and on one host no tree is made for them. Together those took `grep -r` from 30.8 s to 3.5 s.
- **Remembering roots.** `/job` is a link in a copy of the image's index, so each job made and secured 1.4 MB. That was 90 of the 110 ms of `true`. Each new path still costs that once, and `run` each time.
- **Less work for each change.** A fifth of the server's time went into asking, at each step of each path, whether a directory is a state folder. About as much went into looking at the events of its own changes.
  A cache, and letting those events gather, took three rounds of `tar x` and `rm -r` from 11.5 s to 7.6 s of CPU. A quarter of the rest is ext4 making files. The last figures for `tar x` and `rm -r` were taken while the kernels wrote some names behind: see [live-folders.md](live-folders.md).
- **Lists by content.** From outside, each job left a list of all its files on every host. The list is now split by the files' hashes, so an edit changes one or two parts of about 256. That was not timed.

Not done: a file is fetched whole, so each version of a large log that a job follows takes its size in the store.

# The server's work for a name

`tar x` into a folder took 22 times a volume's time, and the server's CPU was over half of that. The aim was 11. **It was missed:** the server's CPU fell by about a quarter, and no gain in time is shown.
All was measured on three cores of a host with a load of 60 to 250, with 2,330 names of Go's sources, four kernels, and the chip's state on tmpfs. So only counts are firm.

## Where the server's CPU went
By `perf`, under `tar x` on ext4. One run each, and the rows overlap.

| | before | after |
|---|--:|--:|
| Go's scheduler, and its monitor. These grow with the time, and so with the crowd | 23% | 24% |
| The call that makes the file, mostly ext4 passing over inodes just freed | 17% | 4%, by the disk's history alone |
| Writing its bytes | 11% | 14% |
| Looking at its own events | 10% | 10% |
| Walking paths | 8% | 7% |
| `fsync` of each file | 5% | 9% |
| The ledger | 4% | 5% |
| Asking whether the file has a writer | 4% | 3% |
| Sending | 4% | 5% |

**The limit** is about ten calls for a file: make, write, date, sync and close it, and record each step. The profile is flat, which was the wrong guess: walks were over half of the calls on files, but a twelfth of the CPU.

## What was built
| waste | now |
|---|---|
| A file took seven walks, of three calls for each name and three for the top | A path that has been walked goes to `openat2` whole, with one `statx` for each directory on it, for the guard. No descriptor is kept, so none can outlive a rename |
| A look that found nothing described its directory | Only one that finds something does |
| The events of a new file were looked at after its create, and again after its writes | Only the second is left |
| A write opened the file once more to ask about writers, which was an event too | It asks by the descriptor that is kept for the sync |
| A result took 750 bytes of the ledger | What is zero is left out |

The changes were not timed apart. Nearly all of the calls that were saved are the first's.

| | before | after |
|---|--:|--:|
| All the server's calls for a name, with polls and the scheduler's: `tar x`; `cp -r`; `rm -r` (one run) | 225; 199; 103 | 155; 133; 63 |
| Its CPU in seconds, with the folder on tmpfs, in three pairs in turn: `tar x` | 3.4, 3.4, 3.4 | 2.9, 2.5, 2.5 |
| `cp -r` | 4.8, 3.2, 2.9 | 2.8, 2.5, 2.3 |
| `rm -r` | 2.9, 1.6, 1.8 | 1.7, 1.6, 1.6 |
| The time of `tar x` in those | 6.1, 7.6, 8.3 | 8.4, 6.0, 7.8 |

`TestANameTakesFewCalls` pins the calls on files. `TestAPathThatWasWalkedFollowsTheHost` moves a known path's directories, and makes them links and Rookery's own.

## What stands in the way
A file's write, its times, two holds and a look all come in the window of the next create, and the host must have them first. So all the server's work is on the trip, and no row above is over a seventh of it but the scheduler's.

| not built | why |
|---|---|
| Keep the last directory's descriptor | To show that it is still at its path takes the same calls as to open it |
| Skip the `statx` of the directories above | Only an event would then tell that one has become a state folder |
| Skip the question about writers for a file just made | The host can have opened it, and a count of events proves nothing |
| Skip the look at its own events | The host's can be merged with them |

## Without fanotify
The server [cannot ask by name](bugs/za5-merged-opens-hide-a-mapped-store.md) whether a file has a writer, so each input and lock took a `stat` of every cached file.
A lease tells, but it needs an open, which is an event and calls for the question again.

Now the server opens the file, takes the events, sees that the name still leads to it, and only then asks. So the answer covers its own open and any that was merged with it.
It asks after eight looks, which cost about as much, and after twice as many each further time. So two servers of one directory wake each other ever more seldom.

| 10,000 cached files, seconds for 50 locks, four times over (one run) | | | | |
|---|--:|--:|--:|--:|
| with fanotify | 0.39 | 0.19 | 0.14 | 0.11 |
| without, before | 2.6 | 4.3 | 4.1 | 4.1 |
| without, now | 2.0 | 0.29 | 0.38 | 0.49 |

**Cost.** One more lease for each file that has been opened, in which a host's `open` that will not wait [gets `EAGAIN`](bugs/aq7-hosts-nonblocking-open-fails.md).
**Left.** Files on overlayfs, and another user's, are still looked at each time: Linux gives no answer for them.
`TestWithoutFanotifyACheckLeavesFilesWithNoWriterAlone` counts a check's calls (285 before, 149 now), and hides a writer behind a merged open.

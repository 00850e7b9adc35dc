# The smaller rules of the design, and their reasons

[docs/design.md](../docs/design.md) keeps the rules that a newcomer needs. These are the rest, as they stood when that page was cut down. Each links to the entry with its numbers, if there is one.

## Why two layers
Neither Barrelfish nor Popcorn Linux survives the loss of a kernel ([prior-art.md](prior-art.md)). More than 20 plausible variants of the rules for windows, restarts and recovery each lost data or forked history in the models.

## Determinism
- LR/SC reservations are saved like any other state. Migration needs the same as a checkpoint does, which is a second reason why waiting is data ([waiting-is-data.md](waiting-is-data.md)).
- `Run` takes an absolute target, so how a window is sliced changes nothing. Going idle ends a window. A miss in the TLB or the translation cache is no stopping place, and a store to translated code invalidates it.
- For a process that runs long, the host's page tables stand in for the TLB. That is only a cache, and its "windows" have nothing to do with a log's ([windows-on-memory.md](windows-on-memory.md)).
- The guest's clock is never behind that of a message that was applied. A timer that fires is an entry.
- The translation cache also has copies of programs that guests have just built, samples and locks ([shared-translations.md](shared-translations.md#damage)). Where the store gives no leases, as on NFS, each instance runs a private copy. Over a tmpfs under overlayfs, each has its own copies of mapped files.
- Pages that Linux has read from the disk again are checked again before anything leaves the kernel. While anything on the host reads from a disk, that takes a little of each kernel's time ([rot-beneath-mappings.md](rot-beneath-mappings.md)).
- Whether a file of the store was found or lost is logged in a later window, once between two checkpoints, and what the kernel sends next waits for that. A replay may fail a read of which the log says nothing ([lost-files.md](lost-files.md)).

## Windows and channels
- An entry names the epoch, term and index of the window that it cuts. Proposals are never forwarded, and Raft's empty and membership entries are not windows. With several entries in flight, each window has its own limit.
- A window waits for its commit if it is a term's first, is to be saved, or attaches or detaches a client.
- Acknowledgements are outside the log, so a kernel never sees them. One rides on the next message, or goes alone after 150 ms. Inputs are acknowledged only after their commit, and what a leader has merely proposed is forgotten with its term.
- Messages are always applied. A leader whose outbox is full proposes windows in which no thread runs.
- One kernel issues an attachment. Its expiry is an input, and an unknown one is an error. A job is state of its kernel until a client says that it has all the output and results.
- On up to seven kernels a message takes one hop on three, two on four or five, and three on six or seven.

## Take-over and recovery
- Heartbeats at 100 ms among 1,000 processes fill two cores, so idle groups send nothing. A kernel with a thread to run or a timer to fire is not idle. Timeouts grow with the delay that an instance sees,
  and with more than 16 threads waiting for each core. Raft never waits long for `Run`, and take-overs back off, because a busy host must cause none ([noticing-failure.md](noticing-failure.md)).
- The rule that stops a minority never holds up elections, changes of members or recovery.
- A recovery probes first, so that it never stops a healthy group. It reads logs only from the processes that it fenced: a restart voids the round. The seat with the greatest log leads the new epoch unelected,
  and each other seat votes once it holds an entry of that epoch ([recovery.md](recovery.md)).
- A clean stop syncs and marks the disks of dead instances too.
- A halt must not take down each backup in turn, so the halted seat stays leader. Backups do not normally execute, so tests always run a shadow replay.
- A kernel's own instance never waits for memory. What does not fit there, or in a stand-in that grows, goes to the disk.

## Checkpoints
- They hold changed pages and records, and name their base by index and hash. A compiler that starts and exits between two is never copied, and nor is a page that has not really changed.
- They travel on a connection of their own. A backup pulls chunks of 256 KiB, eight at a time between hosts, and nothing bounds a host's total.
- Saving gets at most a quarter of a kernel's time, unless its log outgrows its share of memory or disk, and a load takes about 0.3 s a gigabyte. That is why the bound on a replay ends at about 1.4 GB ([large-heaps.md](large-heaps.md#in-one-job)).
- A replay needs the most memory that the kernel has held since its checkpoint. So one that has given back an eighth of its host is saved.
- A new chain starts when half of the old one is garbage (two thirds, for a large heap), or when a large process has ended.
- A leader that finds a shed page rotten in its chain gives up its log, and a backup takes over. So does one with a rotten checkpoint whose only good backup comes back restarted, and the kernel is then recovered from that copy.

## Homes
- Only holders are recalled, all at once. A tree of relays saves nothing, and could overtake a grant. Freeing may be lazy, and invalidating may not. A revoke that meets another waits for it ([unmap.md](unmap.md)).
- A capability's whole tree has one home, so that a revoke never walks a chain. A right is recalled once and for good, so it needs no turns. The calls that a revoke waits for include those whose path went by it, as a `dirfd` or in `/proc/PID/fd`.
- A tree, an open file, or a small file with no name moves with the only process that has it ([homes-that-move.md](homes-that-move.md)).
- Listing a page's new owner first is what defeats the three-kernel race in Barrelfish's notes ([hand-overs.md](hand-overs.md)). An unmap's recall waits for no thread, only for a page that is being handed over.
- Rare calls ask every kernel so that the common ones need keep no count.
- A call that sends or causes a signal returns only when every kernel that runs the process has heard. So does one that closes a file by the way.
- Offers, holes and remote atomics were built for the `unmap` benchmark. Each pays there, and real tools seldom use them.
- What is to move to another host has its allowance of memory there first ([one-memory.md](one-memory.md)).
- In a live folder a file is known by its device and inode, so folders may overlap. A grant says up to which job its directory has been listed, so a job's start recalls nothing. Users share no cache, so the host alone decides on rights ([live-folders.md](live-folders.md)).

## Easy to get wrong
- One instruction or call can need several contended pages, and must still make progress.
- A spinning guest never blocks. `sched_yield`, `pause` or a loop that changes nothing idles the core until a message or a short timer, or it would burn the CPU that the lock's owner is waiting for ([spinning.md](spinning.md)).
- `fork` is local and copy-on-write, and inherited descriptors are counted for each kernel, since a round trip for each of 40,000 forks is minutes ([reference-counts.md](reference-counts.md)). Placement at `exec` does not hold up the parent. `fork` of a process that spans kernels is one snapshot.
- A futex wait must not miss a wake that is sent between its check and its enqueue. A rename changes two names at once. A shared offset, `O_APPEND` and make's jobserver pipe are shared state.
- A vector access needs only the pages of its next element. A fault leaves `vstart`, which is saved and moves like any register ([vectors.md](vectors.md)).

## Placement
- A brief process stays so that a script's pipelines do, and other jobs' threads that only wake for a moment count for nothing. A static program first runs for a moment, since many end by then ([placement.md](placement.md)).
- A thread is placed at `clone` if it may leave. The first of a batch stays, and shows whether they make few calls. There is no trial while a [survey](surveys.md) finds that they use pages which the others write.
  Then two leave, and more while those compute for longer than they wait. New threads wait a quarter of a second at most for their turn.
- All are called home when spreading has lost more than it has gained, plus a thirty-second of the process's computing and some grace. They stay until it has earned a longer trial, or has a new batch ([teams.md](teams.md)).
- Threads that must share a core get longer turns, and workers that a sibling has woken in vain wait behind the others, for a bounded time ([short-threaded-tools.md](short-threaded-tools.md)).
- The moves that `--least-moves` forces reserve room ahead, once for many, and each goes as a delta against the last. A process that moves whole sends its pages as diffs, and those that it shared by `fork` are shared again ([cost-of-a-move.md](cost-of-a-move.md)).

## Sharing the host
- Computations that have just begun get their turn first, and those that hold much memory queue, oldest first ([sharing-the-host.md](sharing-the-host.md)).
- While some wait, each turn is bound to a core. While threads that sleep on timers fall behind, there are fewer turns ([short-of-cores.md](short-of-cores.md)).
- A message that a thread with no time to spare has caused is urgent, and does not wait to be gathered ([hurrying.md](hurrying.md)).
- The instance of a kernel whose threads mostly sleep makes itself nicer than the keepers, and keeps its loop on one core while the host is full. Its long computations give way between slices ([day-beside-builds.md](day-beside-builds.md)). Between hosts its frames wait a few milliseconds to share a packet.

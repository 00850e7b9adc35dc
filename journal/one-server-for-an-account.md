# One server and one journal for each account (not built)

**Aim.** Folders become mounts of one tree for each user, machine and mount namespace. Twelve bugs came from several servers for one tree.

**What stands.** One *process* serves all folders of an account on a host, or [in the background](background-folder-server.md). It has [one budget](descriptor-budget.md), and its successor takes over all its folders.
Within it each folder still has its own goroutine, link, journal and ledger.

**What is left,** in an order in which each step can land alone. All of this is by reading.

| step | deletes | needs first |
|---|---|---|
| 1. The account names the mount namespace and the server's site | `View`, `Viewed`, `Borrowed`, `folder/mountwatch.go`, most of `fs/folder_terms.go` | A client in a container then shares no cache with the host's. An `attach` after a reboot must still be let in, since the account has changed |
| 2. A second server for an account replaces the first, or is refused | `Standby`, `ServedElsewhere`, `standBy` | `folder/banner.go` must stay for as long as a paused server can be replaced while it has locks |
| 3. `attach --dir` takes no copy | `fs/folder_naming.go`, `foldermsg/naming.go`, `chip/folder_naming.go`, `yieldsTo`, spare accounts | A way to collect a job whose folder was moved to another disk. The replay of old archives still writes in copies, so the server keeps those branches |
| 4. One journal: a `Target` names its top, and `Serve` an account | `needs`, `stalled`, `newsOrder`, `Elsewhere`, `wholeAt`, `fs/folder_kin.go` | `spec/folders` with two tops. A migration of ledgers and backlogs, which are by folder. `Guard` by mount |

**What step 4 must answer.** With one ordered journal, a folder on a disk that hangs, or one whose change can be kept nowhere, stops every job of the user. So does a folder that has been moved while no server ran, until `attach` says where it is.
One job's `fsync` waits for another's. And ten builds in ten folders would share one goroutine, which makes each change and fetch in turn. Today none of these crosses folders that do not overlap.
One journal for each set of *overlapping* folders would delete the same code and keep that. It has to join two journals when a job is given a folder above another's.

**Looked at again for 0.4.0, and left.** Folders have 23,900 lines, against 18,900 in 0.3.0. That counts all but tests in `storage/folder`, `kernel/fs/folder*` and `control/*/folder*`.
None of the steps is a plain deletion. The first takes "one tree" from jobs of two containers, which [was rejected before](which-folder-a-job-gets.md). The second needs the banner in any case, the third takes away the way to collect a job whose folder has moved to another disk, and the fourth needs a migration.
The files that they name have under 700 lines together, so they would not bring that figure near 17,000. Events that only invalidate were not built either, since [excerpts](bugs/ai7-open-files-show-appends-out-of-order.md) ended the one known stale view.

# kb5: with two folders that overlap, a job read old bytes

**How it showed.** One job had `top` and another `top/sub`. The host changed a file and left its times alone: through a mapping, or within one second on a coarse disk.
A job read the old bytes under a lock, with status 0. A counter that all three added to ended at 165 for 184.

**Found by** a model that tested the fixes of this round. 0.4.0 has it too.

**Cause.** A server judged a doubt against the bytes that it had last given, and the chip may have had others since, from the other folder's server. That failed in three ways:
- A server that had reported a change stopped reading the file, as if the chip still had no bytes.
- One that had given A saw nothing when the file went to B, which the chip fetched elsewhere, and back to A.
- Each counts silent changes by itself, so one's new version could be the one that the chip had from the other. Nor did a server adopt a copy that the chip had under a made-up version.

**Fix.** The rule: a doubt is judged against the bytes that the chip has (kernel/fs/folder_overlap.go).
- When the chip comes by a file's bytes through one folder, or writes doubtful ones, each other folder that has the file tells its server in a `Hold`: at once if the file is open there, or else with the next open. A lock or an input waits for that.
- A `Stat` says outright that the server vouches for no bytes, so nothing rests on two counts being different. One with a made-up version from another server gives the inode its extended attributes anew.

One count for all the servers of a process lost: they may be in different processes. So did waiting for the other folder's server, which may be paused.

**What is left.** By reading: a fetch of the other folder's that read the file before the host's change, and arrives between a later open and its first read. If the file was open already, its own server is asked too.

**Test.** `TestJobsInOverlappingFoldersSeeEachSilentChange`.

**Cost.** None with one folder. With two, a doubtful file that both use is fetched once more after a change. `Stat` and `Result` have a new field each.

# z1: `fsync` in a folder succeeded for bytes that the disk had refused

**Found by** a model that read the host's storage code at 0b1bbdee, and tried it on a thin device.

**Showed** A job wrote 12 MiB to a file of mode 0200 on a disk that was out of room beneath its file system. `fsync` and the command succeeded, and nothing was on the disk.

**Cause** The server opened the file for reading in order to sync it, and fell back on `sync`, which reports nothing.

**Fix** Bytes count as synced only when `fsync` has succeeded on a descriptor that is older than their write. If none can be had, the write is not made. The same rule was broken in other places:

| where | now |
|---|---|
| with too many changed files, `syncfs` stood in for `fsync` | the open ones are synced at once, to make room |
| a look for a file's other users closed that descriptor, and opened another | it uses the descriptor |
| a server that followed a dead one synced only the top's file system | it syncs each file too, and their file systems. Linux keeps a failure for both, each until somebody is told |
| after a failure, an append that was found in the cache was not written again | it is |
| `ESTALE` from `fsync` always counted as a removed file | only if a directory above it still answers |
| the server left after a failure, so the job's `fsync` succeeded as for a folder out of reach | it first says `Unsynced`, and each `fsync` there fails until a server has synced those changes |
| a job's `fsync` did nothing for bytes that the host, or a job of another folder, had written | it has the file synced |
| after a server's death, an equal line of the host's passed for the job's append | nothing can tell the two apart, so the command names the file |

**Wrong guess** The first reproducer often passed by luck, when ext4 went read-only first. `disktest.Failing` refuses only new data blocks.

**Left** If the disk fails, the server dies before its sync, and other programs take the error both by `fsync` and by `syncfs`, the next server is told nothing. FUSE and NFS were not tried.

**Tests** `TestAFailedWriteBackFailsAJobThatMayOnlyWrite`, `TestAnFsyncFailsUntilTheDiskHasTheBytes`, `TestAnFsyncCoversWhatTheHostWrote`, and `sync_test.go` in `internal/storage/folder`. All but the test of an equal line use a device that really fails.

**Cost** A server that has 1,024 changed files open stops to sync them. An `fsync` of a file with no unsynced writes costs a round trip and a sync on the host.

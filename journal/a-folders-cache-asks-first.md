# A folder's cache asks first, and gives way

The gateway made an inode for each name of a directory that a job used, and kept what jobs wrote until the folder was idle. Neither asked for room, and a dry pool
took neither back, so it killed processes for memory that no kill could free ([xa2](bugs/xa2-a-builds-outputs-killed-another-jobs-process.md),
[xa4](bugs/xa4-one-large-directory-killed-every-job.md), [xa6](bugs/xa6-a-walk-of-a-tree-killed-every-job.md)).

**The rule.** Whatever the cache takes, it asks for. What the host's disk has can leave. A call that is left with no room is refused.

## Names
| option | outcome |
|---|---|
| Refuse a directory whose inodes do not fit | Lost: one `open` among 400,000 names would fail on a host of 1 GiB |
| Keep the packed listing, and take single names out of it | Lost: it is one record, so each change would save 100 MB again, and a listing would have to merge two orders |
| **Dormant names:** a slot in the shard with a `Stat` and no inode | Chosen. Positions, `rmdir` and case folding need no change, and the state "evicted" is gone |
| Evict a directory that a running job may know, and let walks start again | Lost. A walk holds nothing, and takes a missing directory for a removed one: mode 0777, a made-up `stat`, a mount point that vanishes. So one job can meet only as many directories as there is room for |
| Forget the files of a directory that still has subdirectories | Built and removed: `cp` of a lost folder would have taken the rest for all of it |
| Let the inbox wait for room for a listing | Lost: the inbox is what gives the cache back. The listing is passed over, and asked for again |

## Bytes
Dropping pages that the host has synced helps only closed files, and only while the server keeps up. Storing them like a volume's helps open and mapped files too, and
cannot make a read stale. Both are done: the sweep drops whole files that are closed and synced.

## What the check found
`folder_audit_test.go` checks the gateway's records after each message, and the random tests also run with sweeps at random and directories of one to four names.
In its first run it found that the new eviction read a file's count of flushes after it had found the file synced, so a write between the two was evicted before the host's disk had it.
It found nothing in the older code. With that mended, 400 seeds of each passed.

A build that swept after every twelfth message, with directories of three names, was run through the real folder tests. It showed that a directory whose names were forgotten kept old times,
since a server tells those only by the directory's own listings. The simulated server tells them by the parent's too, which had hidden it.

A wrong guess: that making a folder's files storable was one line. The search for stores through mappings looked only at pages in memory, and would have lost the others.

## What is left
- Names that the host adds to a directory that is listed come in unasked. They go at the next sweep, unless the directory is open or has a file in use.
- Only the gateway's own pool starts a sweep. On another host, the inodes of files that jobs have made there stay until then, and more are refused.
- By reading: a watch or a bind mount of a file that is evicted between its lookup and the call's next step takes it for removed. The older eviction had that too.

## Costs
Two runs each, on four shared cores, before and after:

| | before | after |
|---|--:|--:|
| first walk of 50,000 files, with a `stat` of each | 2.6 s, 2.2 s | 2.9 s, 2.4 s |
| second walk | 1.1 s, 1.1 s | 1.6 s, 1.4 s |
| 300 MiB of outputs, if they are stored beyond 32 MiB as in a volume | 2.5 s, 1.7 s | 4.5 s, 2.8 s |

So outputs are stored only for want of memory. The walks have not been profiled.
Names in a directory of over 16,384 wake 128 at a time. A linked file that has been dormant costs a question to the host when it wakes, one for all that wake together.

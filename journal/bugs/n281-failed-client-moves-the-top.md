# n281: the top of a folder does not get the job's time, after a client that failed

**How it showed.** A `utimensat` of a staged file failed, and with it the copy-back. The next `attach` ended with 0. The job's folder itself then had the time of the failure, and not the earlier one that the job had given it.
Any failure does so that comes before the chip has sent all, such as a full disk. The directories below, and all files, have the job's times.

**Found by** an attack on the clients that made their calls fail.

**Cause.** The staging folder moves the time of the top when it is made and when it is removed. The next client is told of an earlier one only if that was sent all (`Done.Again`). Otherwise it takes the moved time for the host's, and keeps it ([n163](n163-directory-time-after-a-kill.md)).

## Still open
`test/open/n281-failed-client-moves-the-top`. The time is later than the job's, as after a `touch` by the host. No file's bytes or time are affected.

Two fixes were built, and each made the reproducer pass. Both were dropped, since both hid a `touch` of the folder from `make`, with a rule that depends on it. Without them `make` saw every one of these.
- The chip told of every earlier client that it had begun to send files to. A `touch` between the two clients was then lost, in 21 of 21 runs.
- A client that failed put the time back, if nobody else had moved it. A `touch` between the clients was kept. But one that a watcher made on seeing the staging folder go was lost in 1 of 20 runs, with no delay injected:
  no call removes a name and keeps its directory's time. And after a client that was killed the bug was still there.

# n94: a client that outlives a restore halts its kernel

**How it shows.** A backup is taken while a job has a client. The job says more, and the chip is put back while that client still waits. Its kernel halts with "history is lost", the client ends with 125, and no new job starts there.
Nothing is answered wrongly, and `down` and `up` cure it, since the client has gone by then. [survival.md](../../docs/survival.md) says that such a chip goes on.

**Found by** the author of the fix of [n18](n18-restored-chip-gives-a-client-another-job.md), and repeated by a tester.

**Cause.** The client has had more messages on its attachment than the log accounts for (`post.testClaims`). That is also how a kernel learns that several old disks have cost it a part of its log.

Still open: the kernel cannot tell the two apart from that claim. To end only the attachment would let a kernel that has lost confirmed work go on, wherever a client is the only witness. A fix needs the operator's word that the chip was put back, and was not tried.

**Test.** test/open/n94-backup-under-a-live-client, which is expected to fail.

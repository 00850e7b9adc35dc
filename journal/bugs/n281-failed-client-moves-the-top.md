# n281: the top of a folder does not get the job's time, after a client that failed

**How it showed.** A `utimensat` of a staged file failed, and with it the copy-back. The next `attach` ended with 0. The job's folder itself then had the time of the failure, and not the earlier one that the job had given it.
Any failure does so that comes before the chip has sent all, such as a full disk. The directories below, and all files, have the job's times.

**Found by** an attack on the clients that made their calls fail.

**Cause.** The staging folder moves the time of the top when it is made and when it is removed. The next client is told of an earlier one only if that was sent all (`Done.Again`). Otherwise it takes the moved time for the host's, and keeps it ([n163](n163-directory-time-after-a-kill.md)).

## Still open
[test/open/n281](../../test/open/n281-failed-client-moves-the-top). The time is later than the job's, as after a `touch` by the host. No file's bytes or time are affected.

Two fixes were thought through, and neither was built. Both would set a time back, which is what hides a change from `make`.
- The chip could tell of every earlier client. Then a time that the host gives the top between the two would be lost, where now it is kept.
- A client that fails could put the time back. It cannot see what the host changes within the same tick as it makes or removes its staging folder, and a client that is killed would put nothing back.

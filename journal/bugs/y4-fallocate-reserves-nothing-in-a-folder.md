# y4: `fallocate` reserved nothing in a folder

**Found by** a model that tested builds and everyday tools at 0b1bbdee.

**Showed** 32 MiB on a disk of 8 succeeded, with `fsync` and status 0, and left a hole.

**Cause** The host was told only the new length.

**Fix** The call first has the host reserve the room, with `FALLOC_FL_KEEP_SIZE`, and fails with the host's error before the chip has changed. The request goes through the journal, behind the file's earlier changes, since a cut that came later would free the room.
On a file system that cannot reserve, the server compares with the room that is free. While the folder is out of reach the job goes on, and the room is reserved when it is back.

**Test** `TestFallocateReservesRoomOnTheHost`.

**Cost** A round trip to the host for each call.

# ax7: after a job of an inner folder, another's watch got no `IN_MOVED_TO`

**Found by** a model that tested live folders at 8e51c2cd. 0b1bbdee never gave that event.

**Showed** A job in `p` watched `d`. A job in `p/d` renamed a file and ended. From then on, a file that the host moved into `d` was told as made and closed.

**Cause** Once two folders have told of a directory, the gateway takes no unasked news of it, and asks about each name. The server tells a name's story once, and had spent it on the listing that was set aside.

**Fix** The gateway keeps the story of any name that it doubts, and puts it before that of the answer.

**Test** `TestAWatchIsToldOfAMoveAfterAJobOfAnInnerFolder`.

**Cost** Eight bytes in each file's record.

# ra11: on a slow link a job that wrote to its folder never ended (also ob4)

**Showed** At 60 KB/s a write of 1 MiB was sent again for ever. After the fix of sa9, so was an append of 15 MiB at 6 Mbit/s.

**Found by** a model that tested live folders at c3ad71be, and one that tested the fixes at 5a7cfa36.

**Cause** The gateway's Pings queued behind the Change, and the server was dismissed as silent before it had all of that.

**Fix** A server that is receiving is alive. Its attachment tells of each part of a message that comes, and the server then sends Receiving, at most twice a second. Smaller Changes would have undone sa9, and more patience would have slowed each take-over.

**Test** `TestAPartOfAFrameIsAnArrival` and `TestAServerShowsLifeWhileAMessageIsOnItsWay`. The two jobs now end after 19 and 22 s, and the link carries the append once.

**Cost** Two small messages a second while a folder is in use, and none while it is idle.

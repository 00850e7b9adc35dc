# au6: `rm -r d` on the host gave a watch beneath `d` no event

**Found by** a model that tested live folders after the fix of y5. 0b1bbdee has it too.

**Showed** A watch of `d/f` got no `IN_DELETE_SELF` and did not end. A watch of `d` ended, with no `IN_DELETE` for its files.

**Cause** The server could no longer look into `d`, and reported only that it was gone. The names beneath it stayed in the gateway's records.

**Fix** The server has inotify's events for those names. It reports as gone each one whose last event is its loss. The gateway tells what a directory has lost before it tells of that directory's removal.

**Wrong guess** That each watched thing must be searched for. The events say which were moved out.

**Test** `TestWatchesAreToldOfAllThatGoesWithADirectory`.

**Cost** The chip takes in each name of a removed directory that it had listed.

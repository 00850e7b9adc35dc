# ya10: a short cut during the replay after a reboot brought old names back

**Showed** A folder's machine restarted with unsynced changes, and its link then stalled for 7 s. Of a job's 40 temporary files, 12 to 18 were there again, with status 0.

**Found by** a model that followed the design review's suspects at c3ad71be.

**Cause** After 5 s with no message the server planned with the changes that it had. It found no file at the names of that prefix, and made them anew. By reading, a question that the gateway sent amid the changes ended the gathering too, with no fault at all.

**Fix** The timer is gone, and a gateway sends no question until it has sent all those changes again.

**Test** `TestAReplayWaitsForAllItsChanges`. The order of questions has no test of its own.

**Cost** None.

# ya3: what a job wrote after `fchmod` reached the host under the old mode

**Showed** A job narrowed a file to 0600 and then wrote a secret. Another account read 197 of 200 such.

**Found by** a model that tested live folders at c3ad71be.

**Cause** A round has the bytes first and the attributes last, and a mode that was set while the file was open for writing waited for the next round.

**Fix** That short cut is gone: a call that changes a mode, also by an ACL, returns when the mode is in the journal. To send a narrower mode first in the round would not do, since a later batch reads bytes that were written after the round began.

**Test** `TestBytesReachTheHostUnderTheModeThatTheyWereWrittenUnder`.

**Cost** `fchmod` of a file that is open for writing takes a message to the gateway and back, and none to the host. In three runs on a busy machine, 1,000 such files took 2.3 to 4.4 s, and 2.9 to 4.7 s before.

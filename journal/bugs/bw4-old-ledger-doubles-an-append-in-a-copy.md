# bw4: an append was made twice in a copy of the folder

**Found by** a model that tested the fix of bj1 at 23eeaeaa. No release had it.

**Showed** A server was lost with an append sent but not begun, and the chip was exported. The archive was restored and the job collected. The folder was replaced by a copy, and the archive restored again. `attach` appended the line again, with status 0 and no message.

**Cause** A fix of [bj1](bj1-blind-replay-drops-an-equal-append.md) held that a change which the old ledger shows as never begun is in no copy. But a replay makes changes under its own ledger, and leaves the old one as it was.

**Fix** That change is undone: a replay in a copy is blind.

**Rejected, by reading** To stay blind only if a record shows an earlier replay. That record has gone with [bw1](bw1-restore-drops-a-jobs-only-results.md), and a replay on another machine would leave none here.

**Test** None, since none of the code stays. The script that showed it passes.

**Cost** bj1 shows in a copy of the folder again, where the command names the file.

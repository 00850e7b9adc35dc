# n58: a job put its stdin's offset back, and lines were read twice

**How it showed.** `while read x; do rookery exec ./prog $x & done <list` ran some lines twice. Two jobs that shared one file as their stdin both had all of it. And `attach` left nothing of a file to the next command.
**Found by** a second tester of the clients, who attacked the fix of [n38](n38-unread-input-is-swallowed.md).

**Cause.** That fix read the file without moving its offset, and set the offset in the end, wherever others had taken it meanwhile.

**Fix.** The file is read as stdio reads it, by `attach` too. What the job has not taken is given back, unless another command has read on.

**Test.** `TestAFileThatOthersReadTooIsReadOnce`. **Cost.** A client that is lost leaves the offset where it had read to, as before n38.

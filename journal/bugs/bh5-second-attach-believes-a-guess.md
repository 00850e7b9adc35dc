# bh5: a second `attach` believes the first one's guess

**How it showed.** A job read zeros from a FIFO. Its client was killed, and then the first `attach` too. The second ended with 0, and the job had missed 1,000 bytes.
That hit 26 of 60 jobs with the fix of [bb2](bb2-notes-of-pipes-stay-for-ever.md), 1 of 60 before it, and none of 60 at 0b1bbdee.

**Found by** a model that tested the fixes of the streams.

**Cause.** A client that has had to guess its place tells so only at its end, and its note calls the guess certain. With that fix, every FIFO that was opened anew led to a guess.

**Fix.** That fix is undone. Then none of 30 jobs was wrong.

A client that is killed within the call that consumes still leaves the next one to guess. So the note now carries each doubt from the moment it arises, also that of bytes which another program may have got, and every later client inherits it.

**Test.** The case of `TestAttachDoesNotGuessItsPlaceInAPipe` with a second kill.

**Cost.** None.

**Left,** by reading: a client with another `$TMPDIR` does not inherit the doubt. It has its own if the bytes still fit two places.

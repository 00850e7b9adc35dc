# bb2: clients left their notes of pipes in `$TMPDIR` for ever

**How it showed.** A few runs of the tests left 1,308 files `rookery-pipe-*`.

**Found by** a model that looked at `/tmp` after those runs.

**Cause.** A client [notes its place in a pipe](K26-attach-guesses-its-place-in-a-pipe.md) for the next. Only a client that collected the job removed the note, so it stayed after a kill, a discard or the chip's end.

By reading, an old note could also mislead. If three clients in turn had the `$TMPDIR`s A, B and A, the third believed the first, and so took the first place that fitted in input that repeats.
Another user's file was not believed, and another job's had another name.

**Fix.** The note is in the state folder, which under `--connect` is one in the store, and has its job's id in its name. Whoever collects or discards the job removes it.
If that is done from another machine, the next whole listing of the jobs does. No client depends on `$TMPDIR` any more.

**Test.** `TestTheNoteOfAPipeEndsWithItsJob`.

**Tried.** The note was kept as the range of an open-file lock on the pipe, which ends with the description. Each client had its own range, and only the last one's was believed. That left no file, but [blocked writers](bh1-note-in-a-pipe-blocks-its-writer.md), and was undone.

**Not built.** To remove the file at each exit misses SIGKILL. A sweep by later clients cannot tell that a pipe has gone.

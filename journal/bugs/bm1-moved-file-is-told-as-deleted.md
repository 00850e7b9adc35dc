# bm1: a watched file that the host moves is told as deleted

**How it showed.** Under `rookery riscv64`, after the host's `mv d/f .` a watch of `d/f` gets `IN_MOVE_SELF`, and then `IN_DELETE_SELF`, which ends it. 0b1bbdee gave no event at all.

**Found by** the model that fixed au6.

**Cause.** Not traced. A guess: the new name is in a directory that no job has listed, so the file seems to have none.

**Fix.** The guess was right: in a sparse folder the search for a regular file kept to one directory. The server now has [a descriptor of each watched file](../no-search-in-folders.md).

**Test.** "a file moves up" in `TestAWatchIsToldWhatTheHostDoesToNames`.

**Cost.** A round trip for each new watch.

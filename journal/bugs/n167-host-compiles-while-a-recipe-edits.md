# n167: a recipe's edit was never built if the host had compiled meanwhile

**How it showed.** A job ran `test -f a.c && sed -i ... a.c`, and the host compiled `a.c` before the job's files came back. The next job's `make` had nothing to do, though the product was an ELF file. Linux builds it.

**Found by** an independent tester of the fix of [n138](n138-host-builds-while-a-job-edits.md), with random stories.

**Cause.** That fix keeps only edits ahead that no recipe has written, and all that a shell starts after it has tested a file is a recipe.

**Fix.** What a recipe has written counts too, if it is among its own inputs, as a file that is edited in place is (`keepEditsAhead`).

**Test.** `TestNoEditIsTakenForAProduct/n167`.

**Cost.** None was seen.

## Still open
A recipe that writes a source without reading it, or whose job has also read the product (`test/open/n167-host-compiles-while-a-recipe-writes`).

No order mends it. In `unread` a recipe writes a text of the host's and reads nothing, while the host writes an ELF file. So it is in `twin`, where the text is a stamp that depends on the program. The first needs the text to be
the newer, and [rule 1](../../docs/time.md) needs the program to be in the second. With `out: prog` and a recipe that runs `prog`, in a job that has read `out` first, the same holds of `search`.

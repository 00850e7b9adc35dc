# n167: a recipe's edit was never built if the host had compiled meanwhile

**How it showed.** A job ran `test -f a.c && sed -i ... a.c`, and the host compiled `a.c` before the job's files came back. The next job's `make` had nothing to do, though the product was an ELF file. Linux builds it.

**Found by** an independent tester of the fix of [n138](n138-host-builds-while-a-job-edits.md), with random stories.

**Cause.** That fix keeps only edits ahead that no recipe has written, and all that a shell starts after it has tested a file is a recipe.

**Fix.** What a recipe has written counts too, if it is among its own inputs, as a file that is edited in place is (`keepEditsAhead`).

**Test.** `TestNoEditIsTakenForAProduct/n167`.

**Cost.** None was seen.

**Still open.** With [e2](e2-edit-in-another-folder-is-missed.md#still-open): a recipe that writes a source without reading it, or whose job has also read the product.

# v6: a job that appended to its stdin by name met an early end

**Found by** a model that tested clients and connectors at 0b1bbdee.

**How it showed.** `while read x; do ... >>list; done <list` did only the first item.

**Cause.** The question for the size overtook the changes of the folder, and also output that waited at the gate. What had been sent ahead stayed though the job had overwritten it by name.

**Fix.** Once the job has opened the file for writing or truncated it, each read shows the host those changes and then asks the client. A question about stdin also waits for an output that is the same file. See [one-file-two-roads.md](../one-file-two-roads.md).

**Test.** `TestAStdinAndItsNameAreOneFile`.

**Cost.** Such a job pays a round trip for each later read of stdin.

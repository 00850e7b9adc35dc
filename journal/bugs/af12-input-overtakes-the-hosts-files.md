# af12: input from a file overtook the host's earlier changes

**How it showed.** The host wrote `data` and then appended to the job's stdin. The job read that line, and then the old `data`, in half of its turns. It came with the fixes of v2 and v6, and no release had it.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** Two new roads for input passed by the gate that has the folders catch up.

**Fix.** Every message that brings bytes goes through that gate, pieces too. A call on the host's description is covered by the fix of [af3](af3-descriptor-reads-beyond-its-size.md).

**Test.** `TestInputFromAFileComesAfterTheHostsEarlierChanges`.

**Cost.** A check of the folders for each such read.

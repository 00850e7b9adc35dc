# xa2: a build's outputs in a folder got another job's process killed

**Showed** One job slept with 600 MiB under `--memory 700MiB`. Another wrote files to its folder until the pool was dry. The sleeper was killed, and the writer got `ENOSPC` all the same.

**Found by** a model that tested one host at its limits at c3ad71be.

**Cause** A folder's pages left memory only when it had no job. And a dry pool chose between a refusal and a kill by who held most, not by who asked.

**Fix** When the pool is dry they are stored like a volume's, open or not, so the disk bounds them. The search for stores through mappings now takes in stored pages, or it would have missed those that went to the disk before a flush. A journal asks for room once it has a batch. A call that wants more for files than an eighth of the pool is refused, whoever holds the rest.

**Test** `TestAFoldersOutputCanOutgrowThePool`, `TestNobodyIsKilledForAWrite`. `killed_writer` pinned the kill of a writer that held 10 of 16 MiB. It now holds 15, where a write still leads to a kill.

**Cost** See [the decision](../a-folders-cache-asks-first.md). Each flush of a mapped file that has been stored to reads all its stored pages.

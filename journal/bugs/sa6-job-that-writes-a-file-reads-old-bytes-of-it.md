# sa6: a job that kept writing a file read old bytes of it

**Showed** One process wrote a record every 0.5 ms. Another read a second record, and got what the host had overwritten several writes and inputs ago.

**Found by** a model that tested live folders at c3ad71be.

**Cause** The chip takes no version of the host's while a file has changes of its own, and this one always had. Nothing kept calls from the old bytes meanwhile, once the server no longer called the file restless.

**Fix** A file whose version has been overlooked *lags*, and is marked as a restless one is. A call on it has the folder checked. If it still lags, its writers pause for a second check, which therefore takes the host's version. That also holds for sizes. spec/excerpts has the wrong variant `lagging-reads`.

| lost | why |
|---|---|
| excerpts for as long as it lags | They give no size, and each read would cost a round trip for as long as the writer goes on |
| to make each write wait while it lags | A log that both sides append to would cost a round trip a line, with no reader |

**Test** `TestAFileThatAJobKeepsWritingShowsTheHostsWrites`.

**Cost** The first call that uses such a file after a write of the host's takes two round trips, and the file's writers wait for one.

**Left** Loads from a mapping make no call, so they can lag for as long as a job writes the file without rest.

**A fault of this fix** The pause that it adds to an inode has a queue of tasks, and the inode could still be saved by itself. A checkpoint just then would have held a second copy of the kernel. One seed of `TestAnAlteredClientHarmsNobodyElse` showed it before it was released.
`TestSettledKnowsEveryWaitInARecord` now lists every way from such a record to a task.

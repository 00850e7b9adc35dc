# au1: reading a log that the host appends to crawled

**Found by** a model that tested the fixes of live folders. No release had it.

**Showed** `wc -l` of a 7 MB log that grew by 100 lines a second had not ended after 30 s.

**Cause** Since the fix of ai7, each `read` of a restless file had the folder checked. That found a new version, so each fetched the whole file again.

**Fix** That part of ai7's fix is undone: a read takes the version that the chip has. `fstat` still has the folder checked. The same `wc -l` takes 2 s.

**Rejected, by reading** A check only at the end of the file: if a fetch takes longer than the writer's pause, the end is never reached. A check only if two files are restless: two growing logs would crawl.
A check only if the last read was of another file: `paste` of two growing logs would never end.

**Test** `TestAJobReachesTheEndOfAGrowingLog`. It first made 62,160 small reads, short of the end. Each report of a new version costs a fetch, as in 0.2.0, so on a crowded host that took minutes: 1,900 fetches in 45 s.
It now reads to the end 31 times. If each read finds a new version, that is reached only when the writer stalls: one time was too few to show it.

**Cost** Reads could again show a busy host's writes out of order, until they came to ask for [parts of files](ai7-open-files-show-appends-out-of-order.md).

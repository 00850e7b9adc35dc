# N6: `pread` of stdin gave old bytes after the host had changed the file

**Found by** a model that listed the limits of the manual of 0.4.0.

**Showed** The host overwrote the job's stdin, and then told the job to go on. `pread`, and a read through `/dev/stdin`, gave the old bytes, with status 0.

**Cause** A read at the shared offset is checked against the host's bytes. Any other was served from what had been sent ahead, for as long as the job ran.

**Fix** Such a read measures the file first. One measure stands for 10 ms, or until the job gets a signal or a lock. Once the file has changed, these reads fetch pieces, which the next change drops.
To ask at each read lost: `while read` from `/dev/stdin` would pay a round trip for each byte.

**Test** Three cases of `TestAJobSeesItsStdinGrowAndShrink`.

**Cost** A round trip, about 1 ms, for each 10 ms of such reads. They wait for a client that is stopped. It does not show in one run each: 20 MB through `/dev/stdin` took 0.47 s before and 0.40 after, and a `while read` of 20,000 lines 0.41 and 0.28.

**Left** A mapping shows the file as it was when it was last mapped. An edit that keeps the size and the mtime is missed if it comes before the first measure.

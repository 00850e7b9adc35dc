# K11: devices and datagram sockets were read ahead

**How it showed.** A job that read two messages of a `SOCK_SEQPACKET` stdin got them run together, and left none to the next reader.

**Found by** the model that mended the streams, which wrote it down as a limit.

**Cause.** What cannot be looked into was read up to 1 MiB ahead, unless it was a terminal.

**Fix.** All of those are read as a terminal is, once for each read of the job's. `/dev/zero` and its like are still read ahead. A file is [no longer consumed ahead](K25-another-reader-of-stdin.md).

**Test.** `TestAJobTakesOneMessageOfStdinForEachRead`.

**Cost.** A round trip for each read.

**Left.** A client that is killed between such a read and its sending loses those bytes, as any reader would on Linux. For the job's own terminal, [no design avoids it](../standard-streams.md#what-no-design-avoids).

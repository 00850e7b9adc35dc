# n189: a stdin that was a file could not seek, so programs gave another answer, with status 0

**How it showed.** `{ rookery run head -n1; cat; } <list` printed only the first line, since `head`, like stdio at exit, seeks back over what it has read ahead. A program of two passes read nothing after `rewind(stdin)`.

**Found by** an independent tester, with qemu-user as the control.

**Cause.** Every stdin was a pipe to the guest.

**Fix.** A stdin that is a regular file now has positions, which are the host's (job/inputfile.go). Reads in order still go through the stream, so [n38](n38-unread-input-is-swallowed.md), [n58](n58-shared-input-is-read-twice.md),
`--detach` and `attach` are as they were. The kernel keeps the last 512 KiB that were read. For any other place it asks the client, which reads there without moving the offset. In the end the host's offset is put where the guest left its own.
A client that cannot serve such a read, because it attached with another input or another command has read a part of the file, ends with 125 and says so.

Taking the file in, as a carried program is, was considered and not built: it would copy a huge file for a job that reads none of it, and give all of a shared file to each of two jobs, which is n58.

**Test.** `TestAJobMovesAboutInTheFileThatIsItsStdin`, which compares with the host, and `TestAJobRewindsItsStdinUnderAnotherClient`.

**Cost.** Two new messages between kernel and client, `Fetch` and `Piece`, a field each in `Source` and `caps.Status`, and up to 768 KiB more in the anchor and its checkpoints for such a job. A read far from the last takes a round trip to the client for each 256 KiB.
As on any file, `poll` says that it is ready, `O_NONBLOCK` is ignored, `tee(2)` gives `EINVAL`, and `/dev/stdin` opens it at its start. While a read waits for an absent client, another process that uses the same offset waits behind it ([n223](n223-second-reader-of-stdin-cannot-be-killed.md)).
A job can read all of the file, even what lies before the offset that it was given, as on Linux.

## It was still called a pipe
**How it showed.** A program that seeks where it can, but checks the size only of a regular file, skipped past the end unawares: `od -j` beyond the end gave 0, and not 1. A regression from the fix above. Nor could the file be mapped.

**Fix.** `fstat` tells of a regular file, with its size and time. A program that is told so may count on mapping it. So the first `mmap` fetches the file piece by piece into a file in memory, which all mappings show.
That wait can be interrupted, and goes on where it was. While a client with another input carries the stream on, the size is unknown, and it is a pipe as before.

**Test.** `TestAJobMapsTheFileThatIsItsStdin`, and more scripts in `TestAJobMovesAboutInTheFileThatIsItsStdin`.

**Cost.** A mapping of any part takes all of the file into the chip's memory until stdin is closed, or fails with `ENOMEM`. It does not follow what the host writes there later. As on Linux, epoll now refuses the file.
More programs now seek in it, such as `wc -c` and `tail`, and so end with 125 if the job is given another input by `attach`.

**Left open at first, and [fixed since](../standard-streams.md):** a stdout or stderr that is a file is a pipe in every way, and a seek fails with `ESPIPE`. That was thought through and not built. A write returns once it is in the transcript, which the next client is given from its start,
and that client may have a pipe, or a file that others append to. A program that finds that it can seek goes back to mend a header, as `zip` does, where it now streams. Its output could then not be given to such a client at all,
so a job that now outlives its client would lose it. For stdin the like costs only a run, since the input is still on the host. To keep the whole output on the chip as a file would end streaming, and bound its size.
A stdin from the host's `/proc` is a pipe too, and `/proc/self/fd/0` names every stdin as one. What has been read ahead stays as it was read, and once the end has been met the file grows no more.

**Attack.** An independent attack compared `cat`, `cp`, `cmp`, `diff`, `sort`, `tail`, `tac`, `wc`, `tar`, `xz`, `zstd`, `make` and scripts with the host, and mapped 200 MB while each instance was restarted. It found [n253](n253-size-of-stdin-is-stale.md).
A stdin from the host's `/sys` can be mapped, which Linux refuses.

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

**Still open.** [test/open/n189](../../test/open/n189-redirected-file-is-called-a-pipe): `fstat` still calls it a pipe of size 0, and it cannot be mapped. A mapping needs pages with a home on the chip, and so the whole file taken in.
To call it a regular file without that would break programs that map a regular file and read a pipe, which work now. A stdout or stderr that is a file is a pipe in every way, and nothing was tried for that.
So is a stdin from the host's `/proc`. `SEEK_END` misses what is appended during the job until that has been read ahead, and once the end has been met the file grows no more.
A program that seeks where it can, but checks the size only of a regular file, may skip past the end unawares: `od -j` beyond the end gives 0, and not 1.

# e13: a sparse file held the copy-back for hours, and filled the store
**Showed:** `truncate -s 1T big` took over seven minutes to come back. Taking a sparse file in wrote all its holes out.

**Cause:** the kernel read every piece of a file, and the store and the client wrote every byte.

**Found by** the search for bugs at a93e484.

**Fix:** after a file's first piece of zeros, the kernel asks its home for the next data before each piece (`skipHole` in internal/kernel/job/sending.go). So the time goes by the data, which
memory bounds. The store and the client leave runs of zeros unwritten. A file is named by all its bytes, so one with more than 64 GiB of holes is not taken in: the error names it.

**Test:** `TestHolesAreNeitherSentNorStored`. **Cost:** a round trip for each later piece of a file that has 256 KiB of zeros.

**Later:** the client was still deaf to a signal while files came. Now it gives them three seconds more and leaves (`tire`), after one signal if the chip keeps the job, and after
two if they would be lost. It never stops while it puts them in place. **Test:** `TestASecondSignalEndsTheWaitForFiles`.

# ac4: a running job missed the host's stores through a mapping

**Found by** a model that tested the operator's tools after the fix of s5. Its script and its report were lost, so this is told from the tests that were written for it, and for what the random stories of calls found beside it.

**Showed** A job kept reading the old bytes of a file that a program on the host had stored to, with no time moved: after the folder's server had been replaced; on tmpfs, if the file had more than 1 MiB; and on tmpfs, once the job had written more than 256 other files.

**Cause** Only the server that had read or written a file knew that its copy was doubtful. Large doubtful files were compared only for a new job or a lock. A file whose view had been dropped had nothing to be compared with.

**Fix** A server doubts each open file whose bytes the chip has from another (`adoptCopies`). A large doubtful file is compared before each input or signal, and after an event. A view that is dropped leaves its hash.

**Tests** `TestAStoreIsSeenThroughALostServer`, `TestAStoreToALargeFileOnTmpfsIsSeenByARunningJob`, `TestAStoreToAFileThatAJobHasWrittenOnTmpfsIsSeen`.

**Cost** A new server reads each open file once. On tmpfs, each input to a job costs a reading of the large files that it has read and that the host has open for writing.

# v5: `attach` skipped or repeated a part of the file that was stdin

**Found by** a model that tested clients and connectors at 0b1bbdee.

**How it showed.** With a descriptor that the lost client had shared, 256 KiB or more were missing. With a file that had grown, all of it came again. The status was 0.

**Cause.** A file counted as the same only if its size, time and offset were as at the start.

**Fix.** The file is known by device, inode and time of birth, and the place by the job's count alone. The kernel keeps a checksum of what it has had, and `attach` refuses a file that no longer begins with that. The same holds for a file that a later client has brought.

**Test.** `TestAttachGoesOnInTheSameFile`.

**Cost.** `attach` reads again what the job has had of the file.

**A wrong guess.** The first version went on in any file that the job had ever had. `TestInputIsNotSkippedAfterAnotherWasJoinedOn` showed that once other input has been joined on, the first file is other input too.

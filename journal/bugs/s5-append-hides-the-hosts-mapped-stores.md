# s5: a job's append hid the host's later stores

**Found by** a model that tested live folders at 0b1bbdee.

**Showed** After a job had appended to a file that the host had mapped, jobs went on reading the old bytes of the host's later stores, even jobs that began after its `munmap`.

**Cause** A store to a dirty page moves no time, so the server reads such a file again while its copy is doubtful. Each write made a new record of the copy, and an append's had no doubt.

**Fix** No change of the chip's ends a doubt: only a comparison or a fetch does (`noteWritten`, `keepCopy`). That covers a store that the server had found and the chip had yet to take, which any later change hid too.
On tmpfs a file that a job has written is doubtful from the start, since there even a new mapping can store with no sign. An event for a doubtful file, such as the end of its mapping, has it compared.

**Tests** `TestNoChangeOfAJobHidesTheHostsStores`, `TestAStoreToAFileThatAJobHasWrittenOnTmpfsIsSeen`.

**Cost** One more `open` and a lease for each append. On tmpfs the server reads back files of up to 1 MiB that a job has written, and the chip fetches again one whose view has been dropped.

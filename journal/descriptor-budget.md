# One budget for a folder server's descriptors

**Problem.** With a hard limit of 1,024 files, the 127th detached job with a folder of its own hung, and all 126 before it failed with `EMFILE`. Only held files were counted. At the limit `accept` failed, so no `attach` could free any.

**Chosen.** One counter for the process, and a ceiling for each use (`folder/budget.go`).

| use | ceiling, in sixteenths | beyond it |
|---|--:|---|
| watched files | 4 | does without |
| caches, batches of fetches, files that wait for a sync | 8 | one at a time |
| opens; locks | 8; 9 | `ENFILE`; `ENOLCK` |
| a folder, at 16 each | 11, and 6 for all folders | the command is refused |
| the first few opens and locks of a folder | 12 | as above |
| a client | 14 | the command is refused |

**What failed.** At first folders could fill 11 sixteenths, above the ceiling of locks. With a limit of 256, a job that had been taken then got `ENOLCK` for its first lock.

**Rejected, by reading.**
- To make a new job wait for room: only the user can collect a detached one, and that user is waiting.
- A fixed part of the limit for each folder: one large build could not use what idle folders leave.

**Cost.** A limit of 1,024 takes 24 folders at once, and the usual 524,288 takes 12,288. The 16 of a server are an estimate, and the last eighth of the limit covers its error.

**Tests.** `TestAServerWithNoRoomRefusesAFolderAndServesTheOthers`, `TestAJobThatUsesUpItsServersFilesIsToldSoAndHarmsNoOther`.

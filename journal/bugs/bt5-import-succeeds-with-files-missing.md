# bt5: an import ended with 0, and its image lacked files

**Found by** a model that tested the operator's tools at 1ab65d8f. 0b1bbdee has it too.

**Showed** Files of the store had rotted. Several imports of a folder ran at once, and all but one were killed. Its image lacked up to 14 files.

**Cause** The import found a damaged file present. Another put that aside, and was killed. The first then asked only whether the file was damaged, which a missing one is not. Nor is one that cannot be read, on which the import of an archive relied too.

**Fix** `areSound` counts a file only if it is there and reads back right. The import of a folder goes round again for a missing one, and fails for an unreadable one, which it names. An archive's or a job's copy replaces an unreadable one.

**Tests** `TestAnImportTakesInAgainWhatGoesMeanwhile`, `TestAnImportDoesNotRelyOnAFileThatItCannotRead`.

**Cost** One more `lstat` for each file of an imported folder.

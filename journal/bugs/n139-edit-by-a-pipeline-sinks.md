# n139: an edit whose inputs were not known sank beneath what the host had built

**How it showed.** In a folder that the host had built, a job ran the like of `grep -rl old . | xargs sed -i`. Any doubt of a seal, such as a name that was added meanwhile, then hid that edit, also from an ELF file in another folder. Linux builds it.
**Found by** the seeds of `TestTheLastMakeIsACleanBuildOfWhatTheHostBegan`. With such edits 72 of 1,800 ended stale.

**Cause.** A seal has room for 32 names. A file with more inputs may be made from anything, and sank with the outputs.

**Fix.** A file that the host first made, that is not compiled, and that no recipe has written, is taken for an edit if all that is known is that its job had read more than 32 names (`inputsOf`). It still goes before an edit that the job has missed.
Where a file that may be an edit does sink, what the host compiled sinks with it in all the job's folders, and not only in its own.

**Test.** `TestNoEditIsTakenForAProduct/n8_after_a_search_and_an_edit_by_a_pipeline` and `/n139`, and the "piped" seeds of that test.

**Cost.** If it is a product after all, made by a script that looks at no times, and a source then gets other bytes and an old time, another store leaves it stale, as Linux would. It used to be built. No order is right for both: the second pair in [e2](e2-edit-in-another-folder-is-missed.md#still-open).

# n201: a file read as empty while an instance could not open the store

**How it showed.** One instance's `open` failed for two seconds, with `EMFILE` or `EIO`. A guest of that kernel read a file of 9,000 bytes as empty, with no error. An index that was read so halted the kernel.

**Found by** an independent tester, with the audit's failing calls.

**Cause.** A store said of any file that it could not open that it lacked it. The Disk, which had just seen the name, took the nothing that came for the file's bytes.
Reading the code showed more failures that passed for absence:

- A host that could not read a file, a spare or its notes of trees told another that there were none. That one then counted as stocked, so the first could be taken away with the only copy.
- A store whose identity could not be read counted as a second store, so no spare was kept.
- A folder's history that could not be read counted as empty, and was replaced, which leaves products stale.
- `image prune` removed the files of chips whose links it could not read, displaced files that it could not list, and histories that it could not read.

**Fix.** Only `ENOENT` and `ENOTDIR` show that a file is absent (`isGone`). Any other failure is `ErrUnreadable`, or is returned as it is. A kernel then takes another copy or waits. A call that can fail does so with `EIO` after 15 s.
A sender breaks off, so that it is asked again. A job is refused without its history, and a prune stops or keeps the file. A copy that fails gives its room back, since it is now tried again.

**Test.** Those of `unreadable_test.go` in internal/image/store and internal/chip.

**Cost.** A file that stays unreadable holds its kernel for 15 s, once. On several hosts it does so until one of them can give it, or it is removed from all that cannot. A host does not become stocked meanwhile, if only another has it. No format has changed.

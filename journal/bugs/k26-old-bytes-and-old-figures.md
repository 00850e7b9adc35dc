# k26: a private mapping showed old bytes, and `sysinfo` shows old figures

**How it showed.** A private mapping of a file that had come with the job's folder did not show later writes, and could still be read after a truncate, which promise 2 forbids. One of a new file did as on Linux. **Found by** its author, who had written it down as a limit.

**Cause.** Such a mapping showed the file's immutable content, which needs no message.

**Fix.** It now goes to the file's pages, as a shared one does. Only a dynamic linker's mapping is still a snapshot. That says with `MAP_DENYWRITE` that the file is not to change under it, POSIX and mmap(2) leave open what it sees if the file does, and all kernels share the translation of its code.

**Test.** `TestAPrivateMappingOfAFoldersFileFollowsIt`, in test.

**Cost.** A program that maps such a file, as clang does with large sources, fetches its pages from the job's anchor, where it read them from its own host's store. Files of a root that cannot be written are as before.

Still open: `sysinfo` counts the memory and processes of other kernels as they were up to 8 s ago. A fix was built, in which each call is answered by a survey of all kernels that began after it, and calls that come together share one. Its answers were right.
But every run of a compiler calls `sysinfo`. On 256 kernels, 96 small compiles then took 89,000 to 100,000 messages for 6,300, and 18 s for 4.7 on a crowded host, and any compiler would wait for any kernel that is blocked.
That breaks the promise to hold the brief's day, which is worse than the bug, so it was undone. `/proc/meminfo` and `/proc/loadavg` are exact.

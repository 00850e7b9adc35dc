# n132: a move lost the inotify watch on a memfd

**How it showed.** With no fault. A process watched its memfd through /proc/self/fd/N. After it had moved to another kernel, writes gave no event.

**Found by** an independent tester.

**Cause.** A small memory file moves with its process, and its inode gets a new name on arrival. Watches and leases go by the old one.

**Fix.** While any file is watched or leased, a memory file stays where it is.

**Test.** `watch_on_a_memory_file_outlasts_a_move` in guest/tests/opens.c.

**Cost.** Meanwhile, a process that has moved uses its memory files from afar.

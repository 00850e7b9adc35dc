# ah2: `/proc/PID/task` did not list the main thread first

**How it showed.** A thread that another kernel had given a lower id came first. That came with the fix of [o2](o2-open-directories-take-memory-without-bound.md).

**Found by** a model that tested the fixes of the kernel at 6df93649.

**Cause.** Numbered names are placed by their numbers, so that a listing can go on after a change.

**Fix.** The main thread has a place before them. The others are in the order of their ids.

**Test.** `main_thread_is_listed_first` in guest/tests/proc.c, which failed before.

**Cost.** None.

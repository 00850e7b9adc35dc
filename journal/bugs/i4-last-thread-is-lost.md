# i4: a last thread that was not the first was lost when it moved

**How it showed.** After `main` had called `pthread_exit`, and the other thread had moved, `pthread_kill` and `sched_getaffinity` said ESRCH of it.

**Found by** the search for bugs at a93e484.

**Cause.** A process could move whole with its only thread, whichever that was. Such a move leaves a pointer for the process's id alone.

**Fix.** Only a first thread takes its process along. Any other goes alone, and leaves its own pointers.

**Test.** `last_thread_is_found_after_it_moves`, in guest/tests/meddle.c, which `TestEachCase` simulates.

**Cost.** Such a process keeps its home, so some of its calls are round trips once the thread has left.

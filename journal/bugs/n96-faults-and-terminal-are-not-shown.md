# n96: some page faults were not counted, and `/proc/PID/stat` showed neither those nor the terminal

**How it showed.** A child wrote to 2,048 pages that it had inherited. Its `ru_minflt` was 2,055 on its parent's kernel, and about 30 on another. In `/proc/PID/stat` the faults and the terminal were always 0, and the foreground group -1.

**Found by** a tester of the fixes of [n13](n13-too-few-faults.md) and n77.

**Cause.** A fault was counted where a page is made or copied on the thread's kernel (`Accessor.countNew`). A page that comes from another kernel is a copy already, and many come to a trap. Those fields of `stat` were not filled in.

**Fix.** A page that a fork had shared is marked `forked` when it is granted or moved, and its first store faults and is counted. So the count is the same wherever the child runs.
`stat` has the faults, and asks the terminal's home for its number and its foreground group.

The mark is not kept for a page that goes back to its home unwritten, or is offered ahead with a small mapping. Like Linux's, the count then depends a little on how the pages came.
That comes from reading the code. It did not show when a child read up to 1,024 pages on one kernel and wrote them on another, or read and then wrote 100 small mappings from a second thread: each count was right.

**Test.** `a_store_to_an_inherited_page_is_a_fault_on_any_cpu` and `proc_shows_the_terminal_and_the_faults`, in guest/tests/answers.c.

**Cost.** A trap for each inherited page that a child writes on another kernel, as it had on its parent's. One more field with each page in a message. A read of `stat` waits for the kernel that has the process's terminal.

# n96: some page faults are not counted, and `/proc/PID/stat` shows neither those nor the terminal

**How it shows.** A child writes to 2,048 pages that it has inherited. Its `ru_minflt` is 2,055 on its parent's kernel, and about 30 on another. In `/proc/PID/stat` the faults and the terminal are always 0, and the foreground group -1.

**Found by** a tester of the fixes of [n13](n13-too-few-faults.md) and n77.

**Cause.** A fault is counted where a page is made or copied on the thread's kernel (`Accessor.countNew`), and pages that come from another kernel come many to a trap. Those fields of `stat` are not filled in.

Still open: both. A fix is possible, and was not tried. A process knows only its terminal's name, so `stat` would have to ask the terminal's home.

**Test.** test/open/n96-faults-and-terminal-are-not-shown, which is expected to fail.

# The time of a store through a mapping

**The problem.** A file counted as written when it was mapped for writing, and never again. Map a file, set its times back, store, `msync` and
unmap: its mtime had not moved, so `make` took the old output for good. The reverse was wrong too, since a mapping with no store moved it.
Five of the first seven cases of `guest/tests/mapped.c` failed.

**The options.** Only the last was built. The others were ruled out by argument, and nothing here was timed.
- *Stamp at `msync` and `munmap`.* That misses a process that keeps its mapping, and dates a file that was only read.
- *Tell the home at each page's first store.* Each would recall the attributes, so a linker with threads on many kernels would pay a round trip for each page of its output.
- *Stamp when somebody looks.* The time would be that of the `stat`. A library that lld wrote through a mapping would seem newer than the program linked from it, and be linked again.
- *Note the time where the store happens, and collect it when somebody looks.* The first store to a clean page faults, as on Linux, and sends nothing. Leave to do so comes
  with the page's grant. `stat`, `utimensat` and copy-back collect the times, and write-protect the file. Only a store that follows one of those asks the home.

**What we missed at first.** A page also leaves its owner behind a thread that moves, and that way neither the time nor the leave went with it. We saw it only because the
compiler objected to a struct there. `time_of_a_store_outlasts_a_move` was written for it.

**Beyond Linux.** A look at the times cleans every page, so the next store moves them again. Linux waits for write-back to do that.

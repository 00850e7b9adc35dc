# a5: calls that succeeded and did nothing, or the wrong thing

**How it showed.** `getrusage` and `wait4` gave no faults and no sleeps. Pages to which a mapping had stored zeros were holes. `MADV_POPULATE_READ`, `MADV_POPULATE_WRITE` and `MAP_POPULATE` did nothing, and the first two never failed.
A long write was cut short if another thread closed its descriptor. `SO_SNDBUF` and `SO_BROADCAST` bound nothing, and options took any value.

**Found by** a reading of what the documents and the journal admitted at a93e484.

**Cause.** None of these was built, but for the holes: a store to a mapped file gave frames to the next pages too, and those that held only zeros later were taken for untouched.

**Fix.** Faults and sleeps are counted where the kernel serves them, and travel with CPU time. A file gets no frames ahead. Populating touches each page as the guest would, in steps, and gives way to a signal that ends or stops the process, and to another thread's `exec`.
A write of several chunks in a process with several threads keeps its file open through a `caps.Guard`, and so do a long copy and a receive with `MSG_WAITALL`. A unix connection heeds a small `SO_SNDBUF`, a broadcast needs its option, flags read back as 1, and TCP's numbers have Linux's ranges.

**Test.** `faults_and_sleeps_are_counted`, `stored_zeros_are_data`, `populating_touches_each_page`, `a_long_write_outlives_a_close`, `a_long_send_outlives_a_close`, `a_long_sendfile_outlives_a_close`, `a_receive_of_all_outlives_a_close` and `options_of_sockets_are_heeded`, in guest/tests/answers.c, and `populating_gives_way_to_sigterm_and_exec`, in meddle.c, which `TestEachCase` simulates.

**Cost.** A file or shared memory that is filled through a mapping, as a linker's output may be, takes a fault for each page, where it took about one in 32. That was not timed.
Each of those calls takes two more round trips for a file that is far away. Messages with CPU time have two more numbers.

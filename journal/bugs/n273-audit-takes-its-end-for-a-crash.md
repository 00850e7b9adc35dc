# n273: the audit took its own end for a crash

**How it showed.** At 7db574a, in `hosts-full` with seed 803196388, P14 was reported broken: a host's log ended with `failed to create new OS thread (errno=12)` and `fatal error: newosproc`, with no trace after it.
That was written 0.18 s after the recorder's last note. No limit of memory had been reached.

**Found by** the audit itself.

**Cause.** The recorder's. It left the chip running when it ended, and so ended its namespace of pids. Linux then refuses new threads with `ENOMEM`, just before it kills every process there.
A C program that makes threads in such a namespace got that error 21 times in 150 runs.

**Fix.** The recorder kills the chip before it ends. All that was logged until then is judged as before.

**Test.** None: it takes a race of a few microseconds. The scene was run again with the same seed.

**Cost.** None.

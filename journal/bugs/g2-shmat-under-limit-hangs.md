# g2: under `ulimit -v`, the first `mmap` after a `shmat` hung

**How it showed.** With RLIMIT_AS set, `mmap` after `shmat` never returned, and SIGKILL did not end the process.

**Found by** the search for bugs at a93e484.

**Cause.** `sysShmat` took the address space's turn for changes that a limit bounds, and never gave it back.

**Fix.** It returns through `memoryLimits.end`, when it fails too, as every other user of the turn does.

**Test.** `TestAFullChipGoesOn/attach_1` (internal/kernel).

**Cost.** None.

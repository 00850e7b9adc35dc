# ad8: together, kernels could keep more output than their host has memory

**How it showed.** On 32 kernels with `--host-memory 1GiB`, one kernel kept 14 MiB of a job's output. All may do so at once, which on 256 kernels is eight times what guests are offered.

**Found by** a model that looked for the cause of [ad6](ad6-streams-pass-host-memory.md).

**Cause.** The bound was an eighth of the kernel's largest memory, which is a quarter of its pool, and the pool is not charged for it.

**Fix.** It is at most a quarter of the kernel's share (`Core.MostOutput`).

**Test.** `TestKeptOutputFitsInAKernelsShare`.

**Cost.** With under 256 MiB of guests' memory for each of more than eight kernels, less output is kept, so a detached job waits for a client sooner.

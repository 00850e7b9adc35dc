# a10: 8 random bytes gave all the others away

**How it showed.** A process of `nobody` drew 8 bytes, and computed the key that root had just drawn on that kernel.

**Found by** a reading of what the documents and the journal admitted at a93e484.

**Cause.** Guests were given the outputs of SplitMix64, which can be inverted, and has a state of 64 bits.

**Fix.** They have a generator of their own (node/random.go): AES-256 in counter mode, whose key is replaced by each draw. The log's seeds go into the key four at a time, through SHA-256.
`/proc/sys/kernel/random/uuid`, which the first fix had missed and which gave the seeds away, draws from it too.
`getrandom`, that file and the two devices wait for a kernel's fourth window, when the key has 256 bits. So does the start of a program: at first it did not, and its `AT_RANDOM` could rest on the first window's 64 bits (**found by** the author of the fix).

**Test.** `random_bytes_do_not_give_the_next_away` and `a_uuid_does_not_give_the_next_away`, in guest/tests/answers.c, which `TestEachCase` simulates, and `TestAKernelsFirstProgramWaitsForAWholeKey` in internal/kernel.

**Cost.** The first draw or program on a new kernel may wait for up to three windows. Checkpoints have the new state.

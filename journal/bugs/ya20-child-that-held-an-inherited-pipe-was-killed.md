# ya20: a child that held only an inherited pipe was killed at once

**Found by** a model that tested the suspects of a review at c3ad71be.

**How it showed.** Under `riscv64`, a child closed its streams and wrote its result to descriptor 3. The reader got nothing, with status 0 and no word.

**Cause.** A job waited only for its streams and for files of its folders.

**Fix.** An inherited pipe, socket or nameless file that can be written is waited for as such a file is (job/outlets.go). A wait for its reader costs nothing. If the patience runs out the command says so, and after a minute of work it gives 125.

| lost | why |
|---|---|
| to wait without limit, as for stdout | A harness that leaks a pipe would hang on a daemon that qemu-user leaves behind |
| 125 for a sleeper too, unless the pipe is a jobserver's | It was built. Its first test failed, since the shell that ran the tests had leaked a pipe. Every test that leaves a `sleep` behind would fail there, and passes under qemu-user |

**Test.** `TestTheEmulatorWaitsForAChildThatHoldsWhatItHasInherited`.

**Cost.** Under `make -j`, a test that leaves an idle daemon ends a second later, and one whose daemon keeps waking ten.

# oc4: a poll of a FIFO missed the guest's own calls

**How it showed.** `POLLHUP` with a writer, `POLLIN` when empty, and no `POLLHUP` after the last close. `FIONREAD`, a pipe's size, `splice` and `tee` failed.

**Found by** a model that tested the fixes of `rookery riscv64` that followed c3ad71be.

**Cause.** Readiness is a copy, and only a write renewed that of the other ends.

**Fix.** The answer to every call carries a numbered look at each of the job's ends of that pipe. The client also answers `FIONREAD` and the size, and peeks for `tee`.

**Test.** `TestAFIFOIsTheHostsOwn`, "polls after its own calls" and "sizes and splices".

**Cost.** A `poll` on the host for each end, with each call. A splice to a stream moves 4 KiB at a time.

**Left.** Bytes that a splice has failed to write stay with its description, and not in the FIFO.

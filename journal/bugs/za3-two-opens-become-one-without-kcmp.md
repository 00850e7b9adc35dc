# za3: two opens became one where `kcmp` is refused

**How it showed.** In a container, `prog 3<f 4<f` had one offset for both.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** "Linux will not tell" was taken for "the same".

**Fix.** `F_DUPFD_QUERY` is asked first. With no answer, only pipes and sockets are merged. The others are taken for two, which keeps the offsets right either way, since each call is made on the host's own description.

**Test.** `TestTheEmulatorInAContainer`.

**Cost.** None.

# ya6: a host's program regained what its guest had dropped

**How it showed.** A guest emptied its capabilities, and the program that it started opened a file of mode 0.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** Only the user and the main group were compared.

**Fix.** The program is refused unless the groups, the capabilities that outlast an `execve` and the secure bits are also as at the job's start. `no_new_privs` is passed on.

**Test.** `TestAHostsProgramRegainsNoCapability`, and `TestAGuestStartsTheHostsProgramsAsUnderQemu`, "no new privileges".

**Cost.** None.

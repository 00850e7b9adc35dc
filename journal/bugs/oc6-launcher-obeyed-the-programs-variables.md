# oc6: the launcher obeyed its program's variables

**How it showed.** On a terminal, `GOMEMLIMIT=1G` kept a host's program from running, and `GODEBUG` wrote to its stderr.

**Found by** a model that tested the fixes of `rookery riscv64` that followed c3ad71be.

**Cause.** The launcher is a Go program, and was started with that environment.

**Fix.** It gets each variable as the value of one that is named by a number. Among its arguments, any user could have read them.

**Test.** `TestAHostsProgramSharesItsDescriptorsAsUnderQemu`, "variables for Go".

**Cost.** None.

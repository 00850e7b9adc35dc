# n254: a call through a derived directory took effect after the revoke

**How it showed.** A `mkdirat`, `renameat` or creating `openat` by way of a derived capability on a directory, begun before `cap_revoke`, made its name after the revoke had returned: in 37 of some 220 rounds, with no fault. **Found by** the audit.

**Cause.** The walk used the capability only to learn which directory it opens. The rest of the call was elsewhere, where no revoke looks. [n10](n10-open-outlasts-a-revoke.md) had mended that for two waits alone. So a `connect` to a full listener by such a path also went on waiting.

**Fix.** A walk goes by a derived capability only under a guard (`caps.Guards`), which stands at the capability's home until the system call ends. A revoke interrupts the call, so that it waits for no guest, and then waits for it. All calls that take a path share the walk, so none is left out. The guards belong to the thread, since a walk may start again, and a call may have several.
An exec lets go once it has opened its files: it goes on to wait for the other threads, and one of those may be the revoker. `Cap.Revocably` is no longer needed.

spec/revoke does not model calls, and the guard's messages are not new.

**Test.** `a_call_through_a_directory_takes_effect_before_a_revoke_returns_or_never` and `revoke_wakes_a_connect_through_a_directory`, in guest/tests/answers.c, which `TestEachCase` simulates. `an_exec_through_a_directory_does_not_wait_for_its_own_revoker` is for the exec.

**Cost.** Two more round trips for each derived capability on a call's path, if its home is another kernel. That includes calls such as `fchdir`, which walk an empty path. A revoke waits for those calls. Other paths send nothing more. A thread's checkpoint has one more field, and one kind of message is gone.

An independent attack revoked twenty kinds of call by path, among them waits for FIFOs, leases and sockets, and walks through the revoker's own `/proc`, beside signals, stops, kills, execs, forks, core dumps, migrations, crosswise revokes, take-overs and restarts, in some 5,900 rounds, and found nothing.

# What a failed test leaves, and how tests signal

**The problem.** Several chance failures could never be explained, since the test had removed its state and logs, and said only "signal: killed". That signal had two possible senders: the harness, at the end of its patience,
and another test with a stale pid. Pids wrapped in 9 to 23 seconds in a full run.

**Evidence.** Clean-ups run last first, and `t.Context()` ends before any of them, which stopped the hosts before anything could look at them. So each helper that starts something notes it in the test's dossier,
and registers the dossier's clean-up after its own; and a command's context ends only once the dossier has been kept.

| option for stacks | why not |
|---|---|
| `rookery`'s own profiles | only instances give them, and not one that hangs |
| SIGQUIT | clients pass it on to their jobs |
| SIGABRT, one process after another | the supervisor starts instances again, and clients react to the loss |
| SIGSTOP to all, then SIGABRT, then SIGCONT | chosen. Only processes that name the test's own folders get it, so a subtest leaves its parent's chip alone |

Files are copied smallest first, up to 128 MiB for each folder, so that logs are always among them and many failures do not fill the disk.

**Signals.** `rig.Hold` takes a pidfd and refuses 0. A signal that follows a wait, such as the SIGCONT after a pause, uses the descriptor that was taken before the wait.
A check that the process has the test's mark in its environment was not built: each test has its own pid namespace, where a stale pid is nobody else's.

**Two tests raced with a client's exit:** they continued a client that was to end, and then wrote to it. They write first now, so the client always finds the input that it must not pass on.

# n108: SIGIO came only after the write that caused it had returned

**How it showed.** With no fault, and the pipe, the maker of the pid and the owner on three kernels, the owner's handler had not run when its own `write` returned.

**Found by** an independent tester.

**Cause.** The watcher of a description with O_ASYNC is a task of its own, and only posted its signal. So did SIGURG. Nothing held the writer up.

**Fix.** A kernel lists the signals that it sends of itself until they are in force (proc/sending.go). A step that wakes a watcher notes its kernel, the note goes back with the answers (node/aftermath.go),
and the calling thread waits for that kernel's list before its call returns. That holds for any call, `close` too. No answer is delayed, so no recall can overtake a grant.
A process that ends waits likewise before its parent hears of it, or a `wait` would overtake the SIGIO of the last close.

**Test.** `TestEffectsComeFirst`: `sigio_of_a_pipe`, `sigio_of_a_socket`, `sigurg` and `sigio_of_a_last_close_comes_before_wait_returns` fail without the fix.

**Cost.** A call or an exit that stirs a file with O_ASYNC takes one more round trip, and waits for all the signals that the file's kernel has under way, also those of other jobs. Other calls pay nothing.
There are new messages between kernels, and new fields in a checkpoint.

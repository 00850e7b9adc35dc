# d22: a web page could drive a job that waited for gdb

**How it showed.** A POST to the port of `--gdb`, with `$k#6b` for its body, killed the job.

**Found by** the search for bugs at a93e484.

**Cause.** The stub skipped every byte up to a `$`, and the listener told callers apart only by their user, who is the browser's too.

**Fix.** The listener accepts a connection only once its first byte has come, and only if that is `+` or `$`, and what has come cannot be the method of an HTTP request, which a page may choose once its name is bound to the loopback address. Each caller is waited for on its own, so a silent one holds up no other.

**Tests.** `TestOnlyACallerThatSpeaksAsGDBIsAccepted` and `TestNoMethodOfHTTPPassesForGDB`, in internal/gdb.

**Cost.** None.

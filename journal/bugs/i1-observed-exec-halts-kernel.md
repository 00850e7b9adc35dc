# i1: an observed guest that called `execve` in a loop halted a kernel

**How it showed.** Under `--strace`, `--report`, `--trace` or `--profile`, 2,000 failed execs with long arguments ended with "kernel 0 cannot send 67618716 bytes". With 300,000 calls on long paths, the client took 3.5 GB.

**Found by** the search for bugs at a93e484.

**Cause.** A diary was sent at 512 events, and a receipt asked for at 2,048, whatever their size. One `execve` tells 132 KiB. The model, too, held 262,144 events with all their texts.

**Fix.** Each 512 bytes of texts, paths and tables count as one more event, for both. So a batch has about 256 KiB beside at most one table of symbols, and about 2 MiB wait for a client. The model keeps of a text over 256 bytes only its ends and a hash. And `TellClient` sends whatever one payload cannot hold in pieces, so no caller of it can halt a kernel.

**Test.** `TestLongEventsWaitForTheirObserverToo`, in internal/kernel, `TestAClientCanBeToldMoreThanOneMessageHolds`, in internal/kernel/node, and `TestLongPathsAreToldApartButNotHeld`, in internal/insight.

**Cost.** A report does not name the symbols at a contended page of a file whose path is longer than 256 bytes. The diary has a new field in checkpoints, and clients a new message.

# n215: long command lines ran the host out of memory

**How it showed.** A program with 5 MB of arguments forked 200 children, each of which made one call on another kernel. With `--host-memory 512MiB` the instances took 13 GB.
200 programs that each had such a line, and gave up its pages, took 4 GB. Nothing was refused or killed. The bug is older than [n188](n188-arguments-ignore-the-stack-limit.md), which made the longest line three times as long.

**Found by** an independent tester, who was trying to break the fix of n188.

**Cause.** A process's attributes keep its arguments and environment, for /proc. Nobody paid for those bytes, and every grant of the attributes to another kernel was one more copy of them.

**Fix.** A grant has only the first 2 kB of the arguments, which is more than a core file needs. The home counts each command against its allowance, once for all the processes that share it,
and a process whose command is its own is that much larger when one must be killed (proc/holdings.go).

**Test.** `TestLongCommandsFitInASmallHost`, in test/. Both of its cases failed without the fix.

**Cost.** A command counts as six times its size (four until [n294](n294-commands-are-counted-late.md)), for its copies in checkpoints. That figure is from measuring: at once its size, the instances still took twice `--host-memory`.
A checkpoint has two more numbers, and a message that carries a command has one. An `exec` that is still under way is not paid for, as before, and a job's `--memory` does not count commands.

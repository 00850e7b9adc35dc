# as2: a poll of an inherited pipe gave an answer of any age

**How it showed.** Under `rookery riscv64`, a `poll` that did not wait missed what the program itself or the host had done to a pipe above descriptor 2. No release had it.

**Found by** a model that tested the fixes of the streams.

**Cause.** The client was asked to watch only after the first poll, and only for events that were missing.

**Fix.** It tells of every change from the start, and a write makes the job's other ends of that pipe readable at once. A read into no buffer takes nothing.

**Test.** `TestAnInheritedPipeIsTheHostsOwn`, "its own write" and "the host's read".

**Cost.** A message for each change.

**Left.** A poll that does not wait can be a round trip behind the host's write, and 50 ms behind its read. A read into a buffer that is only partly mapped can drop bytes, and `FIONREAD` fails.

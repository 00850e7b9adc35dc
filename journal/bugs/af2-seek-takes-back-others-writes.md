# af2: a seek on a shared description took back others' writes

**How it showed.** Four programs that shared `3>out` or a stdout, and sought to the end before each write, lost a quarter of their lines with status 0. 0b1bbdee had it for stdout.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** The chip asked for the offset and the size, worked the target out, and then set it.

**Fix.** The host makes the one `lseek`, with the job's `whence`. For an output that is an edit in its stream.

**Left.** A seek of an output moves the host's offset rightly, but returns the position that followed from the client's last answer. A `sendfile` from a shared description still reads at the offset and then sets it, as Linux's does, which takes no lock on the offset either.

**Test.** `TestAnInheritedDescriptorIsTheHostsOwn`, "seeks to the end" and "relative seeks".

**Cost.** None. A seek of an inherited descriptor saves a round trip.

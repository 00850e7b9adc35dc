# a4: under `--gdb` a job died with its client, and breakpoints killed other processes

**How it showed.** After `kill -9` of the client, the job and its files were gone. A forked child died of SIGTRAP at its parent's breakpoint. So did the process itself, once gdb had been killed.

**Found by** a reading of what the documents and the journal admitted at a93e484.

**Cause.** Such a job was not lasting, since a halted process would have waited for ever. And gdb wrote its breakpoints into memory itself, so nobody else knew what they covered.

**Fix.** The job is lasting, and the anchor detaches the debugger when the attachment that started it ends or is displaced. The stub serves `Z0`, and tells the kernel what each breakpoint covers before it writes it. That list is in the process's mood, until exec, and fork copies it. For a process with no debugger, the core runs the covered instruction in place of the `c.ebreak`. Nothing is written back, so it also holds for a child of `vfork`, whose parent keeps its breakpoints.

**Test.** `TestGDBDoesOnlyWhatItIsAsked`, in test: "children pass its breakpoints", "the job outlives gdb" and "the job outlives its client".

**Cost.** A breakpoint costs two more round trips to set. One that has lapsed is interpreted each time, and a program that reads its own code there sees the `c.ebreak`. `debug.Request` and the mood have new fields.

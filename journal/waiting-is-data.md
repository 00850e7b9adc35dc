# How kernel code waits

**The problem.** A kernel must be saved at any window's end, and a blocked call must survive that. So a call cannot wait on a goroutine's
stack or in a closure. But nearly every call may have to wait: for a page of its own arguments, for a grant of a descriptor, for a home.
If each wait needs a hand-written continuation, two hundred system calls become two hundred state machines.

**Options.** Only the last was built; the others were rejected on paper.
1. *A continuation type for each wait.* Exact, and unreadable: `openat` has six places to wait.
2. *Replay from a journal*, as durable workflow engines do. Handlers stay straight-line, but one read of kernel state that is not
   journalled breaks a replay silently, and the common call that never waits pays for the journal.
3. *Run every call of a far thread at its process's home*, as Popcorn Linux does. Simple, but each buffer's page then goes to and fro.
   It is kept for `fork` and `exec` alone, which need nearly all that the home has: the thread visits.
4. *Start again from the top.* A handler gathers what it needs, passing `ErrWait` up, and only then changes things. Three devices keep
   that from needing state:
   - `Fetch` asks for a grant whose answer installs itself in a cache. The next step finds it there, so a lookup has no state at all.
   - `Do` serves a request at a home and remembers the answer in an `Ask`. At the home itself it is a plain call.
   - Writing to guest memory never waits. What cannot be written now is kept, and finished on the way out. So a handler is never stopped
     after its effect.

**Why it is safe from livelock.** Every task that a message wakes has its step before the next message is looked at, so a grant is used
before its recall is seen. That held between kernels from the start. It did *not* hold when a kernel asked itself: the next waiter on the
line could be stepped before the asker, and a writer at a page's home starved under 64 readers (fixed in 6fa3363).

**What it costs.** On one kernel, `day` flat out made 842,000 changes a second, 1.2 µs each with the guest's own instructions
(one run, 8-core VM). The step machinery is not what limits anything that was measured.

**What it does not catch.** A handler that changes something and *then* reads guest memory does the change twice if that read waits. That
shows only when the thread is away from its pages, so the guest tests put the two ends of everything on different kernels.

**Messages of any size.** The first version let a message be as large as a channel allows, 64 MiB. A guest chooses some sizes: a process
can grow between its reservation and its move. That would have halted the kernel, so long messages now go in pieces of 1 MiB.

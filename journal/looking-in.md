# Looking into a running chip, at no cost while nobody looks

## The problem
The live page should show hot pages and waits, a report should say what the messages were about, and `status` should never count
backwards. A build may not pay for any of it, and a kernel must stay deterministic. None of the alternatives below was built or timed.

## Waits are sampled
A kernel could keep a table of waits by call and by page, but every trap would pay for it, and it would be part of every checkpoint. Instead
the page asks each kernel which of its threads are in a call or a fault *now*. The question is an input like any other, so replay is
unharmed. With four threads pinned to four kernels and writing one page, a sample found three waiting for that page, as it should. A
short wait is missed: `--report` sees every event. For a symbol, the sample also asks up to four waiting processes for their mappings, and
the server reads the files from the store.

Moves cannot be sampled, since they take no time. Each kernel keeps its last four arrivals, which costs a migration one store.

On a real chip of 1,000 kernels with two builds, on 14 shared processors at a load of 150, a status took 0.1 to 0.75 s and a sample 7 to
9 s. So the page rests for three times as long as a round took. Chromium's main thread was busy for 1.4 s of 30.

## The trace, in Perfetto
Perfetto's trace processor (v49), which is what its UI imports with, read three traces with no error. For a build of Lua it found
all 2,206 slices on 21 named tracks, and 55 flows for 55 migrations, each between two slices of one thread on different tracks. The
UI itself has not been looked at. The third trace had 3 arrows for 5 migrations: a thread that moves before its first instruction has no
slice to leave from. It now leaves from its parent's.

## A message's cause is its package
`--report` knows which calls waited for another kernel, but not how many messages each set off, and many messages belong to no call.
Naming a cause at each of some 140 handlers would go stale. So a message is counted under the package of its Go type, and an answer with its
request: one look into a small map for each message. The test asks that the causes add up to `messages` exactly.

The first guess was that a pipe's traffic would count as `ipc`. Of 214 messages of two processes that take turns on pipes, 202 counted as `caps`
and none as `ipc`: a read is an operation on a capability, whatever is behind it. The report's label says so.

## Counts are remembered by who shows them
In the tutorial's take-over, `status` showed 0 instructions for the kernel that ran the job. Only a leader executes, so no backup
knows the counts, and putting them in the log would make every entry longer. The state folder now keeps the greatest that any `status` has
shown. Each `status` maps that file and raises the counts atomically, so none waits for another ([k28](bugs/k28-limits-and-counts.md)).

## Profiles come through the instance's own socket
A listener in each of 1,000 instances would be 1,000 more ports to guard. The event loop hands the asking connection to a goroutine instead.
Linking `runtime/pprof` switches the sampling of allocations on, so an instance switches it off again unless `GODEBUG` asks for it.

## What it all costs while it is off
`build` was timed at a626db4 against the same code with the tests for an observer or a debugger, the counting of causes and the record of
arrivals compiled out: five alternating runs each, on a quiet 32-core machine. The means were 10.28 against 10.21 s, and 257.2 against 256.6 s of
CPU; the medians 10.4 against 10.1 s. Runs spread by 5% either way, so that cannot resolve 2%. A profile can: of 14,132 samples in the instances
(scale 0.3, a shared host), none was in a hook, and the functions that hold the tests for nil had 8 in all, which is 0.06%.

## The demo, the first time
With empty caches of Go's and Rookery's, `go run ./cmd/rookery demo` took 43 s on 32 cores and 131 s on 2 (a626db4, once each, modules already
downloaded). Its build on the chip was 6.6 and 22 s of that; most of the rest is the host compiling Go's compiler.

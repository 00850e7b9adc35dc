# What the core costs a small process

In `day` a kernel has 156 processes that take turns, for 32 changes each. All of a change may take 16 µs. The figures are from `perf` over 6 s of
a small day (16 kernels, 60,000 changes a second) on a heavily shared machine, one run each: so they are rough.

| | the core and generated code, µs a change |
|---|---|
| at first | 2.5 |
| with turns in one set of caches | 2.3 |
| and with no interpreting after a miss | 1.6 |

No process of a day gets a window, so the host makes no call and takes no fault for one. Nearly all of the rest is misses in the host's caches.

## One set of caches for many views
Only 48 views kept their caches, and each other one began with no entries to generated code. Keeping 156 was rejected unbuilt: an instance is cold each
time that it wakes, and a view's own tables are some fifty pages to fetch. Instead a view with few pages takes over the caches of the last such view, if it
has the same texts at the same addresses. It loses a dozen entries of the TLB and keeps the rest. `FlushAll`, which every recall of a right calls, now only
counts, and a view checks its texts when it next runs.

**We had guessed that this was most of the cost. It was a tenth.** Counting showed why: 7 of 10 runs left generated code for a miss in the TLB, since
every episode touches a new page, and the interpreter then ran 13 instructions to the next jump, at some 20 ns each because it was cold.

## Going on where it stopped
So generated code now says where it was, and goes on there once the page is in the TLB or the window (`resume.go`). That holds across a fault that the kernel
serves, too, if the registers come back the same. Every look at the TLB has a slow copy for that, where a lone one had only a stub.

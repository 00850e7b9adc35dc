# Checking the models in little memory

## The problem
The test of `spec/pages` took 13 GB, so it could not pass on a small machine, and its two largest bounds were killed at 32 GiB.
They had never been run on the model as it stood. The search already kept only a fingerprint of each state that it had seen. But it kept
two whole levels as arrays of states, and a state of this model is nearly 2 KB, almost all of it empty queues.

## What was done (ea7264b)
- **A level is blocks of differences.** Each state is kept as the bytes in which it differs from the one found before it, which is
  usually its sibling. No model has to pack itself, and a block is dropped as soon as it has been stepped.
- **Nothing records how a state was reached.** After a violation the search runs again, on one core and keeping its levels, and goes back
  through them. A design that holds pays nothing; a wrong variant is searched twice.
- **The set of fingerprints has 4,096 shards,** so that it grows a little at a time, and every core can use it. The shard's number adds 12 bits to the 63.

| the test of `pages`, same bounds, on a shared machine | seconds | seconds of CPU | memory |
|---|---|---|---|
| before, two bounds at a time | 65 | 61 | 13.4 GB |
| after, on two cores | 28 | 40 | 0.31 GB |

Only this way was built. Swapping kernels 1 and 2 would at best halve the states, and would have changed the counts, which are how we know that the new
search misses nothing: all 21 that the old one had given are the same, from 98,349 to 63,326,450. So is the length of the shortest counterexample of
each of the 47 wrong variants. The two bounds that had been killed hold, with 18 and 166 million states.

## The model had fallen behind (f6d085b)
Reading it beside `internal/kernel/vm` showed three things that the code did and the model did not: errands; the mapping that a home sends after a
thread, with its page; and the page that a home sends after a thread of its own. All three hold, so the code did not change. Five new wrong variants fail,
in 5 to 11 steps. They have bounds of their own, so that the old bounds still count the same states. What is still left out is listed at the top of each model.

## A bug that the model had too (1537def)
27368b3 mended a request that kept its promise of a read copy while it waited for an offer to be withdrawn. The model did the same, and held
at every bound. Even with three asks and three changes, 244 million states, it saw nothing: the race needs two threads on one kernel, which cost
a move, and no bound had a move, an offer and two changes. With both threads starting on one kernel it is found in 18 steps. That is now a bound of
its own, `Together`, and the old behaviour is the variant `KeepPastWithdrawal`. A bound in another direction was worth more than a deeper one.
The model follows the mend, and has such a request wait for its turn on the arena, so the bounds with offers count up to 2.4% more states than before.

## A test that could not fail
The test of `windows` and `recovery` used to build them and run them as commands. Go's cache of test results cannot see through that, so it would have
gone on passing after a change to either. Each now has its test in its own package.

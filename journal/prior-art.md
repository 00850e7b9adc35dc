# What was taken from Barrelfish and Popcorn Linux, and what was not

## The problem
The customer names three ways in which a multikernel fails at scale: unmap and revoke storms, migration racing revocation, and page
ping-pong. Two real systems have met them. We read their source (Barrelfish at 06a9f547; Popcorn's `kernel/popcorn`, from several
branches) and ran neither. Message counts are arithmetic on what we read.

## Barrelfish
A capability has one owning core. A revoke sends *mark* to every online core and collects the answers, then does the same with
*commit* (`usr/monitor/capops/revoke.c`, `capsend.c`). That is 4(N-1) messages: 252 on 64 cores and 3,996 on 1,000. At 100,000 revokes
a second on 64 cores it would be 25 million messages a second.

Its notes on capability management show why acknowledging a transfer is not enough. A revokes while B is sending a copy to C. C answers
the revoke first, holding nothing, and then accepts the copy. B hears C's acknowledgement, forgets the transfer, and answers too. A
returns success, and C keeps the right. Order per link does not help.

| taken | not taken |
|---|---|
| one kernel for each core, and nothing but messages between them | broadcast: a home knows its holders, and tells only them |
| one owner orders the changes to each object | moving ownership in order to revoke |
| make a right unusable first, and reclaim it later | passing rights from holder to holder: names travel, and rights come from the home |
| the three-kernel race, as a case that must be shown safe | threads that span cores by way of shared page tables; 8-bit core numbers |

## Popcorn Linux
The kernel where a process started holds its state for good, and serves the mappings and futexes of threads that have left. An unmap
visits every kernel where the process has been, one after another (`vma_server.c`): 63 round trips in a row on 64 kernels. Pages have
one writer or many readers (`page_server.c`). Conflicting faults retry, and we saw nothing that limits ping-pong. Its users' bug
reports gather around migrating back, migrating again, and exit with many migrating jobs.

| taken | not taken |
|---|---|
| unmodified Linux programs, which see one machine | an origin that a process can never leave |
| one writer or many readers, with a set of holders | the serial unmap: recalls go out in parallel |
| fetching mappings at the first fault; grants without data | retry as the answer to contention: waiters queue, and an owner keeps a page for a while, as in Mirage |
| immutable pages loaded locally | cores of different ISAs, which need a compiler project: ours share a base and differ in extensions |
| a small hand-off message; its users' bugs, as cases in `guest/tests/migrate.c` | a hand-off with no way to refuse: the destination reserves first |

## What neither has
Neither survives the loss of a kernel: both wait for replies that may never come. Adding failure handling to each protocol would
multiply the cases, and would still lose the dead kernel's threads and dirty pages. So it is solved once, underneath, by logging each
kernel's inputs and replaying them, in the manner of TARGON/32 and VMware FT. Remus's way, frequent checkpoints of dirty pages, was
left because a compiler dirties megabytes in milliseconds ([emulating-the-core.md](emulating-the-core.md)).

LATR makes unmaps faster by invalidating lazily. That was left too, since it breaks the promise that an unmap is in force when it returns.

# f8: one `mremap` took up to 22 times its size of the host's memory

**How it showed.** Moving 250 MiB that another kernel had filled took a chip with `--host-memory 1GiB` to between 2 and 5 GiB.

**Found by** the search for bugs at a93e484.

**Cause.** A holder sent every page of a recalled range home in one step, and a move between arenas packed them all into one message. No allowance counts the outbox, the entries or their copies at the backups.

**Fix.** `Object.reclaim` brings a large range home in pieces of 4 MiB, each an ordinary recall that begins when the last has been answered, and then recalls the whole range as before. That covers `Regain` too.
`relocate` collects a piece, delivers it, and only then collects the next.

**Test.** `TestALargeRangeMovesInPieces` (internal/kernel/vm).

**Cost.** A round trip or three for each 4 MiB. A private mapping of a file, of which more than 4 MiB has been written, comes to another arena as several mappings. The answer to a collection has a new type.

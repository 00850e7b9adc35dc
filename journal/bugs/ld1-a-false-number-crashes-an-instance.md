# ld1: a number that names nothing crashes an instance

**How it showed.** `TestLiar` failed once in `./test.sh`, after it had passed on the same commit: `index out of range [4] with length 3`, in `confirm`.

**Found by** that test, at 09feb632. It changes one number in frames that it has overheard, for ten seconds, so it seldom meets a rare frame in the state that uses it.

**Cause.** A Raft id has its seat in its low bits, and some thirty places index a table by that. Three handlers checked it, each in its own way, and those of offers, welcomes and orders did not.

**The kind.** The same lies in the simulator, under faults, with rare kinds of frame as often as common ones, crashed an instance in 57 of 600 seeds, at 11 places. Once those were mended, some 15,000 seeds found five more.

| what was false | what it crashed |
|---|---|
| the sender of an offer or a welcome | any frame to the leader |
| an id among the members of an offer, a welcome or a report, in an order, or in an entry that changes the members | a survey, the memo, the leader's table of backups |
| an offer's size or index | the next start; Raft |
| an entry's index or term | Raft; a standby, which took the entry for its own |
| the index that an answer acknowledges | the leader, which fed its kernel entries that it did not have |
| the sender of an input in a window | the table of links |
| an offer that replaced the log | the forwarding of what had been relayed |

**Fix.** One rule, in `group.receive`: a frame that names a seat which the group does not have, or entries out of their place, is dropped before any handler sees it. The handlers' own checks are gone.
A true frame can be dropped only by a seat that has yet to hear of a widening, and it comes again.

**Test.** `TestNoLieIndexesPastATable`. `TestLiar` is as it was.

**Cost.** A loop over each append's entries, in place of one that was there.

# n129: `down` in the folder of a stopped host missed the members that had come since

**How it showed.** a was drained and stopped, and e was added. `down --state a` succeeded, and e ran on.

**Found by** an independent tester.

**Cause.** It took the roster from the folder, which only a running host keeps up to date.

**Fix.** It first learns the decrees of all hosts that answer, and then of those which these bring in (`Chip.survey`). If the folder's host has left and no member answers, it fails.

**Test.** `TestDownInTheFolderOfAHostThatHasLeftFindsLaterMembers` in test.

**Cost.** One more round of calls, which waits a few seconds for a host that is frozen. A second `down` in the folder of a host that has left fails.

**Still open.** The folder of a host that was lost does not know that. If every host that it knows has stopped, that cannot be told from a chip that is down (its reproducer).
The folder and the answers are the same as when all hosts have been stopped or killed, and `down` must succeed then: it is what syncs their folders. No record in the folder can help, since all that tells the two apart happens after its host has stopped.
So where nobody answers, `down` says that other hosts may have joined, and how to reach those (`TestDownSaysWhatItCannotKnow`). That is no fix, since its status is 0.

**Since then.** What is left is a limit in docs/hosts.md, which `TestDownSaysWhatItCannotKnow` tests. The reproducer has gone.

# k23: a divergence in a lost leader's last window is seen late, or never

**Found by** a review of the documents' limits. It has never shown on a chip.

**It is no bug by itself.** It needs a kernel that is not a function of its log, and none is known: every simulated test replays each window in a shadow and compares.

If there were one, either a message has shown what the lost leader did, or none has. In the first case the receiver's next acknowledgement has a digest of it, and the heir halts (`TestDivergenceInTheLastWindowHalts`). In the second, the leader's run
left no trace outside its own memory, since clients too hear only by messages. Nothing is left to compare with, and nobody has seen anything that the heir's run contradicts.

The heir may send a few messages before that acknowledgement comes. To hold them it would have to hear from every peer first, and one that is down, or a client that has gone, would then stop a take-over. That would trade a promise for an earlier report of a bug that is not known to exist.

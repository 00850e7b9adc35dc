# Refusals that need the whole chip

Three answers were wrong because no one kernel knew enough to give them: `ETXTBSY`, `EDEADLK`, and the counts of `statfs`. In each case the common
calls were to pay nothing, so the rare one goes and asks. One design of each was built, and none was timed.

## ETXTBSY
Linux keeps a count on the inode. At the home, that would be a message for each open, close, exec and exit on another kernel. So each kernel counts its own,
and the home knows only where a writer or a runner *may* be, from messages that were sent anyway. It takes a census when the two may meet (`fs/busy.go`).

A refusal that Linux would not give breaks `./prog; cp new prog`, which is worse than the bug. An exit does not wait for its program's file to be let go of, so the
census can overtake that news. To make exits wait would have added an answer to each. Instead, a census that finds something has every kernel flush its channel to the
suspect, and looks again. `TestAProgramThatHasEndedIsNotBusy` holds that link back.

It is not quite free. These are one round trip dearer: opening an existing program for writing, and opening a file of the job's base for writing without `O_TRUNC`. A base file that is open for
writing and has moved with its process sends one message when it is closed, as other files do. Overwriting an ELF program of the base asks every kernel, since it may be run with no word to anyone.
A process that is between two kernels is on neither, and one that forks can leave a child on a kernel that has been asked already. So every kernel first begins to watch, then follows
the processes that have left it (`proc/pursue.go`), and at last tells what it saw (`fs/pursue.go`). The search for a mapping before a write seal does the same. It took one round at first, and
`TestAChildThatIsForkedBehindTheSearchKeepsTheSealOff` got a seal past it. A mapping that `mmap` is still making, or that `mremap` is carrying between two arenas, is on no kernel either. So a
file that can be sealed counts the calls of `mmap` that it has answered, at the price of one more message for each, and the search waits for those and for frozen spaces (`vm/seal.go`).

## EDEADLK
One table of waits for the chip would make one kernel a master. So edges are chased (`fs/deadlock.go`). Plain chasing lets two waits that begin together both find the circle, and Linux refuses only one. Each wait therefore
gets a time once it can be found, and a probe follows only older waits. At first a wait looked only after 20 ms behind one owner. But a wait that a timer restarted more often then never looked, so now it looks at once.

## statfs
It asks every kernel. Figures that ride on other messages would be free, but would not show a file that was just written.

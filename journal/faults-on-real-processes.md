# Faults on real processes

The simulator had shown a kill at every step, and one small build had run under faults. Neither had been seen on real instances at full size,
and the survival layer had three admitted gaps. The results are in [docs/promises.md](../docs/promises.md). Every run here was on 14 cores
that were shared with other work, at load averages of 100 to 190.

## Placing a SIGKILL exactly
A real chip does not repeat itself, so "after event 437" means nothing there. And the protocols change, so a list of steps would go stale.

| option | |
|---|---|
| count frames or commits in the instance, and die at the n-th | the count differs from run to run under load, and the instance can kill only itself. Not built |
| hooks in the kernel, at named points | the kernel would know of faults, and could not see a commit. Not built |
| the instance reports each stage of each message to a socket, and stands still until it is answered | kept |

The survival layer knows seven stages of a message and nothing of its contents (`replica/steps.go`). With nobody listening each costs a test for nil.
The test decodes the payload, names the message by its channel, its type and its turn, and follows it by its bytes. So it finds the steps by playing the
operation six times. Since the instance is standing still, *any* party can be killed at that step, and the kill cannot miss. A step that all six
runs had must be hit; one that only some had gets twelve tries, and is counted if it never comes.

On the day that it was written a thread's move went from 38 messages to 33, with new types, and the sweep followed with no change.

The holders use their pages every 3 ms throughout. A flag cannot tell them that the unmap has returned, since it would travel behind the recall. But
a kernel's clock is never behind that of a message which it has applied, so a call that waited for a holder returns later, by the guest's clock, than that
holder's last use began. Four bugs were planted at 9b98dae:

| planted | |
|---|---|
| an unmap, or a revoke, that does not wait for its holders | fails by that rule of the clock, before any kill |
| an heir that cuts the window it inherits | passes with no kill, and fails in 6 of 17 kills |
| a message delivered twice | passes with no kill, and fails in 17 of 17 |

The sweep itself found no bug, and nor did the ten builds.

## Pauses in a row let a minority run on for eight seconds
The documents admitted that two pauses could "stretch" the two seconds. A simulator test said by how much: the minority ran 8.0 billion ticks, and
answered a call that was sent 3 s into the cut. Two late timers counted as overload, which lengthens the lease sixteenfold. One timer on time should have
ended that, but the same lag had put every timer seconds away.

No rule can tell pauses from overload by the clock, because overload *is* pauses in a row. A fixed lease had been tried, and stops a slow chip for good
([audit.md](audit.md)). The way out was to ask another question: not "is the roll call fresh now?" but "was it fresh when this input *arrived*?". A late answer
settles that as well as an early one, so it needs no slack and starves nobody. It is asked only of clients' inputs, where the promise can be seen. Asked of
messages between kernels, it would add a roll call to every hop on just those hosts that can least afford it; that was not built.

For guests that are already running, the slack now needs one more timer, set a millisecond ahead, to be late too. They then finish the window that was
committed before the pause, which nothing could prevent. With that alone a client's call still got through, so both are needed: the planted bug
"giving a client's call the slack" shows it.

## A backup that could not keep up
It kept every entry, since it never held a checkpoint to drop them behind. It also kept every chain that it had begun to copy, which nobody had noticed. The test
passed 12 MB for one small kernel, where it now stays below that through 30 MB of entries.

The leader could have waited for it, but then one slow disk would slow a kernel that has a quorum without it. So the backup takes no more entries until it has the
checkpoint. If a quorum does need it, commits stop, so checkpoints stop, so it catches up: the back-pressure comes exactly when it is needed, with no rule of its own.

## A divergence in the last window
An entry holds the hash of the window before it, so nothing in the log speaks for what a lost leader did last. But all that anybody saw of that is messages, and their
receivers have them. The heir's repeats were dropped by number, unread. Now each acknowledgement carries a running digest, and the sender compares it with what it made.
That costs a hash of each message at each end, and five bytes a batch; the time was not measured.

## The unmap that does not wait
`check` had found this planted bug in run 1, 9 and 2, and once not in nine. It shows only if a holder is cut off *with a quorum of its seats*, the caller and the home are not,
and the unmap falls within the lease. The fault `strand` arranges just that. At ecb628b it was found in run 1 in ten tries of ten.

A planted bug is an edit of the source, and rots. Within the hour one no longer applied, and then applied to another function. So every run of the tests now compiles them all.

## TestHosts
It had failed once at a load of 500, and the output was not kept. Starving it of processors did not bring that back: 160 runs of 160 passed. Stopping its processes at random, for up to
5 s, did: in 2 runs of 144 `taskset` failed with EAGAIN. The test pins a program to a kernel just after that kernel's host is lost, and a move waits only 8 s for its
destination. Promise 3 allows that refusal, so the test asked for more than is promised. It now tries again after EAGAIN, and after nothing else. Whether this was the first failure
cannot be known.

## Scenes for the rest of the grants
[The table](../spec/README.md#what-checks-each-protocol) showed which grants had no model, planted bug or scene. None of the new ones found a fault. What they taught:

- A recall that must wait for a call needs four kernels. With two, it reaches the holder in one window with the answer that would have begun the call. So the scene's
  rename goes by way of a third, and a planted bug shows that the kills reach the wait.
- No scene had run with durability `power` or on several hosts, so two ways of committing had never met an aimed SIGKILL. Escorted messages had no breakpoints.
- A scan and an errand begin only when requests come within milliseconds. On a crowded host neither began, and a real scan lapsed even on an idle one once kills ran side by side.
  For errands the test now holds the home up, so that the crowd comes in one window. On an idle host 24 kills of 24 then met their step, and on a crowded one 9 of 18.
- A standby that replays entries which have not committed went unnoticed in two minutes of `TestChaosWithKeepers`, so it is not among the planted bugs. We think it harmless: if that seat is elected they do
  commit, and if another is, the standby is dropped.

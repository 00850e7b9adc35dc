# Recovery with Raft's own machinery

## The problem
The model of recovery hands the greatest log to every seat, and then lets them elect a leader. In code that is a second protocol for
moving logs and checkpoints, used only on the worst day, and between seats that have no leader to pace it.

## What was done instead
- **The epoch is the high half of the Raft term.** Raft's order on (term, index) is then the design's order on (epoch, term, index), and
  the library needs no change.
- **The seat with the greatest log is appointed leader,** and the others join it as a restarted seat would, except that they are
  named as voters from the start. Each refuses to vote until it holds an entry of the new epoch.
- **A chip's first start is the same thing** with empty logs, so it has no election either.
- **Terms, votes and members are never written to disk.** A process that restarts never votes under its old id, so they would never be read.
- **A checkpoint is taken just after an entry is applied,** and not just before the next. It then depends on no later entry.

These depart from the models, so the models were changed to match, and extended to four and five seats. They hold (`spec/README.md`).
The tempting shortcut, letting the named seats vote at once, is now the variant `votes-early`, and loses a committed entry in 14 steps.
One wrong variant, `fence-in-memory`, stopped failing at the old bounds; it needs three rounds and 29 steps now.

## Swapping a seat's id
This was reasoned, not measured. Adding the new id and then removing the old leaves four voters, one of them dead: if the newcomer dies
then, one fault has stopped the group. Removing first lets a five-seat group shrink until an entry can commit on two disks. One joint
change has neither fault. It has a trap that seed 735 found: while the change is under way the new id can be leader, and Raft then sends
appends to the old id of the leader's own seat.

## A last record that is partly zeros
A loss of power can zero some sectors of a write that was never synced. Two such disks of three used to refuse recovery, whatever they had held.
These options were reasoned, not measured:
- **Trust zeros that start at a sector's edge.** A disk that loses a sector of a confirmed record leaves the same bytes, so that is a guess.
- **Mark each record once it is synced.** The mark proves something only if it is synced too, before the acknowledgement: two syncs an entry.
- **Let the other seats decide.** Chosen. Each write starts with a label that says how far the log goes with it. If the best whole log goes that far,
  the seat would have voted for it, and its disk is as good as whole. What is left bad counts as before, so an entry that is zeroed on a minority and held
  by nobody else was never committed, and is dropped. It costs some 20 bytes a write, and depends on no order of syncs.

A leader and its first backup write an entry at the same time. If both copies are zeroed, nothing that is left can show that the entry
was not confirmed, and recovery still refuses.

## How we know that the simulator can see anything
Nine bugs are compiled into the layer one at a time, by `go test -overlay`, so that the real code carries no switches for them. Each is
caught within seconds. Two are often caught first by something other than the shadow: a repeated message by the toy machine, and an heir that cuts
its inherited window by the layer's own guard against lost history.

`TestChaos` passed 10,000 seeds at `551f1b4`, in about 50 minutes of CPU. After the later changes to retries and to the lease, a run that was cut short
had passed about 1,800. In its first 3,000 seeds it had found two bugs, both told here and in [noticing-failure.md](noticing-failure.md); neither lost data.

package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// Thousands of calls may wait for one lock, and only one can have it next. So those that want the same stand in a line, and a
// change wakes only the calls that can then have their locks together.
//
// Invariant: a lock is in the way of each line, or else that of a call which has been woken and has yet to pass on its turn.
// No call stands in one while its owner has a lock on the file, which would be in the others' way and not in its own.

type lockLine struct {
	// wanted has no owner.
	wanted lock
	// probes says that they are processes, which look for circles. blocker then stands for that of each one's lockWait.
	probes  bool
	blocker int32
	calls   node.Queue
	count   int
}

// stand is the wait of a call that has the lock blocker in its way.
func (r *setLock) stand(t *node.Task, lt *lockTable, blocker lock) error {
	owner := r.Lock.Owner
	if t.Interrupted() || slices.ContainsFunc(lt.locks, func(l lock) bool { return l.Owner == owner }) {
		return lt.waiters.WaitInterruptibly(t)
	}
	wanted, probes := lock{Type: r.Lock.Type, Whole: r.Lock.Whole, First: r.Lock.First, Last: r.Lock.Last}, r.wait != nil
	i := slices.IndexFunc(lt.lines, func(line *lockLine) bool { return line.wanted == wanted && line.probes == probes })
	if i < 0 {
		i, lt.lines = len(lt.lines), append(lt.lines, &lockLine{wanted: wanted, probes: probes, blocker: blocker.Owner.PID})
	}
	r.line = lt.lines[i]
	if r.line.count++; probes {
		r.wait.line = r.line
	}
	if lt.linedUp == nil {
		lt.linedUp = map[lockOwner]*node.Queue{}
	}
	if lt.linedUp[owner] == nil {
		lt.linedUp[owner] = new(node.Queue)
	}
	_ = lt.linedUp[owner].Wait(t)
	return r.line.calls.WaitInterruptibly(t)
}

// leaveLine begins each step, since that takes the task off its queues.
func (r *setLock) leaveLine(n *node.Node) {
	line := r.line
	if line == nil {
		return
	}
	lt := part.Of(n).locks[r.File.key()]
	if r.line, r.mayHaveTurn = nil, true; line.probes {
		r.wait.line = nil
		r.wait.block(0)
	}
	if line.count--; line.count == 0 {
		lt.lines = slices.DeleteFunc(lt.lines, func(other *lockLine) bool { return other == line })
	}
	if others := lt.linedUp[r.Lock.Owner]; others != nil && others.Tasks() == nil {
		delete(lt.linedUp, r.Lock.Owner)
	}
}

// passTurn is for a call that has left a line, once it has its lock or cannot have it now.
func (r *setLock) passTurn(n *node.Node) {
	s := part.Of(n)
	if lt := s.locks[r.File.key()]; lt != nil && r.mayHaveTurn {
		lt.advance(n, lockOwner{}, r.Lock)
		s.keepLocks(n, r.File.key(), lt)
	}
	r.mayHaveTurn = false
}

// advance follows a change in some ranges. taker, unless it is zero, has just been given a lock.
func (lt *lockTable) advance(n *node.Node, taker lockOwner, changed ...lock) {
	if own := lt.linedUp[taker]; own != nil {
		own.WakeAll()
	}
	var woken []*lockLine
	for _, line := range lt.lines {
		if n.Ticks++; !slices.ContainsFunc(changed, line.wanted.overlaps) {
			continue
		}
		n.Ticks += uint64(len(lt.locks) + len(woken))
		if i := slices.IndexFunc(lt.locks, line.wanted.conflicts); i >= 0 {
			line.block(lt.locks[i].Owner, taker)
			continue
		}
		line.blocker = 0
		if slices.ContainsFunc(woken, line.excludes) {
			continue
		} else if line.wanted.Type == abi.F_RDLCK {
			line.calls.WakeAll()
		} else {
			line.calls.WakeFirst()
		}
		woken = append(woken, line)
	}
	if len(woken) < len(lt.lines) { // the others come first the next time
		lt.lines = append(slices.DeleteFunc(lt.lines, func(line *lockLine) bool { return slices.Contains(woken, line) }), woken...)
	}
}

func (line *lockLine) excludes(other *lockLine) bool {
	return line.wanted.overlaps(other.wanted) && (line.wanted.Type == abi.F_WRLCK || other.wanted.Type == abi.F_WRLCK)
}

// block has the calls look for a circle again if they have come to wait for another process. One that has just been given its lock
// closes a circle only by a later wait, which finds that.
func (line *lockLine) block(by, taker lockOwner) {
	if line.probes && by.PID != line.blocker && by.PID != 0 && by != taker {
		line.calls.WakeAll()
	}
	line.blocker = by.PID
}

package check

import (
	"fmt"
	"slices"
	"syscall"
)

// needs is the right that each use needs.
var needs = map[Op]Rights{
	Load: MayRead, Read: MayRead, Pass: MayRead, Derive: MayRead, Probe: MayRead,
	Store: MayWrite, Write: MayWrite, Add: MayWrite,
}

func (op Op) setsRights() bool {
	return slices.Contains([]Op{Map, Protect, Unmap, Share, Revoke, Fork, Reap}, op)
}

// refusal is how a use fails without its right.
func (op Op) refusal() syscall.Errno {
	switch op {
	case Read, Write, Derive:
		return syscall.EKEYREVOKED
	case Probe:
		return syscall.ESRCH
	}
	return syscall.EFAULT
}

func (k Kind) canBeWithdrawn() bool { return k == Mapping || k == Capability || k == Process }

// verifyRights checks each use of an object against the rights that may have held while it ran.
//
// This is weaker than linearizability, as the promise is, and as Linux is: while an unmap is under way
// one thread may already fault and another, later, still get through. Once it has returned, none may.
func verifyRights(o Object, calls []*Call) []Violation {
	if !o.Kind.canBeWithdrawn() {
		return nil
	}
	broke := func(p Promise, c *Call, format string, args ...any) []Violation {
		return []Violation{{p, fmt.Sprintf("%v: %s ", o, c.Op) + fmt.Sprintf(format, args...), c, calls}}
	}
	changes := slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return !c.Op.setsRights() })
	for _, c := range calls {
		need, isUse := needs[c.Op]
		may, mayNot := outcomes(changes, c, need)
		switch {
		case !c.answered():
		case c.Err != 0 && (!isUse || c.Err != c.Op.refusal()):
			return broke(Saved, c, "failed: %v", c.Err)
		case c.Op == Reap && c.Out != uint64(syscall.SIGKILL):
			return broke(Saved, c, "gave the status %#x for a child that was killed", c.Out)
		case !isUse:
		case c.Err == 0 && !may && o.Kind == Process:
			return broke(Saved, c, "found a process after it had been reaped")
		case c.Err == 0 && !may:
			return broke(Withdrawn, c, "succeeded, though it began after its right had been withdrawn")
		case c.Err != 0 && !mayNot:
			return broke(Saved, c, "was refused, though it had its right from start to end")
		}
	}
	return nil
}

// outcomes tells whether a use may succeed, and whether it may be refused. What a change sets can be in
// force from when it is sent until a later one has returned. Before the first there is no right.
func outcomes(changes []*Call, use *Call, need Rights) (may, mayNot bool) {
	mayNot = len(changes) == 0 || use.Start <= changes[0].End
	for i, change := range changes {
		if change.Start > use.End || slices.ContainsFunc(changes[i+1:], func(later *Call) bool { return later.End < use.Start }) {
			continue
		}
		if change.Rights&need != 0 {
			may = true
		} else {
			mayNot = true
		}
	}
	return may, mayNot
}

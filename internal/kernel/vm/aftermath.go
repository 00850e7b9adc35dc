package vm

import "rookery/internal/kernel/node"

// An Aftermath is what is still to come of removing mappings. One may have been the last use of an open file, whose
// close frees its locks and is told to its watchers. The call that removed it waits for that, as close does.
//
// Invariant: Wait is first called in the step that removed the mappings, and with no turn on an arena's line.
//
// Its zero value is ready. A nil Aftermath is for a removal that nobody waits for.
type Aftermath struct {
	unsent []consequence
	round  node.Round
}

type consequence struct {
	home    node.ID
	request node.Request
}

// add has a request served, unless it is nil.
func (a *Aftermath) add(n *node.Node, home node.ID, request node.Request) {
	switch {
	case request == nil:
	case a == nil:
		n.Post(home, request)
	default:
		a.unsent = append(a.unsent, consequence{home, request})
	}
}

// Wait returns ErrWait until all has had its effect, and then nil.
func (a *Aftermath) Wait(t *node.Task) error {
	for _, c := range a.unsent {
		a.round.Ask(t, c.home, c.request)
	}
	a.unsent = nil
	return a.round.Wait()
}

// begun reports whether Wait has had something to wait for.
func (a *Aftermath) begun() bool { return a.round.Len() > 0 }

// A closableRight may keep an open file from being closed.
type closableRight interface {
	// LetGo is Release, but leaves what comes of it to a request for n itself, which may be nil.
	LetGo(n *node.Node) node.Request
}

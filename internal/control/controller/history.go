package controller

import (
	"errors"
	"slices"

	"rookery/internal/replication/replica"

	"rookery/internal/replication/members"
)

// Invariant: a host's instances are shown as up only once it is marked. That is, it has a decree (members/history.go) which was made after the last moment at which no
// member ran, or there has been no such moment. Only at such a moment can the chip have been put back whole.

var errUnmarked = errors.New("all hosts have started again, and have yet to agree that they go on from here")

// CheckMarked is nil for a host that is marked. There is no controller on fewer than three hosts, and no decree.
func (s *Controller) CheckMarked() error {
	if s == nil {
		return nil
	}
	r := s.disk.Membership()
	if r.IsMarkedBy(s.process) || slices.ContainsFunc(r.Layout().Members(), func(host int) bool {
		p := s.peer(host)
		return p.Marked && p.Known <= r.Len() || r.IsMarkedBy(p.Process)
	}) {
		s.update(func() { s.own.Marked = true })
	}
	if !s.peer(s.here).Marked {
		return errUnmarked
	}
	return nil
}

// needsMark reports that there is no marked member to learn from.
func (s *Controller) needsMark(r *members.Membership) bool {
	return s.CheckMarked() != nil && !slices.ContainsFunc(r.Layout().Members(), func(host int) bool {
		p := s.peer(host)
		return p.Marked && p.isHeard()
	})
}

// Estranged lists the members that refuse this host's calls, for decrees that have parted ways.
func (s *Controller) Estranged(layout replica.Layout) []int {
	return slices.DeleteFunc(layout.Members(), func(host int) bool { return !s.peer(host).estranged })
}

package chip

import (
	"context"
	"slices"
	"time"

	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
)

const (
	// A controller that waits for the chip to be fit for a change looks at it every censusEvery, and at a plan every planEvery.
	censusEvery = time.Second
	planEvery   = 50 * time.Millisecond
	// markEvery is for one that waits for a mark. It leaves time to hear of a member that needs none.
	markEvery = heartbeatEvery / 2
	// A plan is soon given up, since the vacant seats leave no room for a fault. Each that is doubles how long the next
	// may take, and how long it waits: the chip may just be slow.
	shortestPlan, longestPlan = 2 * time.Second, 32 * time.Second
	// A host must have been heard for steadyBeats before it is taken in.
	steadyBeats = 6
)

// makeChanges proposes what is due, whenever it is this controller's turn.
func (s *controller) makeChanges(ctx context.Context) {
	proposer := members.Proposer{Ask: s.chip.askAcceptor}
	var seen *members.Membership
	var seenAt, votedAt, planAt time.Time
	planLasts := shortestPlan
	for wait := markEvery; sleep(ctx, wait); {
		r, vote, _ := s.acceptor.State()
		if r != seen {
			seen, seenAt = r, time.Now()
		}
		if !vote.Pending() {
			votedAt = time.Now()
		}
		var change replica.Change
		var mark string
		if wait = censusEvery; s.checkMarked() != nil {
			wait = markEvery
		}
		switch {
		case s.chip.isDown() || !s.presides(r):
		case s.needsMark(r):
			mark = s.process
		case r.Layout().Planning():
			change, wait = s.endOfPlan(ctx, r, time.Since(seenAt) > planLasts), planEvery
		default:
			change = s.due(ctx, r, time.Now().After(planAt))
		}
		// A vote that is left pending may be all that remains of a decree whose proposer died.
		if change.Kind == "" && mark == "" && time.Since(votedAt) < members.AskTime {
			continue
		}
		next, err := proposer.Propose(ctx, r, members.Decree{Change: change, Mark: mark})
		if err != nil {
			wait = censusEvery
			if mark != "" {
				wait = markEvery
			}
			continue
		}
		s.chip.proclaim(ctx, next)
		wait, votedAt = planEvery, time.Now()
		switch change.Kind {
		case replica.Cancel:
			planAt, planLasts = time.Now().Add(planLasts), min(2*planLasts, longestPlan)
		case replica.Finish:
			planLasts = shortestPlan
		}
	}
}

// presides reports whether this is the first member that is well or, if none is, the first that is heard. One that stays
// behind with the decrees is passed over: it may be unable to save them, and would never do what they ask.
func (s *controller) presides(r *members.Membership) bool {
	heard := slices.DeleteFunc(r.Layout().Members(), func(host int) bool {
		p := s.peer(host)
		return !p.isHeard() || host != s.chip.Here && p.behind > steadyBeats
	})
	first := max(0, slices.IndexFunc(heard, func(host int) bool { return s.ailmentOf(host) == "" }))
	return len(heard) > 0 && heard[first] == s.chip.Here
}

// due returns the most urgent change that is called for and safe, or none.
func (s *controller) due(ctx context.Context, r *members.Membership, mayPlan bool) replica.Change {
	var losses, plans []replica.Change
	layout := r.Layout()
	for host := range r.Hosts() {
		switch p, wanted := s.peer(host), r.Wish(host).Wanted; {
		case !layout.IsMember(host):
			if wanted && p.Stocked && p.steady >= steadyBeats && p.Ailment == "" {
				plans = slices.Insert(plans, 0, replica.Change{Kind: replica.PlanAdd, Host: host})
			}
		case s.Misses(host):
			losses, mayPlan = append(losses, replica.Change{Kind: replica.Lose, Host: host}), false
		case !p.isHeard():
			mayPlan = false
		case !wanted:
			plans = append(plans, replica.Change{Kind: replica.PlanRemove, Host: host})
		}
	}
	changes := losses
	if mayPlan {
		changes = slices.Insert(plans, 0, replica.Change{Kind: replica.PlanLevel})
	}
	changes = slices.DeleteFunc(changes, func(c replica.Change) bool { return !layout.Allows(c) })
	if len(changes) == 0 {
		return replica.Change{}
	}
	if changes[0].Kind == replica.PlanRemove && s.chip.stockAll(ctx, changes[0].Host) != nil {
		return replica.Change{}
	}
	census := s.census(ctx, layout, layout.Members())
	if i := slices.IndexFunc(changes, func(c replica.Change) bool { return census.Permits(layout, c) }); i >= 0 {
		return changes[i]
	}
	return replica.Change{}
}

// endOfPlan returns Finish or Cancel, or no change if it is too soon for either.
func (s *controller) endOfPlan(ctx context.Context, r *members.Membership, overdue bool) replica.Change {
	layout, finish := r.Layout(), replica.Change{Kind: replica.Finish}
	next := layout.Apply(finish).Members()
	needed := slices.Concat(layout.Members(), next)
	if overdue || slices.ContainsFunc(needed, func(host int) bool { return !s.peer(host).isHeard() }) {
		return replica.Change{Kind: replica.Cancel}
	}
	if census := s.census(ctx, layout, next); census.Permits(layout, finish) {
		return census.Finish(layout, func(host int) replica.MemoName { return s.heartbeatOf(host).Memo })
	}
	return replica.Change{}
}

func (s *controller) heartbeatOf(host int) heartbeat {
	if host == s.chip.Here {
		return s.heartbeat(s.chip.membership().Len())
	}
	return s.peer(host).heartbeat
}

// census asks the instances of those of some hosts that are heard.
func (s *controller) census(ctx context.Context, layout replica.Layout, hosts []int) replica.Census {
	ids := slices.DeleteFunc(s.chip.All(), func(id int) bool {
		return !slices.Contains(hosts, layout.HostOf(id)) || !s.peer(layout.HostOf(id)).isHeard()
	})
	census := replica.Census{}
	for _, inst := range s.chip.query(ctx, ids, readBack) {
		if inst.onlyUnstocked { // a change of seats takes no copy of a folder away, but for the one that waits for stockAll
			inst.State = instance.Up
		}
		if inst.State == instance.Up || inst.State == instance.CatchingUp || inst.State == instance.Refused {
			census[inst.ID] = replica.Status{State: inst.State, Seating: inst.seating}
		}
	}
	return census
}

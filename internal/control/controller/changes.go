package controller

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/wait"
)

const (
	// A controller that waits for the chip to be fit for a change looks at it every CensusEvery, and at a plan every planEvery.
	CensusEvery = time.Second
	planEvery   = 50 * time.Millisecond
	// markEvery is for one that waits for a mark. It leaves time to hear of a member that needs none.
	markEvery = HeartbeatEvery / 2
	// A plan is soon given up, since the vacant seats leave no room for a fault. Each that is doubles how long the next
	// may take, and how long it waits: the chip may just be slow.
	shortestPlan, longestPlan = 2 * time.Second, 32 * time.Second
	// A host must have been heard for steadyBeats before it is taken in.
	steadyBeats = 6
)

// makeChanges proposes what is due, whenever it is this controller's turn.
func (s *Controller) makeChanges(ctx context.Context) {
	proposer := members.Proposer{Ask: s.net.Ask}
	var seen *members.Membership
	var seenAt, votedAt, planAt time.Time
	planLasts := shortestPlan
	for pause := markEvery; wait.Sleep(ctx, pause); {
		r, vote, _ := s.acceptor.State()
		if seen != nil && r.Layout().Weights() != seen.Layout().Weights() {
			s.weighings.Note(time.Now())
		}
		if r != seen {
			seen, seenAt = r, time.Now()
		}
		if !vote.Pending() {
			votedAt = time.Now()
		}
		var change replica.Change
		var mark string
		if pause = CensusEvery; s.CheckMarked() != nil {
			pause = markEvery
		}
		switch {
		case s.processes.IsDown() || !s.Presides(r):
			s.noteShortages(nil)
		case s.needsMark(r):
			mark = s.process
		case r.Layout().Planning():
			change, pause = s.endOfPlan(ctx, r, time.Since(seenAt) > planLasts), planEvery
		default:
			change = s.due(ctx, r, time.Now().After(planAt))
		}
		// A vote that is left pending may be all that remains of a decree whose proposer died.
		if change.Kind == "" && mark == "" && time.Since(votedAt) < members.AskTime {
			continue
		}
		next, err := proposer.Propose(ctx, r, members.Decree{Change: change, Mark: mark})
		if err != nil {
			pause = CensusEvery
			if mark != "" {
				pause = markEvery
			}
			continue
		}
		s.net.Proclaim(ctx, next)
		pause, votedAt = planEvery, time.Now()
		switch change.Kind {
		case replica.Cancel:
			s.say(fmt.Sprintf("a move of seats was given up, since a host fell silent or it took over %v; it is tried again after as long", planLasts))
			planAt, planLasts = time.Now().Add(planLasts), min(2*planLasts, longestPlan)
		case replica.Finish:
			planLasts = shortestPlan
		}
	}
}

// Presides reports whether this is the first member that is well or, if none is, the first that is heard. One that stays
// behind with the decrees is passed over: it may be unable to save them, and would never do what they ask.
func (s *Controller) Presides(r *members.Membership) bool {
	heard := slices.DeleteFunc(r.Layout().Members(), func(host int) bool {
		p := s.peer(host)
		return !p.isHeard() || host != s.here && p.behind > steadyBeats
	})
	first := max(0, slices.IndexFunc(heard, func(host int) bool { return s.ailmentOf(host) == "" }))
	return len(heard) > 0 && heard[first] == s.here
}

// due returns the most urgent change that is called for and safe, or none.
func (s *Controller) due(ctx context.Context, r *members.Membership, mayPlan bool) replica.Change {
	layout := r.Layout()
	changes := departures(replica.Lose, slices.DeleteFunc(layout.Members(), func(host int) bool { return !s.Misses(host) }))
	if !slices.ContainsFunc(layout.Members(), func(host int) bool { return !s.peer(host).isHeard() }) {
		changes = s.plans(r)
	}
	changes = slices.DeleteFunc(changes, func(c replica.Change) bool { return !mayPlan && c.Kind != replica.Lose || !layout.Allows(c) })
	if len(changes) == 0 {
		s.noteShortages(nil)
		return replica.Change{}
	}
	// A shortage may last for days, so no disk is read back for it.
	if len(s.shortages) > 0 && len(s.thatFit(ctx, r, s.census(ctx, layout, layout.Members(), Glance), changes)) == 0 {
		return replica.Change{}
	}
	census := s.census(ctx, layout, layout.Members(), ReadBack)
	changes = s.thatFit(ctx, r, census, changes)
	i := slices.IndexFunc(changes, func(c replica.Change) bool { return census.Permits(layout, c) })
	if i < 0 || changes[i].Kind == replica.PlanRemove && s.net.StockAll(ctx, changes[i].Host) != nil {
		return replica.Change{}
	}
	return changes[i]
}

// plans lists those that may be called for while every member is heard, the most urgent first.
func (s *Controller) plans(r *members.Membership) (plans []replica.Change) {
	var unwanted []int
	layout := r.Layout()
	for host := range r.Hosts() {
		switch p, wanted, member := s.peer(host), r.Wish(host).Wanted, layout.IsMember(host); {
		case member && !wanted:
			unwanted = append(unwanted, host)
		case !member && wanted && p.Stocked && p.steady >= steadyBeats && p.Ailment == "":
			plans = slices.Insert(plans, 0, replica.Change{Kind: replica.PlanAdd, Host: host, Weights: s.weigh(layout, host)})
		}
	}
	for i := range plans {
		plans[i].Second = plans[(i+1)%len(plans)].Host
	}
	if len(layout.Members())-len(unwanted) >= replica.HostsForTwo {
		plans = append(plans, replica.Change{Kind: replica.PlanWiden})
	}
	if len(unwanted) == 0 || len(layout.Members()) <= replica.LeastHosts+1 { // on the last three nothing can move
		plans = append(plans, replica.Change{Kind: replica.PlanLevel, Weights: s.weigh(layout)})
	}
	return append(plans, departures(replica.PlanRemove, unwanted)...)
}

// weigh returns new weights for the members and any newcomer, if they need them.
func (s *Controller) weigh(layout replica.Layout, newcomer ...int) replica.Weights {
	vitals := map[int]members.Vitals{}
	for _, host := range append(layout.Members(), newcomer...) {
		vitals[host] = s.peer(host).Vitals
		if newcomer == nil && (vitals[host].Pace == 0 || s.ailmentOf(host) != "" || s.weighings.AreFresh(time.Now())) {
			return ""
		}
	}
	return members.Weigh(vitals, layout.Weights())
}

// departures lists the changes by which some members may go, or be made ready to.
func departures(kind replica.ChangeKind, hosts []int) (changes []replica.Change) {
	for _, host := range hosts {
		changes = append(changes, replica.Change{Kind: kind, Host: host})
	}
	if len(hosts) > 0 {
		changes = append(changes, replica.Change{Kind: replica.PlanNarrow, Host: hosts[0], Second: hosts[len(hosts)-1]})
	}
	return changes
}

// endOfPlan returns Finish or Cancel, or no change if it is too soon for either.
func (s *Controller) endOfPlan(ctx context.Context, r *members.Membership, overdue bool) replica.Change {
	layout, finish := r.Layout(), replica.Change{Kind: replica.Finish}
	planned := layout.Apply(finish)
	next := planned.Members()
	needed := slices.DeleteFunc(slices.Concat(layout.Members(), next), func(host int) bool { return s.Misses(host) && !planned.HasSeatsOn(host) })
	if overdue || slices.ContainsFunc(needed, func(host int) bool { return !s.peer(host).isHeard() }) {
		return replica.Change{Kind: replica.Cancel}
	}
	if census := s.census(ctx, layout, next, ReadBack); census.Permits(layout, finish) {
		return census.Finish(layout, func(host int) replica.MemoName { return s.heartbeatOf(host).Memo })
	}
	return replica.Change{}
}

func (s *Controller) heartbeatOf(host int) Heartbeat {
	if host == s.here {
		return s.heartbeat(s.disk.Membership().Len())
	}
	return s.peer(host).Heartbeat
}

// census asks the instances of those of some hosts that are heard.
func (s *Controller) census(ctx context.Context, layout replica.Layout, hosts []int, how Depth) replica.Census {
	var ids []int
	for id := range layout.Instances() {
		if host := layout.HostOf(id); layout.Exists(id) && slices.Contains(hosts, host) && s.peer(host).isHeard() {
			ids = append(ids, id)
		}
	}
	return s.net.Census(ctx, ids, how)
}

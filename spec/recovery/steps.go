package main

import (
	"math/bits"
	"slices"

	"rookery/spec/search"
)

type stepper struct{ *search.Stepper[state] }

func next(of *search.Stepper[state]) {
	x := stepper{of}
	for i := range uint8(seats) {
		x.elect(i)
		x.lead(i)
		x.recover(i)
		x.fail(i)
		x.remove(i)
	}
}

// begin starts a step, and returns the seats that it may change.
func (x stepper) begin() *[5]seat { return &x.Begin().s }

func (x stepper) do(format string, a, b, c uint8, fault string) {
	x.To.tidy()
	x.Emit(search.Step{Format: format, A: a, B: b, C: c}, fault)
}

// others is how many seats besides a leader make a quorum.
func others() int { return seats / 2 }

func (x stepper) elect(i uint8) {
	n := &x.From.s[i]
	var willing uint8
	for j, p := range x.From.s[:seats] {
		if j != int(i) && n.voter && p.voter && n.group.round == p.group.round && n.log.rank() >= p.log.rank() {
			willing |= 1 << j
		}
	}
	for voters := willing; voters > 0; voters = (voters - 1) & willing {
		if bits.OnesCount8(voters) != others() {
			continue
		}
		t, term := x.begin(), n.group.term+1
		for j := range t {
			if voters>>j&1 == 1 {
				term = max(term, t[j].group.term+1)
			}
		}
		for j := range t {
			if voters>>j&1 == 1 || j == int(i) {
				t[j].group.term, t[j].leader = term, j == int(i)
			}
		}
		if int(term) <= maxTerm {
			x.do("%d is elected by the set %b for term %d", i, voters, term, x.To.checkLeader(&t[i]))
		}
	}
}

func (s *state) checkLeader(n *seat) string {
	if c := s.committed; n.log.prefix(min(c.n, n.log.n)) != c && c.rank() < (&log{e: [5]entry{n.group}}).rank() {
		return "a new leader lacks a committed entry"
	}
	return ""
}

func (x stepper) lead(i uint8) {
	n := &x.From.s[i]
	if !n.leader {
		return
	}
	if int(n.log.n) < maxLog {
		l := &x.begin()[i].log
		l.n++
		l.e[l.n] = n.group
		x.do("%d proposes entry %d", i, l.n, 0, "")
	}
	for j := range uint8(seats) {
		switch p := &x.From.s[j]; {
		case i == j:
		case p.follows(n):
			x.replicate(i, j)
		case !p.voter && p.fence <= n.group.epoch:
			x.admit(i, j)
		}
	}
}

func (x stepper) replicate(i, j uint8) {
	n, p := &x.From.s[i], &x.From.s[j]
	k := uint8(1)
	for k <= n.log.n && p.log.e[k].epoch == n.log.e[k].epoch && p.log.e[k].term == n.log.e[k].term {
		k++
	}
	tp, fault := &x.begin()[j], ""
	tp.group, tp.leader = n.group, false
	if k <= n.log.n {
		tp.log = p.log.prefix(k - 1)
		tp.log.e[k], tp.log.n = n.log.e[k], k
		fault = x.To.acknowledge(n, tp, k)
	}
	x.do("%d brings %d up to entry %d", i, j, min(k, n.log.n), fault)
}

// acknowledge commits entry k of leader n, if it is of n's term and p completes a quorum.
func (s *state) acknowledge(n, p *seat, k uint8) string {
	if n.log.e[k] != n.group {
		return ""
	}
	if others() > 1 {
		p.ackedIn, p.acked = n.group, k
		if s.count(func(o *seat) bool { return o.ackedIn == n.group && o.acked >= k }) < others() {
			return ""
		}
	}
	return s.commit(n.log.prefix(k))
}

func (s *state) count(yes func(*seat) bool) (count int) {
	for i := range seats {
		if yes(&s.s[i]) {
			count++
		}
	}
	return count
}

// admit lets leader i bring in seat j, which is no voter.
func (x stepper) admit(i, j uint8) {
	n, p := &x.From.s[i], &x.From.s[j]
	if n.lacks(p.disk) && !is("no-lineage") {
		tp, fault := &x.begin()[j], ""
		if tp.leave(); !p.bad {
			fault = "a good disk is given up"
		}
		tp.disk = disk{fence: p.fence}
		x.do("%d knows a round that %d does not, and gives up its log", j, i, 0, fault)
		return
	}
	enter := func() *seat {
		tp := &x.begin()[j]
		tp.leave()
		tp.voter, tp.bad, tp.group, tp.fence, tp.known, tp.heard = true, false, n.group, n.group.epoch, n.known, n.heard
		return tp
	}
	named := p.round != 0 && p.round == n.group.round
	for k := uint8(0); k <= n.log.n; k++ {
		piece := n.log.prefix(k)
		if piece.rank() > p.log.rank() || is("learner-drops") {
			tp := &x.begin()[j]
			tp.log, tp.fence, tp.known, tp.heard = piece, n.group.epoch, n.known, n.heard
			x.do("learner %d takes %d entries from %d", j, k, i, "")
		}
		if named && k > 0 && piece.e[k].epoch == n.group.epoch {
			tp := enter()
			tp.log = piece
			x.do("%d, named by the round, takes %d entries from %d and votes", j, k, i, x.To.acknowledge(n, tp, k))
		}
	}
	if named && is("votes-early") {
		enter().bad = p.bad
		x.do("%d, named by the round, votes", j, 0, 0, "")
	}
	// The leader's last entry stands for the membership change.
	holders := x.From.count(func(o *seat) bool { return o.voter && o.group == n.group && o.log == n.log })
	if holders > others() && p.log == n.log && n.log.e[n.log.n] == n.group {
		enter()
		x.do("%d has caught up, and replaces its old id", j, 0, 0, x.To.commit(n.log))
	}
}

func (x stepper) recover(i uint8) {
	s, n := &x.From, &x.From.s[i]
	for e := n.fence + 1; int(e) <= maxRounds && int(s.started) < maxRounds; e++ {
		t := x.begin()
		x.To.started++
		x.To.rounds[x.To.started].epoch = e
		x.To.fence(i, x.To.started)
		t[i].runs = !is("old-reports")
		x.do("%d starts round %d, epoch %d, and fences itself", i, x.To.started, e, "")
	}
	for r := uint8(1); r <= s.started; r++ {
		rd := &s.rounds[r]
		if s.open(r) && rd.epoch > n.fence && n.fenced>>r&1 == 0 {
			x.begin()
			x.To.fence(i, r)
			x.do("%d, holding %d entries, is fenced by round %d", i, n.log.n, r, "")
		}
		if s.open(r) && n.round == r && n.reported>>r&1 == 0 && s.quorum(r, func(n *seat) uint8 { return n.fenced }) {
			x.begin()
			x.To.report(i, r)
			x.do("%d reports %d entries to round %d", i, n.log.n, r, "")
		}
		if rd.decided && n.round == r && n.best>>r&1 == 1 {
			tn := &x.begin()[i]
			tn.leave()
			tn.voter, tn.leader, tn.bad, tn.group, tn.known, tn.heard = true, true, false, entry{rd.epoch, 1, r}, rd.known, rd.heard
			fault := x.To.checkLeader(tn)
			if is("tail-committed") {
				fault = x.To.commit(tn.log)
			}
			x.do("%d leads round %d's epoch with its %d entries", i, r, n.log.n, fault)
		}
	}
}

func (x stepper) fail(i uint8) {
	n := &x.From.s[i]
	tn := &x.begin()[i]
	if tn.leave(); is("fence-in-memory") {
		tn.fence = n.log.e[n.log.n].epoch
	}
	x.do("%d restarts", i, 0, 0, "")

	if bad := x.From.count(func(o *seat) bool { return o.bad && o != n }); bad < others()-absent || bad == others()-absent && is("two-bad") {
		for k, d := range [2]disk{{}, n.image} {
			tn := &x.begin()[i]
			tn.leave()
			if tn.disk, tn.bad, tn.emptied = d, true, removals && k == 0; is("id-from-disk") {
				tn.voter, tn.group = n.voter, n.group
			}
			x.do([2]string{"%d restarts with an empty disk", "%d restarts with its old image"}[k], i, 0, 0, "")
		}
	}
	if forks && x.From.count(func(o *seat) bool { return o.voter && o.group.round != 0 }) == seats {
		for e := uint8(1); int(e) < maxRounds; e++ {
			tn := &x.begin()[i]
			tn.leave()
			last := entry{e, uint8(maxTerm), givenUp}
			tn.disk, tn.bad = disk{log{[5]entry{1: last, 2: last}, 2}, e, 1 << givenUp, 1 << givenUp}, true
			x.do("%d restarts with a disk from epoch %d of the history that was given up", i, e, 0, "")
		}
	}
	if images && !slices.ContainsFunc(x.From.s[:], func(o seat) bool { return o.image != disk{} }) {
		x.begin()[i].image = n.disk
		x.do("an image is taken of %d's disk", i, 0, 0, "")
	}
}

// remove writes off the host of seat i, which starts elsewhere.
func (x stepper) remove(i uint8) {
	n := &x.From.s[i]
	bad := 1 + x.From.count(func(o *seat) bool { return o != n && o.emptied })
	if x.From.count(func(o *seat) bool { return o != n && !o.emptied && !o.voter }) > 0 && !is("remove-on-trust") {
		bad++
	}
	if removals && bad <= others() {
		tn := &x.begin()[i]
		tn.leave()
		tn.disk, tn.bad, tn.emptied = disk{}, true, true
		x.do("%d's host is removed", i, 0, 0, "")
	}
}

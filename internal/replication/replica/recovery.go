package replica

import (
	"fmt"
	"slices"
	"strings"

	"rookery/internal/failpoint"
	"rookery/internal/replication/wal"
	"rookery/internal/replication/wire"
)

// Recovery starts a new epoch for a group whose live processes are no quorum. It needs every seat but those
// that it can do without (absent.go), and the first of them coordinates it. spec/recovery is its model.
//
// A round has four passes, and goes on to the next only when all those seats have answered. Any answer
// that shows a restart since the fence voids the round.
type pass uint8

const (
	passNone pass = iota
	// passSurvey asks who is there, and changes nothing: a healthy group is never stopped.
	passSurvey
	// passFence makes each seat write the new epoch and give up its id. No log changes after that.
	passFence
	// passRead asks how far each log goes.
	passRead
	// passLead appoints the seat with the greatest log. The others then join it as they would any
	// leader, and so vote only once they hold its whole log and an entry of the new epoch.
	passLead
)

// stuckAfter is how long a group may look able to elect a leader, with enough seats present, and not
// do so. A swap of ids that was cut short can leave it so.
const stuckAfter = 5 * second

type round struct {
	// fencedBy is the round that this process last obeyed, until it joins a group.
	fencedBy uint64
	// refusal is the coordinator's reason for not going on.
	refusal string

	// The rest is the coordinator's.
	absences
	order      order
	reports    []*report
	sentAt     int64
	surveyedAt int64 // when all last answered a survey and none could lead
	leaderless int64 // since when that has been so, or zero
}

type order struct {
	round   uint64
	pass    pass
	epoch   uint64
	refusal string
	winner  uint64      // passLead
	ids     []uint64    // passLead; and for passFence, those that answered the survey
	lineage wal.Lineage // passLead
}

func (o *order) Code(c *wire.Coder) {
	c.Uint(&o.round)
	wire.Number(c, &o.pass)
	c.Uint(&o.epoch)
	c.String(&o.refusal)
	c.Uint(&o.winner)
	wire.List(c, &o.ids, c.Uint)
	o.lineage.Code(c)
}

// expects reports whether a process has the holder whom the seats have noted as they were fenced.
func (o *order) expects(id uint64) bool {
	return slices.ContainsFunc(o.ids, func(surveyed uint64) bool {
		return seatOf(surveyed) == seatOf(id) && holderOf(surveyed) == holderOf(id)
	})
}

func (g *group) onOrder(coordinator int, o *order) {
	switch {
	case g.store.Unread != nil && g.n.now < g.n.rereading.since+rereadPatience:
		return
	case o.pass == passFence && o.epoch > g.store.Fence:
		g.leave()
		for _, id := range o.ids {
			if !failpoint.On(failpoint.TrustAnyMemoName) {
				g.noteHolder(id)
			}
		}
		g.store.Fence = o.epoch
		if !failpoint.On(failpoint.ForgetFenceRound) {
			g.store.Lineage = wal.Merged(g.store.Lineage, wal.Lineage{{Epoch: o.epoch, Round: o.round}})
		}
		g.store.WriteStanding()
		g.round.fencedBy, g.round.refusal = o.round, ""
	case g.round.fencedBy != o.round:
	case o.pass == passRead:
		if o.refusal != "" && g.round.refusal == "" {
			g.logf("%s", o.refusal)
		}
		g.round.refusal = o.refusal
	case o.pass == passLead && o.winner == g.id && g.raft == nil:
		g.logf("recovered in epoch %d, from entry %d", o.epoch, g.store.Log.LastIndex())
		g.store.Trust()
		g.store.Lineage = o.lineage
		g.store.WriteStanding()
		g.store.Sweep()
		g.found(o.epoch, o.ids)
		g.drain()
	}
	r := g.report()
	r.round, r.pass = o.round, o.pass
	r.last, r.doubt, r.reach = g.store.Log.Last(), g.store.Doubt, g.store.Reach
	r.lineage, r.names, r.isBarren = g.store.Lineage, g.names(), g.lacksChunkForGood()
	g.send(coordinator, frameReport, r)
}

// coordinate takes a report. Those that seats send unasked are its clock: they start a survey, or
// repeat the order in force.
func (g *group) coordinate(seat int, r *report) {
	rd := &g.round
	if r.round != 0 {
		rd.asked[seat] = 0
	}
	switch {
	case r.round == 0:
		if r.settled || g.n.now-rd.sentAt < 5*millisecond {
			return
		}
		absent := g.absentSeats()
		if rd.order.pass != passNone && slices.ContainsFunc(absent, func(seat int) bool { return rd.reports[seat] == nil }) {
			if rd.order.pass != passSurvey {
				rd.abandoned++
			}
			rd.order = order{} // the others' answers are stale by now
		}
		if rd.order.pass == passNone {
			rd.leftOut = absent
			g.startPass(order{round: g.n.cfg.Rand.Uint64() | 1, pass: passSurvey})
		} else {
			g.sendOrder()
		}
	case r.round != rd.order.round || r.pass != rd.order.pass || slices.Contains(rd.leftOut, seat):
	case r.pass == passLead:
		if seat == seatOf(rd.order.winner) {
			rd.order, rd.abandoned = order{}, 0
		}
	case r.pass != passSurvey && (r.fencedBy != r.round || !rd.order.expects(r.id)):
		rd.order = order{}
	default:
		if rd.reports[seat] = r; !slices.Contains(rd.reports, nil) {
			g.endPass()
		}
	}
}

func (g *group) startPass(o order) {
	g.round.order, g.round.reports = o, make([]*report, len(g.seats))
	for seat, instance := range g.seats {
		if instance == nobody || slices.Contains(g.round.leftOut, seat) {
			g.round.reports[seat] = &report{id: g.newID(seat, 0), doubt: doubtAbsent} // no process has that id, so none votes by it
		}
	}
	g.sendOrder()
}

func (g *group) sendOrder() {
	g.round.sentAt = g.n.now
	for seat, instance := range g.seats {
		if instance != nobody {
			g.round.ask(seat, g.n.now)
			g.send(seat, frameOrder, &g.round.order)
		}
	}
}

// seatedReports are those of a pass, in the order of Layout.Seats.
func (g *group) seatedReports() []*report {
	return slices.DeleteFunc(slices.Clone(g.round.reports), func(r *report) bool { return g.seats[seatOf(r.id)] == nobody })
}

func (g *group) endPass() {
	rd := &g.round
	o := rd.order
	if !g.mayGoOn() {
		rd.order = order{}
		return
	}
	switch o.pass {
	case passSurvey:
		outranked := slices.ContainsFunc(rd.reports[:g.seat], func(r *report) bool { return r.doubt != doubtAbsent })
		if outranked || !g.needsRecovery() {
			rd.order = order{}
			return
		}
		for _, r := range rd.reports {
			o.epoch = max(o.epoch, r.fence+1, wire.FirstEpoch+1)
			if r.doubt != doubtAbsent {
				o.ids = append(o.ids, r.id)
			}
		}
	case passRead:
		if o.refusal != "" {
			return
		}
		for _, r := range forksAmong(rd.reports) {
			if failpoint.On(failpoint.IgnoreLineage) {
				break
			}
			r.last, r.lineage, r.doubt = wire.Position{}, nil, wal.DoubtForked
		}
		g.passOverBarren()
		best := g.bestReport()
		o.refusal = refusal(g.kernel, g.n.cfg.Layout.Seats(g.kernel), g.seatedReports(), best.last)
		if o.refusal != "" {
			g.startPass(o)
			return
		}
		o.ids = nil
		for _, r := range g.seatedReports() {
			o.ids = append(o.ids, r.id)
		}
		o.winner, o.lineage = best.id, nextLineage(rd.reports, wal.Founding{Epoch: o.epoch, Round: o.round, Start: best.last.Index + 1})
	}
	o.pass++
	g.startPass(o)
}

// bestReport is that of the greatest log.
func (g *group) bestReport() *report {
	best := g.round.reports[g.seat]
	for _, r := range g.round.reports {
		isBetter := r.last.After(best.last) || r.last == best.last && best.isBarren
		if isBetter && !failpoint.On(failpoint.RecoverFromFirstLog) {
			best = r
		}
	}
	return best
}

const doubtBarren = "short of a chunk"

// passOverBarren is for a greatest log that nobody could join or run, since that takes a chunk which only a replay can make again. If the
// round can bear another bad disk, it counts as one, like that of an absent seat. It keeps its files, and catches up from the winner.
func (g *group) passOverBarren() {
	for best := g.bestReport(); best.isBarren && best.doubt != doubtBarren; best = g.bestReport() {
		was := *best
		best.last, best.doubt = wire.Position{}, doubtBarren
		if !g.mayGoOn() || refusal(g.kernel, g.n.cfg.Layout.Seats(g.kernel), g.seatedReports(), g.bestReport().last) != "" {
			*best = was
			return
		}
	}
}

// needsRecovery judges a survey.
func (g *group) needsRecovery() bool {
	rd := &g.round
	var fence uint64
	for _, r := range rd.reports {
		fence = max(fence, r.fence)
	}
	electable := false
	for _, r := range rd.reports {
		alive := func(id uint64) bool {
			other := rd.reports[seatOf(id)]
			return other.id == id && (other.mayVote || r.leads)
		}
		if !r.mayVote || r.epoch < fence || !r.members.quorum(alive) {
			continue
		}
		if electable = true; r.leads {
			rd.leaderless = 0
			return false
		}
	}
	if electable && (rd.leaderless == 0 || g.n.now-rd.surveyedAt > stuckAfter/2) {
		rd.leaderless = g.n.now
	}
	rd.surveyedAt = g.n.now
	return !electable || g.n.now-rd.leaderless > g.n.stretch(stuckAfter)
}

// mayLack reports whether the log that ends at best may lack a committed entry that r's seat acknowledged.
// It cannot if it is at least as far as that seat ever was: this is the test by which Raft grants a vote.
func (r *report) mayLack(best wire.Position) bool {
	if r.doubt == wal.DoubtZeroed {
		return r.reach.After(best)
	}
	return r.doubt != ""
}

// refusal says why the logs that were read cannot be trusted, if so. Each committed entry was on a
// majority of the disks, so it is still on a good one unless a majority is bad.
func refusal(kernel int, seats []int, reports []*report, best wire.Position) string {
	var bad []string
	for seat, r := range reports {
		if r.mayLack(best) {
			bad = append(bad, fmt.Sprintf("instance %d's is %s", seats[seat], r.doubt))
		}
	}
	if len(bad) <= len(seats)/2 {
		return ""
	}
	return fmt.Sprintf("kernel %d cannot be recovered, because %d of its %d disks are bad (%s) and work that was "+
		"confirmed may be missing; %s", kernel, len(bad), len(seats), strings.Join(bad, ", "), refusalAdvice)
}

const refusalAdvice = "put a good disk back and restart its instance, or save what is left with `rookery salvage`, or go on with it by `rookery give-up`"

package commit

import (
	"math"
	"slices"
	"time"

	"rookery/internal/failpoint"
	"rookery/internal/replication/wire"
)

// Times are nanoseconds on the host's clock. They are advice, and no safety rests on them.
const (
	never       = math.MaxInt64
	millisecond = int64(time.Millisecond)
	second      = int64(time.Second)
)

// A Ticket stands for all that any kernel had committed when it was taken. It opens when that is stable (G1).
// An instance's tickets open in order, and zero is always open.
type Ticket uint64

// GateConfig describes a chip on one host to one of its instances.
type GateConfig struct {
	Mode Mode
	// The instances from Kernels up to Instances are keepers.
	Self, Kernels, Instances int
	// Seats lists the instances that keep a kernel's log. The first is the kernel's own.
	Seats func(kernel int) []int
	// Process is random, and tells this process's flushes from any other's.
	Process uint64
	// HasCopies says that an earlier process of the instance has left rescue copies.
	HasCopies bool
	Host      GateHost
}

// GateHost is the instance around a Gate. None of its methods may call the Gate.
type GateHost interface {
	// Send may lose, repeat or reorder frames. It is used for the Gate's own instance too. f is valid only during the call.
	Send(instance int, f *FlushFrame)
	// Ends appends where the log of each settled seat ends, in the order of their kernels (F2).
	Ends(to []LogEnd) []LogEnd
	// Forward sends the other seats those entries that they may lack, ahead of any later frame (F3). It appends the instances that get any, each once.
	Forward(to []int) []int
	// Sync begins to sync all that the logs have been given, unless it reports that there is nothing. If it succeeds, Gate.Synced follows.
	Sync() (begun bool)
	// Rescue gives the rescuer an order. Gate.Rescued follows, unless a disk hangs.
	Rescue(RescueOrder)
	// Stretch lengthens a timeout by the host's lag.
	Stretch(timeout int64) int64
	// Crowding is how long another process of the host may have to wait for a core, though this one's timers are on time.
	Crowding() int64
}

// LogEnd is where a kernel's log ends on one seat.
type LogEnd struct {
	Kernel int
	End    wire.Position
}

// Gate is an instance's part in making entries stable. It issues tickets, has flushes made for them, and serves the flushes of others.
// Tell it what has happened, and then call Step.
type Gate struct {
	cfg GateConfig
	now int64
	// wakeAt is when Step is next due.
	wakeAt int64

	// next is the ticket that Hold gives. No flush has been begun or requested for it.
	next, opened Ticket
	// due is when a flush should begin for next, if that has been taken, and isAwaited says that a client may be waiting for it.
	due       int64
	isAwaited bool
	// copied lists the kernels that the flush which opened the last ticket covered only by rescue copies.
	copied []int

	request request
	// shunned has, for each keeper, the time until which no flush is requested of it.
	shunned []int64
	// guests are the instances that have requested a flush of this one.
	guests []guest

	coordinator
	witness
}

// NewGate returns a Gate with no ticket taken.
func NewGate(cfg GateConfig) *Gate {
	g := &Gate{cfg: cfg, next: 1, due: never, wakeAt: never}
	if cfg.Mode.Flushes() {
		g.shunned, g.joined = make([]int64, cfg.Instances-cfg.Kernels), map[int]FlushName{}
		g.mayHaveCopies = cfg.HasCopies
		g.tidyCopies(true)
	}
	return g
}

// Hold takes a ticket, whose flush should begin by the time due. Where there are no flushes it is open at once (G4).
func (g *Gate) Hold(due int64) Ticket { return g.hold(due, true) }

// HoldUnawaited is Hold for what no client waits for. On a chip with keepers it opens only once one of them answers.
func (g *Gate) HoldUnawaited(due int64) Ticket { return g.hold(due, false) }

func (g *Gate) hold(due int64, isAwaited bool) Ticket {
	if !g.cfg.Mode.Flushes() || failpoint.On(failpoint.NoGate) {
		return 0
	}
	if failpoint.On(failpoint.JoinFlush) && g.flush.ticket != 0 {
		return g.flush.ticket
	}
	g.due, g.isAwaited = min(g.due, due), g.isAwaited || isAwaited
	return g.next
}

// IsOpen reports whether a ticket has opened.
func (g *Gate) IsOpen(t Ticket) bool { return t <= g.opened }

// Opened is the last ticket that has.
func (g *Gate) Opened() Ticket { return g.opened }

// HasSeenSynced reports whether a flush of this instance has found a majority of a kernel's seats synced up to a position or beyond.
// The instance must have a seat itself.
func (g *Gate) HasSeenSynced(kernel int, p wire.Position) bool {
	return g.syncedThrough != nil && !p.After(g.syncedThrough[kernel]) || failpoint.On(failpoint.ShowUnsyncedAhead)
}

// RestsOnCopies reports that what the open tickets stand for may, of this kernel, be synced only in rescue copies.
// A checkpoint must then take another ticket (G3).
func (g *Gate) RestsOnCopies(kernel int) bool { return slices.Contains(g.copied, kernel) }

// Receive takes a frame from an instance. f is valid only during the call.
func (g *Gate) Receive(now int64, from int, f *FlushFrame) {
	if !g.cfg.Mode.Flushes() || !f.fits(&g.cfg) {
		return
	}
	g.now = now
	switch f.kind {
	case flushRequest:
		g.onRequest(from, f)
	case flushBusy:
		g.onBusy(from, f.name)
	case flushStable:
		if t := Ticket(f.name.Number); f.name.Process == g.cfg.Process && t < g.next {
			g.open(t, f.copied)
		}
	case flushAsk:
		g.onAsk(from, f.name)
	case flushAskTogether:
		g.join(from, f.name)
	case flushMarker:
		g.onMarker(from, f)
	case flushReport:
		g.onReport(from, f)
	}
}

// Down says that a connection to an instance has closed or been refused.
func (g *Gate) Down(now int64, instance int) {
	if !g.cfg.Mode.Flushes() {
		return
	}
	g.now = now
	if g.request.ticket != 0 && g.request.keeper == instance {
		g.request.isReminded, g.request.nextAt = true, now
	}
	g.missPeer(instance)
	g.missParty(instance)
}

// Step does all that is due, and returns when it next wants to be called.
func (g *Gate) Step(now int64) int64 {
	if !g.cfg.Mode.Flushes() {
		return never
	}
	g.now, g.wakeAt = now, never
	g.stepFlush()
	g.stepTickets()
	g.stepWitness()
	return g.wakeAt
}

// reached reports whether time t has come, and otherwise asks for a Step then.
func (g *Gate) reached(t int64) bool {
	if g.now < t {
		g.wakeAt = min(g.wakeAt, t)
	}
	return g.now >= t
}

// allow lengthens a timeout for another process by what a question and its answer may wait for cores.
func (g *Gate) allow(timeout int64) int64 {
	return g.cfg.Host.Stretch(timeout) + 2*g.cfg.Host.Crowding()
}

// stepTickets begins or requests a flush for the ticket that has been taken (F1).
func (g *Gate) stepTickets() {
	g.stepRequest()
	if g.due != never && !g.leaveToKeeper() && g.flush.ticket == 0 && g.reached(g.due) {
		g.beginFlush(g.takeNext())
	}
}

func (g *Gate) takeNext() Ticket {
	g.next, g.due, g.isAwaited = g.next+1, never, false
	return g.next - 1
}

func (g *Gate) nameOf(t Ticket) FlushName { return FlushName{g.cfg.Process, uint64(t)} }

// open opens all tickets up to t, whose flush has ended.
func (g *Gate) open(t Ticket, copied []int) {
	if t <= g.opened {
		return
	}
	g.opened, g.copied = t, append(g.copied[:0], copied...)
	if g.request.ticket <= t {
		g.request.ticket = 0
	}
	g.guests = slices.DeleteFunc(g.guests, func(waiting guest) bool {
		if waiting.ticket <= t {
			g.cfg.Host.Send(waiting.instance, &FlushFrame{kind: flushStable, name: waiting.name, copied: g.copied})
		}
		return waiting.ticket <= t
	})
}

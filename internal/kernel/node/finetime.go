package node

import (
	"cmp"
	"math/bits"
)

// A kernel learns the time only at the start of a window, and Now all but stands until the next. Guests must see short
// work take time all the same. So the kernel also keeps a fine clock, which runs by the CPU time of its threads, and
// moves Now up to that whenever a guest could look.
//
// A tick of CPU time is one cycle of the chip's first core. Where the host runs faster than that core would, the fine
// clock would outrun real time. Then every tick is discounted, in CPU time and on the fine clock alike.
//
// Invariant: between two readings, Now moves on by at least the CPU time that was spent on this kernel, and that never
// takes it more than mostAhead past the logged time. The second rule wins where the logged time has gone back.

const (
	mostAhead = 50 * Millisecond
	// A window begins to run a little after its time was logged, so a lead of up to usualLead is no sign of a fast host.
	usualLead = Millisecond
	// The discount is reviewed after so much undiscounted CPU time.
	reviewEvery = 10 * Millisecond
)

// A Discount is the part of each tick that does not count as time, as a fraction of 2^32.
type Discount uint32

// Of returns how many of some ticks do not count.
func (d Discount) Of(ticks uint64) uint64 {
	part, _ := bits.Mul64(ticks, uint64(d)<<32)
	return part
}

// Unused is the time since boot in which a core has run no thread.
type Unused struct {
	// Idle is when none wanted it. Stolen is when one did, and the host was slower than the core or was not running it.
	Idle, Stolen int64
}

type fineClock struct {
	time     int64
	ticks    uint64 // of CPU time, that time includes
	discount Discount
	// checkedUntil is the count of ticks up to which DiscountFor need not look at the room again.
	checkedUntil uint64
	unused       Unused
	// spun is idle time that has been charged to a spinning thread, and is yet to be taken off.
	spun int64
	// sinceReview has the undiscounted CPU time, how far that moved the clock, and the time that was stolen.
	sinceReview struct{ nominal, shown, stolen int64 }
}

// Duration is the time of so many cycles of the chip's first core.
func (c *Config) Duration(ticks uint64) int64 {
	return int64(float64(ticks) * 1e9 / float64(max(c.Cores[0].Hertz, 1)))
}

// Boot sets the clocks of a new kernel.
func (n *Node) Boot() { n.clock.time, n.fine.time = n.Config.Booted, n.Config.Booted }

// Discount is the one that is in force.
func (n *Node) Discount() Discount { return n.fine.discount }

// DiscountFor returns the discount for a time slice that is about to begin. It first raises that, if the slice would
// take the fine clock a good part of the way to its bound: the host may have become far faster since the last review.
func (n *Node) DiscountFor(sliceTicks uint64) Discount {
	const partOfRoom = 4
	f := &n.fine
	ticks := n.Counters.Instructions + n.SystemTicks
	if ticks < f.checkedUntil {
		return f.discount
	}
	f.checkedUntil = ticks + sliceTicks/2
	n.runFineClock()
	allowed := float64(f.room(n)/partOfRoom) / float64(n.Config.Duration(sliceTicks)+1)
	if f.room(n) > 0 && allowed < 1 {
		f.discount = max(f.discount, discountTo(allowed))
	}
	return f.discount
}

// discountTo returns the Discount that leaves a part of each tick.
func discountTo(part float64) Discount {
	const leastPart = 1.0 / (1 << 16)
	return Discount(float64(1-min(max(part, leastPart), 1)) * (1 << 32))
}

// room is how much further the clock may run in this window.
func (f *fineClock) room(n *Node) int64 { return max(0, n.loggedTime()+mostAhead-f.time) }

// Unused returns the core's, up to the start of this window.
func (n *Node) Unused() Unused { return n.fine.unused }

// CatchUp moves Now up to the fine clock. Call it before a guest is told the time, and when a thread leaves the kernel.
func (n *Node) CatchUp() {
	n.runFineClock()
	now := n.Now()
	n.fine.time = max(n.fine.time, now)
	n.clock.time += n.fine.time - now
}

// Show is Read, for a guest.
func (n *Node) Show(c Clock) int64 {
	n.CatchUp()
	return n.Read(c)
}

func (n *Node) loggedTime() int64 { return n.host.time + n.host.lead }

func (n *Node) runFineClock() {
	f := &n.fine
	ticks := n.Counters.Instructions + n.SystemTicks - f.ticks
	if ticks == 0 {
		return
	}
	nominal := n.Config.Duration(ticks) + 1 // rounded up, since CPU time is rounded only once
	step := min(nominal-int64(f.discount.Of(uint64(nominal))), f.room(n))
	f.time, f.ticks = f.time+step, f.ticks+ticks
	f.sinceReview.nominal += nominal
	f.sinceReview.shown += step
}

// AccountForWindow follows BeginWindow. busy says that a thread still wanted the core when the last window ended.
func (n *Node) AccountForWindow(busy bool) {
	n.runFineClock()
	f := &n.fine
	gap := max(0, n.Now()-f.time)
	f.time += gap
	if busy {
		f.unused.Stolen += gap
		f.sinceReview.stolen += gap
	} else {
		spun := min(gap, f.spun)
		f.unused.Idle, f.spun = f.unused.Idle+gap-spun, f.spun-spun
	}
	if f.sinceReview.nominal >= reviewEvery {
		f.review(max(0, f.time-n.loggedTime()-usualLead))
	}
}

// review sets the discount at which the work since the last review would have taken the time that really passed,
// and would have worked off the lead besides.
func (f *fineClock) review(lead int64) {
	s := &f.sinceReview
	if s.shown > 0 { // or else the clock has been waiting for a logged time that went back, which tells nothing of the host
		available := max(s.shown+s.stolen-2*lead, s.shown/2)
		f.discount = discountTo(float64(available) / float64(s.nominal))
	}
	s.nominal, s.shown, s.stolen = 0, 0, 0
}

// NoteSpin says that a thread has been charged for a time in which it was kept off the core for spinning.
func (n *Node) NoteSpin(time int64) {
	n.fine.spun = max(n.fine.spun, min(n.fine.spun+time, max(time, mostAhead)))
}

// A LeadWait lets real time catch up with the clock before the host is told of something. A file that a guest has dated
// is then no newer than what the host does next. Its zero value is ready.
type LeadWait struct{ until int64 }

// Step returns ErrWait or nil. It does not wait for a lead that is too long to come from the fine clock.
func (w *LeadWait) Step(t *Task) error {
	n := t.Node
	w.until = cmp.Or(w.until, n.Now())
	if lead := w.until - n.loggedTime(); lead <= usualLead || lead > 2*mostAhead {
		return nil
	}
	return t.WakeAt(n.Now() + 1)
}

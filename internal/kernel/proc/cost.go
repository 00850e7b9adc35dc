package proc

import "rookery/internal/kernel/node"

// What threads cost. Each keeps its own count, which is added to those of its process and its kernel only when somebody asks,
// or when it leaves.

// A Cost is CPU time in ticks: that of a program's own instructions, and that of the kernel on its behalf.
// The Events go wherever it does.
type Cost struct {
	User, System uint64
	Events
}

// Events counts what threads have done.
type Events struct {
	Faults uint64
	// Sleeps are the calls that have waited, and Preemptions the times that the core went to another thread unasked.
	Sleeps, Preemptions uint64
	Reads, Writes       Transfers
}

// Transfers counts calls that read or write, and the bytes that they moved.
type Transfers struct{ Calls, Bytes uint64 }

func (c Cost) plus(d Cost) Cost { return c.plusTimes(d, 1) }

func (c Cost) minus(d Cost) Cost { return c.plusTimes(d, -1) }

func (c Cost) plusTimes(d Cost, factor int64) Cost {
	k := uint64(factor)
	return Cost{c.User + k*d.User, c.System + k*d.System, Events{
		c.Faults + k*d.Faults, c.Sleeps + k*d.Sleeps, c.Preemptions + k*d.Preemptions,
		Transfers{c.Reads.Calls + k*d.Reads.Calls, c.Reads.Bytes + k*d.Reads.Bytes},
		Transfers{c.Writes.Calls + k*d.Writes.Calls, c.Writes.Bytes + k*d.Writes.Bytes},
	}}
}

// Times is a Cost with its times in nanoseconds.
type Times struct {
	User, System int64
	Events
}

// Times converts it.
func (c Cost) Times(n *node.Node) Times {
	return Times{n.Config.Duration(c.User), n.Config.Duration(c.System), c.Events}
}

// Total is what a CPU clock shows.
func (t Times) Total() int64 { return t.User + t.System }

// CountFault is for a page fault that has been served, and that counts even if it has made no page.
func (t *Thread) CountFault() { t.Mem.Faults = max(t.Mem.Faults, 1) }

// CountSleep is for a call that has begun to wait.
func (t *Thread) CountSleep() { t.charged.Sleeps++ }

// CountPreemption is for a thread that leaves the core to another, and still wants it.
func (t *Thread) CountPreemption() { t.charged.Preemptions++ }

// CountRead is for a call that has read so many bytes.
func (t *Thread) CountRead(bytes uint64) { t.charged.Reads.add(bytes) }

// CountWrite is for a call that has written so many bytes.
func (t *Thread) CountWrite(bytes uint64) { t.charged.Writes.add(bytes) }

func (x *Transfers) add(bytes uint64) { x.Calls, x.Bytes = x.Calls+1, x.Bytes+bytes }

// discounts are those on a thread's ticks: see node/finetime.go.
type discounts struct {
	rate         node.Discount
	user, system discounted
}

// discounted says how many of the first so many ticks are off. Later ones are at the present rate.
type discounted struct{ first, off uint64 }

func (d discounted) upTo(ticks uint64, rate node.Discount) discounted {
	return discounted{ticks, d.off + rate.Of(ticks-d.first)}
}

// SetDiscount applies to the thread's ticks from now on.
func (t *Thread) SetDiscount(rate node.Discount) {
	if d := &t.discounts; d.rate != rate {
		*d = discounts{rate, d.user.upTo(t.Ticks, d.rate), d.system.upTo(t.charged.System, d.rate)}
	}
}

func (c *Context) cost() Cost {
	cost, d := c.charged, &c.discounts
	cost.User += c.Ticks - d.user.upTo(c.Ticks, d.rate).off
	cost.System -= d.system.upTo(cost.System, d.rate).off
	return cost
}

// count adds what the thread has lately cost to this kernel's counts, for its process and for the core.
func (t *Thread) count() {
	p, now := t.Process, t.cost()
	lately := now.minus(t.counted)
	p.ownCost, p.table.spent, t.counted = p.ownCost.plus(lately), p.table.spent.plus(lately), now
	if t.Nice > 0 {
		p.table.spentNicely += lately.User
	}
}

// cost is this kernel's count. At the home, that is the process's clock.
func (p *Process) cost() Cost {
	for _, t := range p.threads {
		t.count()
	}
	return p.ownCost
}

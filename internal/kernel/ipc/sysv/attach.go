package sysv

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// As on Linux, each mapping of a segment is an attachment, so fork, exec, exit and munmap change their number.
// None of them waits for the segment's home. Each kernel reports its changes afterwards, and the rare call that needs
// the number takes a census: it waits until every report that was made before has arrived.
//
// Invariant: the number that a census gives is never too low, so a segment that is in use is never said to be free.
// It counts a detachment only if all kernels have answered since that was reported, for by then the report of the
// attachment, which may come from another kernel, has arrived too.

func init() {
	codec.Register((*Attach)(nil), Attached{}, attachment{}, report{}, sendReports{}, barrier{})
}

// Attach is the request of shmat. Its answer is Attached.
type Attach struct {
	ID ID

	census census
}

// Attached is what the caller needs to map a segment. It keeps the segment attached until Done.
type Attached struct {
	Source vm.Source
	Size   uint64

	ticket caps.Ticket
}

// Serve implements node.Request.
func (a *Attach) Serve(t *node.Task) (any, error) {
	if err := a.census.ifNeeded(t, a.ID, false); err != nil {
		return nil, err
	}
	s, err := find[*segment](t.Node, Segment, a.ID)
	if err != nil {
		return nil, err
	}
	d, err := caps.Find(t.Node, s.cap)
	if err != nil { // its last reference has just gone
		return nil, abi.EINVAL
	}
	s.attached++
	size := vm.RoundUp(s.bytes)
	return Attached{vm.Source{Object: s.pages, Right: attachment{s.cap, s.id, size}, Path: s.path}, size, d.Share()}, nil
}

// Install implements node.Installer.
func (a Attached) Install(n *node.Node) { a.ticket.Redeem(n) }

// Done ends a shmat, whose mapping, if it was made, counts for itself.
func (a Attached) Done(n *node.Node, pid int32, mapped bool) {
	right := a.Source.Right.(attachment)
	done := report{right: right, change: -1}
	if mapped {
		done.pid, done.atime = pid, seconds(n)
	}
	n.Tell(right.cap.Home, done)
	right.cap.Release(n)
}

// Detachable picks from a space's mappings those that shmdt of addr takes away: what is left of the first
// segment that was attached there.
func Detachable(mappings []vm.Mapping, addr uint64) (parts []vm.Mapping) {
	var first attachment
	for _, m := range mappings {
		if m.Source == nil || m.Start < addr || m.Offset != m.Start-addr {
			continue
		}
		if right, ok := m.Source.Right.(attachment); ok && (parts == nil || right == first && m.End-addr <= first.size) {
			first, parts = right, append(parts, m)
		}
	}
	return parts
}

// DetachAll stops counting the attachments that are homed here, of a space that is about to end. Its root waits for
// this, but not for the mappings to be freed.
func DetachAll(n *node.Node, space *vm.Space, pid int32) {
	space.ExchangeRights(func(right vm.Right) vm.Right {
		a, attached := right.(attachment)
		if !attached {
			return right
		}
		a.count(n, -1)
		return a.cap
	})
	Attribute(n, pid)
}

// An attachment is the vm.Right of a segment's mapping: a reference to its capability, which is also counted.
type attachment struct {
	cap  caps.Cap
	id   ID
	size uint64
}

func (attachment) Check(*node.Node, *node.Task) error { return nil }

func (a attachment) Retain(n *node.Node) {
	a.count(n, 1)
	a.cap.Retain(n)
}

func (a attachment) Release(n *node.Node) {
	a.count(n, -1)
	a.cap.Release(n)
}

// Export counts the new reference at once, so a mapping is an attachment while it is between two kernels too.
func (a attachment) Export(n *node.Node) vm.Ticket {
	a.count(n, 1)
	return a.cap.Export(n)
}

// A report tells a segment's home of a change in the number of attachments. Its other fields are zero if it
// has nothing to say of them.
type report struct {
	right        attachment
	change       int
	pid          int32
	atime, dtime int64
}

// count adds up the changes of one step, so that a process that only moves reports nothing.
func (a attachment) count(n *node.Node, change int) {
	s := part.Of(n)
	if len(s.unsent) == 0 {
		n.Spawn(sendReports{})
	}
	i := slices.IndexFunc(s.unsent, func(r report) bool { return r.right == a && r.pid == 0 })
	if i < 0 {
		i, s.unsent = len(s.unsent), append(s.unsent, report{right: a})
	}
	s.unsent[i].change += change
}

// Attribute names the process for which this step has just attached or detached segments, if it has.
func Attribute(n *node.Node, pid int32) {
	unsent := part.Of(n).unsent
	for i := range unsent {
		if unsent[i].pid == 0 {
			unsent[i].pid = pid
		}
	}
}

// sendReports has its step before the kernel looks at another message, and so before it answers a barrier.
type sendReports struct{}

func (sendReports) Serve(t *node.Task) (any, error) {
	n, s := t.Node, part.Of(t.Node)
	for _, r := range s.unsent {
		switch {
		case r.change == 0:
			continue
		case r.change > 0:
			r.atime = seconds(n)
		default:
			r.dtime = seconds(n)
		}
		n.Tell(r.right.cap.Home, r)
	}
	s.unsent = nil
	return nil, nil
}

func (r report) Deliver(n *node.Node, _ node.ID) {
	s, err := find[*segment](n, Segment, r.right.id)
	if err != nil || s.cap != r.right.cap {
		return
	}
	s.attached, s.detached = s.attached+uint64(max(r.change, 0)), s.detached+uint64(max(-r.change, 0))
	s.atime, s.dtime = max(s.atime, r.atime), max(s.dtime, r.dtime)
	if r.pid != 0 {
		s.lastUser = r.pid
	}
}

// A census brings the count of some segments' attachments up to date, and unlists those that are removed and
// have none. Its first round of barriers brings in the reports of all that has happened before. A second is needed
// if a detachment came in during the first.
type census struct {
	segments []*segment
	detached []uint64 // of each, when this round began
	round    node.Round
	rounds   int // that have ended
}

const censusRounds = 2

// ifNeeded takes a census of one segment, if its count is wanted or decides whether it still exists.
func (c *census) ifNeeded(t *node.Task, id ID, wanted bool) error {
	if s, err := find[*segment](t.Node, Segment, id); err == nil && (wanted || s.removed()) {
		return c.take(t, []object{s})
	}
	return c.take(t, nil)
}

// take returns nil or ErrWait. Only the first call that is given any looks at the segments.
func (c *census) take(t *node.Task, segments []object) error {
	if c.segments == nil {
		for _, o := range segments {
			c.segments = append(c.segments, o.(*segment))
		}
		c.detached = c.detachments()
	}
	for len(c.segments) > 0 && c.rounds < censusRounds {
		if err := c.round.AskAll(t, t.Node.Everyone(), barrier{}); err != nil {
			return err
		}
		for i, s := range c.segments {
			if s.settled = max(s.settled, c.detached[i]); s.removed() && s.attached == s.settled {
				unlist(t.Node, Segment, s)
			}
		}
		latest := c.detachments()
		if c.rounds++; slices.Equal(latest, c.detached) {
			c.rounds = censusRounds
		}
		c.detached, c.round = latest, node.Round{}
	}
	return nil
}

func (c *census) detachments() (counts []uint64) {
	for _, s := range c.segments {
		counts = append(counts, s.detached)
	}
	return counts
}

// A barrier does nothing. Its answer comes after all that its kernel has sent before.
type barrier struct{}

func (barrier) Serve(*node.Task) (any, error) { return nil, nil }

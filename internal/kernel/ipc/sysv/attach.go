package sysv

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
)

// As on Linux, each mapping of a segment is an attachment, so fork, exec, exit and munmap change their number.
// None of them waits for the segment's home. Each kernel reports its changes afterwards, and the rare call that needs
// the number takes a census: it waits until every report that was made before has arrived.
//
// Invariant: a census gives the number of one moment. Each report bears the time of its change, and no message is
// received before the time at which it was sent. So the changes up to some time include the attachment of every
// detachment among them, whichever kernels made the two, and in whatever order their reports arrive.

func init() {
	codec.Register((*Attach)(nil), Attached{}, attachment{}, report{}, sendReports{}, barrier{})
}

// Attach is the request of shmat. Its answer is Attached.
type Attach struct {
	ID ID
	// Access is made of R_OK, W_OK and X_OK.
	Access uint32
	By     *cred.Credentials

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
	if err == nil {
		err = s.permit(a.By, a.Access)
	}
	if err != nil {
		return nil, err
	}
	d, err := caps.Find(t.Node, s.cap)
	if err != nil { // its last reference has just gone
		return nil, abi.EINVAL
	}
	s.note(1, t.Node.Now())
	size := vm.RoundUp(s.bytes)
	return Attached{vm.Source{Object: s.pages, Right: attachment{s.cap, s.id, size}, Path: s.path, Inode: uint64(s.id)}, size, d.Share()}, nil
}

// Install implements node.Installer.
func (a Attached) Install(n *node.Node) { a.ticket.Redeem(n) }

// Done ends a shmat, whose mapping, if it was made, counts for itself.
func (a Attached) Done(n *node.Node, pid int32, mapped bool) {
	right := a.Source.Right.(attachment)
	done := report{right: right, change: -1, made: n.Now()}
	if mapped {
		done.pid, done.atime = pid, seconds(n)
	}
	sendReports{}.send(n) // the mapping is counted before this hold is not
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
	made         int64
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
		i, s.unsent = len(s.unsent), append(s.unsent, report{right: a, made: n.Now()})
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

func (r sendReports) Serve(t *node.Task) (any, error) {
	r.send(t.Node)
	return nil, nil
}

func (sendReports) send(n *node.Node) {
	s := part.Of(n)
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
}

func (r report) Deliver(n *node.Node, _ node.ID) {
	s, err := find[*segment](n, Segment, r.right.id)
	if err != nil || s.cap != r.right.cap {
		return
	}
	s.note(r.change, r.made)
	s.atime, s.dtime = max(s.atime, r.atime), max(s.dtime, r.dtime)
	if r.pid != 0 && r.made >= s.lastUse { // the reports of two kernels may pass each other
		s.lastUser, s.lastUse = r.pid, r.made
	}
}

// A census brings the count of some segments' attachments up to date, and unlists those that are removed and
// have none. Its first round of barriers brings in the reports of all that has happened before. If there were any,
// it takes the time at which that round ends for its moment, and a second brings in all the rest up to then.
type census struct {
	segments []*segment
	tallies  []*tally // of each
	round    node.Round
	moment   int64 // zero during the first round
	over     bool
}

// A tally counts a segment's attachments up to a time.
type tally struct {
	until, count int64
	changed      bool // by a report since the census began
	revived      bool // by an attachment after that time
}

// note counts a change that was made at a time.
func (s *segment) note(change int, made int64) {
	s.reported += int64(change)
	for _, t := range s.tallies {
		t.changed = true
		if made <= t.until {
			t.count += int64(change)
		} else if change > 0 {
			t.revived = true
		}
	}
}

// ifNeeded takes a census of one segment, if its count is wanted or decides whether it still exists.
func (c *census) ifNeeded(t *node.Task, id ID, wanted bool) error {
	if s, err := find[*segment](t.Node, Segment, id); err == nil && (wanted || s.removed()) {
		return c.take(t, []object{s})
	}
	return c.take(t, nil)
}

// take returns nil or ErrWait. Only the first call that is given any looks at the segments.
func (c *census) take(t *node.Task, segments []object) error {
	n := t.Node
	if c.segments == nil {
		for _, o := range segments {
			s := o.(*segment)
			count := &tally{until: machine.Never, count: s.reported}
			c.segments, c.tallies, s.tallies = append(c.segments, s), append(c.tallies, count), append(s.tallies, count)
		}
	}
	for len(c.segments) > 0 && !c.over {
		if err := c.round.AskAll(t, n.Everyone(), barrier{c.moment}); err != nil {
			return err
		}
		if c.moment != 0 || !slices.ContainsFunc(c.tallies, func(t *tally) bool { return t.changed }) {
			c.finish(n)
			break
		}
		c.moment, c.round = n.Now(), node.Round{}
		for _, count := range c.tallies {
			count.until = c.moment
		}
	}
	return nil
}

func (c *census) finish(n *node.Node) {
	c.over = true
	for i, s := range c.segments {
		count := c.tallies[i]
		s.counted, s.tallies = uint64(count.count), slices.DeleteFunc(s.tallies, func(t *tally) bool { return t == count })
		if s.removed() && count.count == 0 && !count.revived {
			unlist(n, Segment, s)
		}
	}
}

// A barrier's answer comes after the reports of all that its kernel has done, or will do up to a time.
type barrier struct{ until int64 }

func (b barrier) Serve(t *node.Task) (any, error) {
	if t.Node.Now() <= b.until {
		return nil, t.WakeAt(b.until + 1)
	}
	return sendReports{}.Serve(t)
}

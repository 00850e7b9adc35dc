package poll

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

func init() {
	codec.Register((*Epoll)(nil), (*Control)(nil), (*collect)(nil), Collected{}, Uncollect{})
}

// An Epoll is a list of interests that is kept between waits.
type Epoll struct {
	caps.Notifier
	fs.AnonymousInode
	name   node.Name
	items  map[itemKey]*item
	order  []*item // those that are removed stay until the next wait
	paid   int     // for so many items: the most that it has had, as its memory keeps that size
	pruned int     // how many were left by the last pruning
	// clock counts changes and deliveries. widened is its value when an interest last grew.
	clock, widened uint64
	edges          uint64 // see peek
	waiters        node.Queue
	watched        bool // by a watch that the items have paid for
}

const (
	// maxItems is the most that one Epoll holds.
	maxItems = 1 << 16
	itemCost = 256 // bytes
)

type itemKey struct {
	fd  int
	cap caps.Cap
}

type item struct {
	key     itemKey
	event   Event
	isEpoll bool
	seen    caps.Readiness // what was last delivered
	peeked  caps.Readiness // what a peek last found, or an edge last delivered
	spent   bool           // a one-shot that has fired
	removed bool
	// changed is when the interest last changed, which voids what earlier waits find. delivered is
	// when it last had its turn.
	changed, delivered uint64
	// These are moments. The item is in Linux's queue of ready files since queued, or 0, and joins it no sooner than armed.
	armed, queued int64
}

// Event is struct epoll_event.
type Event struct {
	Events uint32
	_      uint32
	Data   uint64
}

// EventSize is its size in guest memory, and MostEvents as many as one wait can find.
const EventSize, MostEvents = 16, maxItems

// NewEpoll makes an epoll that is homed on n.
func NewEpoll(n *node.Node) caps.Ticket {
	ticket := caps.NewRoot(n, &Epoll{name: n.NewName(), items: map[itemKey]*item{}}, abi.O_RDWR, "anon_inode:[eventpoll]")
	if n.Switches.Use(tuning.RoamingEpolls) {
		caps.Roam(n, &ticket)
	}
	return ticket
}

// epollOf returns what d opens, if that is an epoll on which it has the right.
func epollOf(d *caps.Description, right caps.Rights) (*Epoll, error) {
	e, ok := d.File().(*Epoll)
	switch {
	case !ok:
		return nil, abi.EINVAL
	case !d.Cap.Rights.Has(right):
		return nil, abi.EBADF
	}
	return e, nil
}

// Control is the caps.Operation of epoll_ctl, for a target that has been through Probe.
type Control struct {
	Command int
	FD      int
	Target  caps.Cap
	IsEpoll bool
	Event   Event

	pruning pruning
}

// Apply implements caps.Operation.
func (c *Control) Apply(t *node.Task, d *caps.Description) (any, error) {
	e, err := epollOf(d, caps.MayWrite)
	if err != nil {
		return nil, err
	}
	if c.pruning.begun || c.Command == abi.EPOLL_CTL_ADD && (len(e.items) >= max(leastPruned, 2*e.pruned) || !e.findRoom(t.Node, c.IsEpoll)) {
		if err := c.pruning.step(t, e); err != nil {
			return nil, err
		}
	}
	key := itemKey{c.FD, c.Target}
	it := e.items[key]
	switch {
	case c.Event.Events&abi.EPOLLEXCLUSIVE != 0 && (c.Command == abi.EPOLL_CTL_MOD || c.IsEpoll || c.Event.Events&^exclusiveEvents != 0),
		c.Command == abi.EPOLL_CTL_MOD && it != nil && it.event.Events&abi.EPOLLEXCLUSIVE != 0:
		return nil, abi.EINVAL
	case c.Command == abi.EPOLL_CTL_ADD && it != nil:
		return nil, abi.EEXIST
	case c.Command == abi.EPOLL_CTL_ADD:
		if !e.findRoom(t.Node, c.IsEpoll) {
			return nil, abi.ENOSPC
		}
		it = e.add(key, c.IsEpoll)
	case it == nil:
		return nil, abi.ENOENT
	case c.Command == abi.EPOLL_CTL_DEL:
		e.remove(it)
		return nil, nil
	}
	it.event = c.Event
	it.armed = t.Node.Moment()
	e.arm(it)
	return nil, nil
}

// arm has an item reported as if it had just been added.
func (e *Epoll) arm(it *item) {
	e.clock++
	it.spent, it.changed = false, e.clock
	it.seen, it.peeked = caps.Readiness{}, caps.Readiness{}
	e.widened = e.clock
	e.waiters.WakeAll()
}

// findRoom reports whether there may be another item, and pays for it.
func (e *Epoll) findRoom(n *node.Node, isEpoll bool) bool {
	if len(e.items) == maxItems || isEpoll && len(e.nested()) == maxNested {
		return false
	}
	for len(e.items) >= e.paid && caps.Reserve(n, itemCost) {
		e.paid++
	}
	return len(e.items) < e.paid
}

// Close implements caps.File.
func (e *Epoll) Close(t *node.Task, _ *caps.Call) error {
	caps.Unreserve(t.Node, e.paid*itemCost)
	return nil
}

func (e *Epoll) add(key itemKey, isEpoll bool) *item {
	if len(e.order) > 2*len(e.items) {
		e.compact()
	}
	it := &item{key: key, isEpoll: isEpoll}
	e.items[key], e.order = it, append(e.order, it)
	return it
}

func (e *Epoll) remove(it *item) {
	if !it.removed {
		it.removed = true
		delete(e.items, it.key)
	}
}

func (e *Epoll) compact() {
	e.order = slices.DeleteFunc(e.order, func(it *item) bool { return it.removed })
}

// A watch waits for an Epoll's items, and starts again when they change.
type watch struct {
	items []*item // by Interest.Key
	since uint64  // the epoll's clock when they were listed
	// unpeeked says that only what has changed since the last peek counts.
	unpeeked bool

	// Each watch copies the interests. The items have paid for one, and any other at the same time pays for itself.
	first bool
	bill  caps.Bill
}

// pay reports whether there is room for the watch's copy. end must follow in any case.
func (w *watch) pay(n *node.Node, e *Epoll, nested bool) bool {
	const ordinary, ownCost = 256, 1 << 10
	if !e.watched {
		e.watched, w.first = true, true
	}
	// A thread is in one wait at most, but that can peek at thousands of epolls.
	return w.first || !nested && len(e.items) <= ordinary || w.bill.Cover(n, ownCost+len(e.items)*InterestCost)
}

// end does nothing if err is ErrWait. It returns err.
func (w *watch) end(n *node.Node, e *Epoll, err error) error {
	if err != node.ErrWait {
		w.bill.Refund(n)
		e.watched = e.watched && !w.first
	}
	return err
}

// step returns what is found of the items that are as they were listed. It may return nothing early.
func (w *watch) step(t *node.Task, e *Epoll, wait *Wait) ([]Found, error) {
	if !wait.begun {
		if len(e.items)*wait.paths > mostPeeked || !w.pay(t.Node, e, wait.depth > 0) {
			return nil, abi.ENOMEM
		}
		w.list(e, wait)
	}
	found, err := wait.attempt(t, e.widened > w.since)
	if err == node.ErrWait {
		return nil, e.waiters.Wait(t)
	} else if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(found, func(f Found) bool {
		it := w.items[f.Key]
		if f.Err == abi.EBADF {
			e.remove(it)
		}
		return it.removed || it.changed > w.since
	}), nil
}

func (w *watch) list(e *Epoll, wait *Wait) {
	e.compact()
	w.items, w.since = w.items[:0], e.clock
	wait.Interests = make([]Interest, 0, len(e.order))
	for _, it := range e.order {
		if !it.spent {
			i := Interest{Key: len(w.items), Cap: it.key.cap, Events: it.wanted(), edge: it.event.Events&abi.EPOLLET != 0, seen: it.seen}
			if w.unpeeked {
				i.edge, i.seen = true, it.peeked
			}
			if it.event.Events&abi.EPOLLEXCLUSIVE != 0 {
				i.exclusive = e.name
			}
			wait.Interests = append(wait.Interests, i)
			w.items = append(w.items, it)
		}
	}
}

func (it *item) wanted() uint32 { return it.event.Events&0xffff | abi.POLLERR | abi.POLLHUP }

// Collect returns the caps.Operation of epoll_wait. Its answer is Collected, with up to most Events, and
// none at the deadline. If it is interrupted first, it fails with ERESTARTNOHAND. With no room for an event
// that it has found, it keeps that and fails with EFAULT.
func Collect(most int, deadline int64, waiter caps.Waiter) caps.Operation {
	return &collect{most: most, wait: Wait{Deadline: deadline, Waiter: waiter}}
}

type collect struct {
	most  int
	watch watch
	wait  Wait
}

func (c *collect) Apply(t *node.Task, d *caps.Description) (any, error) {
	e, err := epollOf(d, caps.MayRead)
	if err != nil {
		return nil, err
	}
	events, err := c.step(t, e)
	return Collected{events, e.clock}, c.watch.end(t.Node, e, err)
}

// Collected is what epoll_wait has found.
type Collected struct {
	Events []Event
	Clock  uint64 // the epoll's, at the last of them
}

// Uncollect is the Operation that takes back the last Count events of a Collected, which the caller could not store.
// An edge or a one-shot is then reported again.
type Uncollect struct {
	Clock uint64
	Count int
}

// Apply implements caps.Operation.
func (u Uncollect) Apply(_ *node.Task, d *caps.Description) (any, error) {
	e := d.File().(*Epoll)
	for _, it := range e.order {
		if it.changed == it.delivered && it.delivered <= u.Clock && u.Clock-it.delivered < uint64(u.Count) {
			e.arm(it)
		}
	}
	return nil, nil
}

func (c *collect) step(t *node.Task, e *Epoll) (_ []Event, err error) {
	for err == nil {
		var found []Found
		if found, err = c.watch.step(t, e, &c.wait); err != nil {
			break
		}
		switch c.enqueue(found); {
		case len(found) > 0 && c.most == 0:
			err = abi.EFAULT
		case len(found) > 0:
			return c.deliver(t.Node, e, found), nil
		case t.Node.Now() >= c.wait.Deadline:
			return nil, nil
		case t.Interrupted():
			err = abi.ERESTARTNOHAND
		}
	}
	return nil, err
}

// enqueue gives each item that is ready its place in the queue, and takes the others out. found is in the order of the keys.
func (c *collect) enqueue(found []Found) {
	for key, it := range c.watch.items {
		if len(found) == 0 || found[0].Key != key {
			it.queued = 0
			continue
		}
		it.queued = cmp.Or(it.queued, max(it.armed, it.onset(found[0].Readiness)))
		found = found[1:]
	}
}

// onset is when the first of the wanted events came that are news to the item.
func (it *item) onset(r caps.Readiness) int64 {
	hit, at := r.Events&it.wanted(), r.Onsets
	if hit&^writable == 0 || hit&writable != 0 && at.Writable > it.armed && (at.Readable < it.armed || at.Writable < at.Readable) {
		return at.Writable
	}
	return at.Readable
}

// deliver takes events in the order in which they came. An item that is not an edge goes to the back of the queue, so a short buffer starves none.
func (c *collect) deliver(n *node.Node, e *Epoll, found []Found) []Event {
	items := c.watch.items
	slices.SortStableFunc(found, func(a, b Found) int {
		return cmp.Compare(items[a.Key].queued, items[b.Key].queued)
	})
	events := make([]Event, min(len(found), c.most))
	for i := range events {
		f, it := found[i], items[found[i].Key]
		e.clock++
		it.delivered, it.armed = e.clock, n.Moment()
		it.queued = it.armed
		if f.Err != nil { // revoked: it is reported until it is removed, or once if it is an edge
			f.Readiness.Events = abi.POLLERR | abi.POLLHUP
			it.spent = it.event.Events&abi.EPOLLET != 0
		}
		if it.event.Events&(abi.EPOLLET|abi.EPOLLONESHOT) != 0 {
			it.seen, it.peeked, it.changed, it.queued = f.Readiness, f.Readiness, e.clock, 0
			it.spent = it.spent || it.event.Events&abi.EPOLLONESHOT != 0
		}
		events[i] = Event{Events: f.Readiness.Events & it.wanted(), Data: it.event.Data}
	}
	return events
}

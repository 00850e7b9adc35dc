// Package fabric works out when messages arrive over the network that a config.Fabric describes. Times are in nanoseconds.
//
// A message takes its sender's core, each link on its way, and its receiver's core, and waits for any of them that is taken. It goes along
// its row first and then along its column, and its head does not wait for its tail. Buffers have no bound, so one full link holds up only
// what passes through it.
package fabric

import (
	"sync"

	"rookery/internal/control/chip/config"
)

// Flit is the bytes that every message is a whole number of.
const Flit = 64

// A Network is the state of a fabric's links, and of its cores as far as messages take them.
type Network struct {
	// Now is a time before which nothing more will be sent. It must only grow.
	Now float64
	// Interrupts, if set, is told of the time that a message takes from a core.
	Interrupts func(core int, length float64)
	// Messages and Bytes count all that has been sent, and ForReplicas those of the Messages that only replication needs.
	Messages, ForReplicas, Bytes uint64

	*layout
	// calendars has those of the cores, and then those of the links, by place on the grid and then by direction.
	calendars []calendar
	// idle has the network act as if it were empty, and forget what it is given.
	idle bool
}

// A layout is what messages do not change. Networks that are used side by side may share one.
type layout struct {
	shape         string
	width, height int
	hop, perByte  float64
	replicas      int
	// These are by core.
	ends       []end
	broadcasts []func() *broadcast
}

// An end is what a message takes from a core.
type end struct{ send, receive float64 }

// The directions. On a crossbar, a core's link towards it counts as east, and its link from it as west.
const (
	east = iota
	west
	south
	north
	directions
)

// New returns the empty network of a chip that has a fabric.
func New(d config.Description) *Network {
	f := d.Fabric
	l := &layout{shape: f.Topology.Shape, hop: float64(f.Hop), perByte: 1e9 / float64(f.Link), replicas: d.ModelOS().Replicas}
	l.width, l.height = f.Topology.Sides(d.Kernels())
	for id := range d.Kernels() {
		cycle := 1e9 / float64(d.Core(id).Clock)
		l.ends = append(l.ends, end{send: float64(f.SendCycles) * cycle, receive: float64(f.ReceiveCycles) * cycle})
		l.broadcasts = append(l.broadcasts, sync.OnceValue(func() *broadcast { return l.Empty().rehearse(id) }))
	}
	return l.Empty()
}

// Empty returns another network of the same chip, on which nothing has been sent.
func (l *layout) Empty() *Network {
	return &Network{layout: l, calendars: make([]calendar, len(l.ends)+l.width*l.height*directions)}
}

// A Message is so many alike, which go together. Each has so many Bytes.
type Message struct{ From, To, Bytes, Count int }

// Send returns when the sender is free again, and when the receiver has taken the message in.
//
// With replicas, a message may leave only when a majority has the input that caused it. As in the real kernels, it passes through enough
// of the sender's backups to make one, with that entry of the log, and the other backups get the entry alone. They are the next cores by number.
func (n *Network) Send(m Message, at float64) (sent, arrived float64) {
	m.Bytes, m.Count = max(m.Bytes+Flit-1, Flit)/Flit*Flit, max(m.Count, 1)
	if m.From == m.To {
		return at, at
	}
	const entry = Flit
	backup := func(nth int) int { return (m.From + nth) % len(n.ends) }
	legs, holder, majority := 0, m.From, n.replicas/2
	leg := func(from, to, bytes int, at float64) (arrived float64) {
		left, arrived := n.carry(Message{from, to, bytes, m.Count}, at)
		if legs++; from == m.From {
			sent = max(sent, left)
		}
		return arrived
	}
	arrived = at
	for nth := 1; nth <= majority; nth++ {
		arrived, holder = leg(holder, backup(nth), m.Bytes+entry, arrived), backup(nth)
	}
	if holder != m.To {
		arrived = leg(holder, m.To, m.Bytes, arrived)
	}
	for nth := majority + 1; nth < n.replicas; nth++ {
		leg(m.From, backup(nth), entry, at)
	}
	if !n.idle {
		n.ForReplicas += uint64((legs - 1) * m.Count)
	}
	return sent, arrived
}

// RoundTrip is how long it takes to ask for so many bytes and get them, if nothing else is sent.
func (n *Network) RoundTrip(asker, holder, bytes int) float64 {
	n.idle = true
	_, asked := n.Send(Message{From: asker, To: holder}, 0)
	_, answered := n.Send(Message{From: holder, To: asker, Bytes: bytes}, asked)
	n.idle = false
	return answered
}

// MeanRoundTrip is that between two cores. On a large chip it takes only some askers.
func (n *Network) MeanRoundTrip(bytes int) float64 {
	var sum, pairs float64
	for asker := 0; asker < len(n.ends); asker += 1 + len(n.ends)/128*2 {
		for holder := range n.ends {
			if holder != asker {
				sum, pairs = sum+n.RoundTrip(asker, holder, bytes), pairs+1
			}
		}
	}
	return sum / max(pairs, 1)
}

func (n *Network) book(c *calendar, at, length float64) (start, end float64) {
	if n.idle {
		return at, at + length
	}
	return c.book(n.Now, at, length)
}

func (n *Network) handle(core int, at, length float64) (end float64) {
	if !n.idle && n.Interrupts != nil {
		n.Interrupts(core, length)
	}
	_, end = n.book(&n.calendars[core], at, length)
	return end
}

// carry takes a message straight from one core to another.
func (n *Network) carry(m Message, at float64) (sent, arrived float64) {
	if !n.idle {
		n.Messages, n.Bytes = n.Messages+uint64(m.Count), n.Bytes+uint64(m.Count*m.Bytes)
	}
	sent = n.handle(m.From, at, float64(m.Count)*n.ends[m.From].send)
	head, tail, length := sent, sent, float64(m.Count*m.Bytes)*n.perByte
	cross := func(place, direction int) {
		start, end := n.book(&n.calendars[len(n.ends)+place*directions+direction], head, length)
		head, tail = start+n.hop, max(tail, end)+n.hop
	}
	if n.shape == config.Crossbar {
		cross(m.From, east)
		cross(m.To, west)
	} else {
		x, y := m.From%n.width, m.From/n.width
		for steps, back := n.way(x, m.To%n.width, n.width); steps > 0; steps-- {
			cross(y*n.width+x, east+back)
			x = next(x, back, n.width)
		}
		for steps, back := n.way(y, m.To/n.width, n.height); steps > 0; steps-- {
			cross(y*n.width+x, south+back)
			y = next(y, back, n.height)
		}
	}
	return sent, n.handle(m.To, tail, float64(m.Count)*n.ends[m.To].receive)
}

// way is the shortest along a row or a column of some size. If that is towards its start, back is 1.
func (n *Network) way(from, to, size int) (steps, back int) {
	if steps = to - from; steps < 0 {
		steps, back = -steps, 1
	}
	if n.shape != config.Mesh && (2*steps > size || 2*steps == size && from%2 != back) { // each way gets a half of the ties
		return size - steps, 1 - back
	}
	return steps, back
}

func next(at, back, size int) int {
	switch at += 1 - 2*back; at {
	case size:
		return 0
	case -1:
		return size - 1
	}
	return at
}

func (n *Network) neighbour(place, direction int) int {
	x, y := place%n.width, place/n.width
	if direction < south {
		return y*n.width + next(x, direction-east, n.width)
	}
	return next(y, direction-south, n.height)*n.width + x
}

// Switch stands for a crossbar, at one end of a Link.
const Switch = -1

// A Link goes one way between two places of the grid, which have the numbers of their cores.
type Link struct{ From, To int }

// Use calls link for each that has been used, and core for each core, with the time for which it was taken.
func (n *Network) Use(link func(Link, float64), core func(int, float64)) {
	for i, c := range n.calendars[len(n.ends):] {
		switch place, direction := i/directions, i%directions; {
		case c.busy == 0:
		case n.shape != config.Crossbar:
			link(Link{place, n.neighbour(place, direction)}, c.busy)
		case direction == east:
			link(Link{place, Switch}, c.busy)
		default:
			link(Link{Switch, place}, c.busy)
		}
	}
	for id := range n.ends {
		core(id, n.calendars[id].busy)
	}
}

package sim

import (
	"bytes"
	"slices"
	"time"

	"rookery/internal/replication/replica"
)

// network carries frames in order on each connection, unless Options.Lossy is set.
type network struct {
	chip *Chip
	// usual is the longest that most frames take. The seed picks it, between one host and many.
	usual time.Duration
	delay time.Duration
	// bulkDelay is added on the Bulk lane to the instances in slowed.
	bulkDelay time.Duration
	slowed    []int
	// farDelay is added from the instances in far to all others.
	farDelay time.Duration
	far      []int
	// What goes to the instances in narrow, from clients or on the Bulk lane, shares one link of so many bytes a second.
	// It is busy until narrowFree, and has been given narrowBytes. What would wait for more than narrowQueue is lost.
	narrow                              []int
	narrowRate, narrowFree, narrowBytes int64
	narrowQueue                         time.Duration
	// clear is when each connection has delivered all that it was given.
	clear   map[connection]int64
	blocked map[[2]int]bool
	frames  int
	// counts has those of each connection.
	counts map[connection]int
	// echo is the number of a frame that arrives a second time, echoAfter later.
	echo      int
	echoAfter time.Duration
	// lie, if set, may make a false frame of each true one, which then arrives too, early or late.
	lie func(frame []byte) []byte
}

// connection is one direction. A client's end is its token, which is too large for an instance.
type connection struct {
	from, to uint64
	lane     replica.Lane
}

func (n *network) init(c *Chip) {
	n.chip, n.clear, n.blocked = c, map[connection]int64{}, map[[2]int]bool{}
	n.counts = map[connection]int{}
	n.usual = []time.Duration{30 * time.Microsecond, 200 * time.Microsecond, time.Millisecond}[c.rand.IntN(3)]
}

// arrivals draws when a frame arrives: once, unless the network is lossy.
func (n *network) arrivals(conn connection, size int) []int64 {
	c := n.chip
	n.frames++
	n.counts[conn]++
	took := c.between(n.usual/8, n.usual) + n.delay
	if (conn.lane == replica.Bulk || c.clients[conn.from] != nil) && slices.Contains(n.narrow, int(conn.to)) {
		if n.narrowFree > c.now+int64(n.narrowQueue) {
			return nil
		}
		n.narrowFree, n.narrowBytes = max(n.narrowFree, c.now)+int64(size)*int64(time.Second)/n.narrowRate, n.narrowBytes+int64(size)
		took += time.Duration(n.narrowFree - c.now)
	}
	if conn.lane == replica.Bulk && slices.Contains(n.slowed, int(conn.to)) {
		took += n.bulkDelay
	}
	if slices.Contains(n.far, int(conn.from)) && !slices.Contains(n.far, int(conn.to)) {
		took += n.farDelay
	}
	if c.rand.IntN(50) == 0 {
		took += c.between(0, 20*n.usual)
	}
	at := max(c.now+int64(took), n.clear[conn])
	n.clear[conn] = at
	if n.frames == n.echo {
		return []int64{at, at + int64(n.echoAfter)}
	}
	if !c.opts.Lossy || c.rand.IntN(100) != 0 {
		return []int64{at}
	}
	late := at + int64(c.between(0, time.Second>>c.rand.IntN(12)))
	return [][]int64{nil, {late}, {at, late}}[c.rand.IntN(3)]
}

// Send is part of replica.Host, as is SendClient.
func (p *process) Send(to int, lane replica.Lane, frame []byte) {
	c, n := p.chip, &p.chip.net
	here := c.hosts[p.host]
	there := c.instanceOn(here.layout.HostOf(to), to)
	switch q, far := there.process, c.hosts[there.host]; {
	case p.disk.blown() || n.blocked[[2]int{p.id, to}]:
	case far != here && (here.cut || far.cut || far.off):
	case q == nil:
		p.hearDown(c.now, to)
	default:
		frame := bytes.Clone(frame)
		for _, at := range n.arrivals(connection{uint64(p.id), uint64(to), lane &^ replica.AtLeisure}, len(frame)) {
			q.hear(at, p.id, frame)
		}
		if n.lie != nil {
			if lie := n.lie(frame); lie != nil {
				q.hear(c.now+int64(c.between(0, time.Second>>c.rand.IntN(24))), p.id, lie)
			}
		}
	}
}

func (p *process) hear(at int64, from int, frame []byte) {
	p.do(at, func() {
		p.node.Receive(from, frame)
		p.stepSoon()
	})
}

func (p *process) hearDown(at int64, id int) {
	p.do(at, func() {
		p.node.Down(id)
		p.stepSoon()
	})
}

func (p *process) SendClient(token uint64, frame []byte) {
	c := p.chip
	client := c.clients[token]
	if client == nil || p.disk.blown() {
		return
	}
	frame = bytes.Clone(frame)
	for _, at := range c.net.arrivals(connection{from: uint64(p.id), to: token}, len(frame)) {
		c.at(at, func() { client.receive(p.id, frame) })
	}
}

// Frames counts the frames that have been sent.
func (c *Chip) Frames() int { return c.net.frames }

// FramesOn counts those that one instance has sent another on a lane.
func (c *Chip) FramesOn(lane replica.Lane, from, to int) int {
	return c.net.counts[connection{uint64(from), uint64(to), lane}]
}

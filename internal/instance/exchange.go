package instance

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"rookery/internal/replica"
)

// An exchange carries the frames between this host's instances and all others. Each instance has one
// socket to it for each lane, and it has one trunk to each other host for each lane. So a host's
// descriptors grow with its own instances and with the hosts, and never with pairs of instances, and
// whatever many instances send while a trunk is being written leaves in one write.
//
// It never waits for a receiver: what does not fit in a queue is dropped, as by a network.
type exchange struct {
	chip     func() Chip
	placed   atomic.Pointer[replica.Layout]
	here     int
	doors    []*door                 // by instance, also for those that may yet come here
	trunks   [][replica.Lanes]*trunk // by host
	links    []*hostLink             // by host
	clocks   *clocks
	firewall firewall

	reloading sync.Mutex
	sounded   int // hosts whose clocks it has begun to read
}

// door is the way to one of this host's instances. Frames wait there for one that is yet to start.
type door struct {
	lanes   [replica.Lanes]outlet
	started atomic.Bool
	open    atomic.Int32 // connections. Those of a dead process may outlast the start of the next
}

// trunk is the way to another host. It is connected when first needed, and carries one direction.
type trunk struct {
	outlet
	host int
	lane replica.Lane
	// used says, by instance, who has sent on it since it last failed.
	used []atomic.Bool
}

// redialAfter keeps a host that refuses from costing a handshake for every frame.
const redialAfter = 50 * time.Millisecond

// startExchange serves the instances until ctx is done.
func startExchange(ctx context.Context, chip func() Chip) (*exchange, error) {
	c := chip()
	listener, err := c.listenAs(theExchange)
	if err != nil {
		return nil, fmt.Errorf("cannot listen in %s: %w", c.socketsPath(), err)
	}
	x := &exchange{
		chip: chip, here: c.Here,
		doors: make([]*door, c.mostInstances()), trunks: make([][replica.Lanes]*trunk, c.mostHosts()),
	}
	for id := range x.doors {
		x.doors[id] = new(door)
		for lane := range replica.Lanes {
			x.doors[id].lanes[lane].init(maxQueued)
		}
	}
	x.firewall.callers = map[*incoming]int{}
	for range x.trunks {
		x.links = append(x.links, newHostLink(ctx))
	}
	for host := range x.trunks {
		for lane := range replica.Lanes {
			t := &trunk{host: host, lane: lane, used: make([]atomic.Bool, len(x.doors))}
			t.init(4 * maxQueued)
			x.trunks[host][lane] = t
			go x.keep(ctx, t)
		}
	}
	x.keepDate(ctx, c)
	go acceptAll(ctx, listener, func(conn net.Conn) { x.serveInstance(ctx, conn) })
	return x, nil
}

// serveInstance carries one lane of an instance, until that dies. Any other caller is told the detours.
func (x *exchange) serveInstance(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	frame, _ := readFrame(conn)
	h, ok := decodeHello(frame, len(x.doors))
	if ok && h.role == roleFaults {
		x.reload(ctx)
	}
	if ok && h.role != roleInstance {
		_ = writeJSON(conn, x.detours()) // the caller notices
		return
	}
	if !ok {
		return
	}
	d := x.doors[h.id]
	d.open.Add(1)
	d.started.Store(true)
	if h.lane == replica.Urgent {
		_, _ = conn.Write(x.dateNotice()) // an error shows again in reading
	}
	go d.lanes[h.lane].drain(ctx, conn)
	x.readParcels(conn, func(p parcel) {
		t := x.trunks[x.layout().HostOf(p.to())][h.lane]
		t.used[h.id].Store(true)
		t.put(p)
	})
	d.open.Add(-1)
	d.lanes[h.lane].discard()
	if layout := x.layout(); h.lane == replica.Urgent && layout.HostOf(h.id) == x.here { // so the news comes after its last words
		for _, host := range layout.Members() {
			if host != x.here {
				x.trunks[host][replica.Urgent].put(lossNotice(h.id, everyone))
			}
		}
	}
}

// serveTrunk hands out what another host sends on one lane.
func (x *exchange) serveTrunk(conn net.Conn, lane replica.Lane) {
	x.readParcels(conn, func(p parcel) {
		if p.to() == everyone {
			for _, d := range x.doors {
				if d.open.Load() > 0 {
					d.lanes[lane].put(p)
				}
			}
			return
		}
		switch d := x.doors[p.to()]; {
		case x.layout().HostOf(p.to()) != x.here:
		case !d.started.Load() || d.open.Load() > 0:
			d.lanes[lane].put(p)
		case !p.isNotice():
			x.trunks[x.layout().HostOf(p.from())][replica.Urgent].put(lossNotice(p.to(), p.from()))
		}
	})
}

// readParcels returns when the connection fails. A parcel is valid only during the call.
func (x *exchange) readParcels(conn net.Conn, take func(parcel)) {
	r := bufio.NewReaderSize(conn, 64<<10)
	var large []byte
	for {
		header, err := r.Peek(frameHeader)
		size := frameSize(header)
		if err != nil || size < parcelHeader || size > maxFrame {
			return
		}
		var p parcel
		if size <= r.Size() {
			p, err = r.Peek(size)
			_, _ = r.Discard(len(p)) // it cannot fail for what has been peeked at
		} else {
			p = append(large[:0], make([]byte, size)...)
			if _, err = io.ReadFull(r, p); size <= keptByOutlet {
				large = p
			}
		}
		if err != nil || p.from() >= len(x.doors) || p.to() >= len(x.doors) && !(p.to() == everyone && p.isNotice()) {
			return
		}
		take(p)
	}
}

var warnRefused sync.Once

// keep connects a trunk whenever there is something to send and it is not connected.
func (x *exchange) keep(ctx context.Context, t *trunk) {
	for t.await(ctx) {
		via, lasts := x.links[t.host].way()
		conn, err := x.chip().callVia(lasts, via, t.host, request{Trunk: true, Lane: t.lane})
		switch {
		case err == nil:
			t.carry(lasts, conn)
		case errors.Is(err, ErrRefused):
			warnRefused.Do(func() { log.Print(err) })
		}
		if lasts.Err() != nil { // the way has changed, and nobody is lost
			continue
		}
		if !errors.Is(err, errNotJoined) { // or else its instances are yet to start
			t.discard()
			x.reportLoss(t)
		}
		time.Sleep(redialAfter)
	}
}

func (t *trunk) carry(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() {
		_, _ = conn.Read(make([]byte, 1)) // nothing comes back but the end
		cancel()
	}()
	t.drain(ctx, conn)
}

// reportLoss tells those who used a trunk that the instances at its end are lost.
func (x *exchange) reportLoss(t *trunk) {
	if t.lane == replica.Bulk {
		return
	}
	var notices []byte
	layout := x.layout()
	for id := range x.doors {
		if layout.Exists(id) && layout.HostOf(id) == t.host {
			notices = append(notices, lossNotice(id, everyone)...)
		}
	}
	for id, d := range x.doors {
		if t.used[id].Swap(false) {
			d.lanes[replica.Urgent].put(notices)
		}
	}
}

// A parcel is a frame on its way through exchanges: its length, then the instances that it is from and
// for in two bytes each, and then the Node's frame. Without one it is a notice that the sender is lost.
// One from everyone is the date, which only an instance's own exchange can send.
type parcel []byte

const (
	parcelHeader = frameHeader + addressSize
	addressSize  = 4
	everyone     = 1<<16 - 1
)

func appendAddress(buf []byte, from, to int) []byte {
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(buf, uint16(from)), uint16(to))
}

func lossNotice(lost, to int) parcel { return appendFrame(nil, appendAddress(nil, lost, to)) }

func (p parcel) from() int      { return int(binary.LittleEndian.Uint16(p[frameHeader:])) }
func (p parcel) to() int        { return int(binary.LittleEndian.Uint16(p[frameHeader+2:])) }
func (p parcel) isNotice() bool { return len(p) == parcelHeader }

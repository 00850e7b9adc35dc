package hostnet

import (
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

	"rookery/internal/replication/replica"
	"rookery/internal/wait"
)

// An exchange carries the frames between this host's instances and all others. Each instance has one
// socket to it for each lane, and it has two trunks to each other host: one for checkpoints, and one for the rest. So a
// host's descriptors grow with its own instances and with the hosts, and never with pairs of instances, and what many
// instances send at about the same time leaves in one packet.
//
// It never waits for a receiver: what does not fit in a queue is dropped, as by a network.
type exchange struct {
	chip   func() Chip
	placed atomic.Pointer[replica.Layout]
	here   int
	doors  []*door                 // by instance, also for those that may yet come here
	trunks [][replica.Lanes]*trunk // by host
	// boards has the loop for each lane. Checkpoints have their own, or a commit would wait for every chunk that is encrypted.
	boards   [replica.Lanes]*switchboard
	links    []*hostLink // by host
	clocks   *clocks
	firewall firewall

	reloading sync.Mutex
	sounded   int // hosts whose clocks it has begun to read
}

// door is the way to one of this host's instances. Frames wait there for one that is yet to start.
type door struct {
	lanes   [replica.Lanes]Outlet
	started atomic.Bool
	open    atomic.Int32 // connections. Those of a dead process may outlast the start of the next
}

// trunk is the way to another host. It is connected when first needed. The host with the greater number sends on the
// connection that the other has made, if there is one, so that TCP's acknowledgements find a ride.
type trunk struct {
	Outlet
	host int
	lane replica.Lane // Urgent or Bulk
	// used says, by instance, who has sent on it since it last failed.
	used []atomic.Bool
	// offered has the last connection that the other host has made, until it is taken up.
	offered chan *jack
}

// RedialAfter keeps a host that refuses from costing a handshake for every frame.
const RedialAfter = 50 * time.Millisecond

// startExchange serves the instances until ctx is done.
func startExchange(ctx context.Context, chip func() Chip) (*exchange, error) {
	c := chip()
	listener, err := c.ListenAs(TheExchange)
	if err != nil {
		return nil, fmt.Errorf("cannot listen in %s: %w", c.SocketsPath(), err)
	}
	x := &exchange{
		chip: chip, here: c.Here,
		doors: make([]*door, c.MostInstances()), trunks: make([][replica.Lanes]*trunk, c.mostHosts()),
	}
	for _, lane := range []replica.Lane{replica.Urgent, replica.Bulk} {
		if x.boards[lane], err = startSwitchboard(ctx); err != nil {
			listener.Close()
			return nil, err
		}
	}
	x.boards[replica.Mail] = x.boards[replica.Urgent]
	for id := range x.doors {
		x.doors[id] = new(door)
		for lane := range replica.Lanes {
			x.doors[id].lanes[lane].Init(MaxQueued)
		}
	}
	x.firewall.callers = map[*wire]int{}
	for range x.trunks {
		x.links = append(x.links, newHostLink(ctx))
	}
	for host := range x.trunks {
		for _, lane := range []replica.Lane{replica.Urgent, replica.Bulk} {
			t := &trunk{host: host, lane: lane, used: make([]atomic.Bool, len(x.doors)), offered: make(chan *jack, 1)}
			t.Init(4 * MaxQueued)
			x.trunks[host][lane] = t
			go x.keep(ctx, t)
		}
		x.trunks[host][replica.Mail] = x.trunks[host][replica.Urgent]
	}
	x.keepDate(ctx, c)
	go AcceptAll(ctx, listener, func(conn net.Conn) { go x.serveInstance(ctx, &wire{Conn: conn}) })
	return x, nil
}

// serveInstance carries one lane of an instance, until that dies. Any other caller is told the detours.
func (x *exchange) serveInstance(life context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(life)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	frame, _ := ReadFrame(conn)
	h, ok := DecodeHello(frame, len(x.doors))
	if ok && h.Role == RoleFaults {
		x.reload(life) // what that starts must outlast this call
	}
	if ok && h.Role != RoleInstance {
		_ = writeJSON(conn, x.detours()) // the caller notices
		return
	}
	if !ok {
		return
	}
	d := x.doors[h.ID]
	d.open.Add(1)
	d.started.Store(true)
	if h.Lane == replica.Urgent {
		_, _ = conn.Write(x.dateNotice()) // an error shows again in reading
	}
	j := x.boards[h.Lane].connect(&jack{conn: conn, take: func(p parcel) bool {
		if !x.addressed(p) || p.to() == Everyone {
			return false
		}
		t := x.trunks[x.layout().HostOf(p.to())][h.Lane]
		t.used[h.ID].Store(true)
		t.putAt(p.atLeisure(), p)
		return true
	}})
	d.lanes[h.Lane].plug(j)
	<-j.ended
	d.lanes[h.Lane].unplug(j)
	d.open.Add(-1)
	d.lanes[h.Lane].discard()
	if layout := x.layout(); h.Lane == replica.Urgent && layout.HostOf(h.ID) == x.here { // so the news comes after its last words
		for _, host := range layout.Members() {
			if host != x.here {
				x.trunks[host][replica.Urgent].Put(lossNotice(h.ID, Everyone))
			}
		}
	}
}

// addressed reports whether a parcel's header makes sense.
func (x *exchange) addressed(p parcel) bool {
	return p.from() < len(x.doors) && (p.to() < len(x.doors) || p.to() == Everyone && p.isNotice()) && p.lane() < replica.Lanes
}

// connectTrunk has what comes on a connection from a host handed out.
func (x *exchange) connectTrunk(conn net.Conn, host int, lane replica.Lane) *jack {
	return x.boards[lane].connect(&jack{conn: conn, take: x.handOut, delay: func() time.Duration { return x.firewall.delayOf(host) }})
}

// serveTrunk returns when the connection ends.
func (x *exchange) serveTrunk(conn net.Conn, req request) {
	j := x.connectTrunk(conn, req.From, req.Lane)
	if req.Direct && req.From >= 0 && req.From < x.here && req.Lane == replica.Urgent {
		select {
		case x.trunks[req.From][req.Lane].offered <- j:
		case <-j.ended:
		}
	}
	<-j.ended
}

func (x *exchange) handOut(p parcel) bool {
	if !x.addressed(p) {
		return false
	}
	if p.to() == Everyone {
		for _, d := range x.doors {
			if d.open.Load() > 0 {
				d.lanes[p.lane()].Put(p)
			}
		}
		return true
	}
	switch d := x.doors[p.to()]; {
	case x.layout().HostOf(p.to()) != x.here:
	case !d.started.Load() || d.open.Load() > 0:
		d.lanes[p.lane()].Put(p)
	case !p.isNotice():
		x.trunks[x.layout().HostOf(p.from())][replica.Urgent].Put(lossNotice(p.to(), p.from()))
	}
	return true
}

var warnRefused sync.Once

// keep connects a trunk whenever there is something to send and it is not connected. One that ends shows only that a connection
// has failed, or that the other host has changed its way. Its instances count as lost if the next call fails too.
func (x *exchange) keep(ctx context.Context, t *trunk) {
	var broken error
	for again := false; again && ctx.Err() == nil || t.await(ctx); {
		via, lasts := x.links[t.host].way()
		conn, err := x.chip().callVia(lasts, via, t.host, request{Trunk: true, Lane: t.lane, Direct: via == direct})
		if again = err == nil; again && broken != nil && broken != io.EOF {
			log.Printf("a trunk to the host at %s had failed, and is made anew: %v", x.chip().Hosts[t.host], broken)
		}
		broken = nil
		if again {
			began := time.Now()
			broken = t.carry(lasts, x.connectTrunk(conn, t.host, t.lane), via)
			wait.Sleep(lasts, RedialAfter-time.Since(began))
			continue
		}
		if errors.Is(err, ErrRefused) {
			warnRefused.Do(func() { log.Print(err) })
		}
		if lasts.Err() != nil { // the way has changed, and nobody is lost
			continue
		}
		if !errors.Is(err, errNotJoined) { // or else its instances are yet to start
			t.discard()
			x.reportLoss(t)
		}
		time.Sleep(RedialAfter)
	}
}

// carry sends on j, or on what is offered in its place, until that fails or ctx is done.
func (t *trunk) carry(ctx context.Context, j *jack, via int) error {
	offered := t.offered
	if via != direct {
		offered = nil
	}
	t.plug(j)
	defer func() {
		t.unplug(j)
		j.wire.Close()
	}()
	for {
		select {
		case next := <-offered:
			own := j
			j = next
			t.plug(j)
			time.AfterFunc(deadAfter, func() { own.wire.Close() }) // it may still have something to send
		case <-j.ended:
			return j.failure
		case <-ctx.Done():
			return nil
		}
	}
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
			notices = append(notices, lossNotice(id, Everyone)...)
		}
	}
	for id, d := range x.doors {
		if t.used[id].Swap(false) {
			d.lanes[replica.Urgent].Put(notices)
		}
	}
}

// A parcel is a frame on its way through exchanges: its length, then the instances that it is from and
// for in two bytes each, then its lane, and then the Node's frame. Without one it is a notice that the sender is lost.
// One from everyone is the date, which only an instance's own exchange can send.
type parcel []byte

const (
	parcelHeader = FrameHeader + AddressSize
	AddressSize  = 5
	Everyone     = 1<<16 - 1
)

func AppendAddress(buf []byte, from, to int, lane replica.Lane) []byte {
	return append(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(buf, uint16(from)), uint16(to)), byte(lane))
}

func lossNotice(lost, to int) parcel {
	return AppendFrame(nil, AppendAddress(nil, lost, to, replica.Urgent))
}

func (p parcel) from() int          { return int(binary.LittleEndian.Uint16(p[FrameHeader:])) }
func (p parcel) to() int            { return int(binary.LittleEndian.Uint16(p[FrameHeader+2:])) }
func (p parcel) lane() replica.Lane { return replica.Lane(p[FrameHeader+4]) &^ replica.AtLeisure }
func (p parcel) atLeisure() bool    { return replica.Lane(p[FrameHeader+4])&replica.AtLeisure != 0 }
func (p parcel) isNotice() bool     { return len(p) == parcelHeader }

// reload reads the faults and the membership, and starts to read the clocks of new hosts.
func (x *exchange) reload(ctx context.Context) {
	x.reloading.Lock()
	defer x.reloading.Unlock()
	c := x.chip()
	x.firewall.load(c)
	x.placed.Store(new(c.Layout()))
	for ; len(c.Hosts) > 1 && x.sounded < len(c.Hosts); x.sounded++ {
		if host := x.sounded; host != x.here {
			go x.sound(ctx, host, max(soundEvery, soundGap*time.Duration(len(c.Hosts))))
			go x.goRound(ctx, host)
		}
	}
}

func (x *exchange) layout() *replica.Layout { return x.placed.Load() }

// awaitConcern returns when a host is a member or is to become one, and reports false if ctx is done first.
func (x *exchange) awaitConcern(ctx context.Context, host int) bool {
	for !x.chip().Membership().Concerns(host) && wait.Sleep(ctx, soundEvery) {
	}
	return ctx.Err() == nil
}

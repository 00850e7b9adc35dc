package replica

import (
	"encoding/binary"
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/replication/wire"
)

// The link between two instances can break while both still reach a third. Frames then make a detour through that one.
//
// Nothing watches a link. But whoever has had to repeat a frame doubts the link that it was sent on, and hails the far
// end: directly, and if that is not answered, through relays as well. So a healthy chip pays nothing, and an idle one stays silent.
//
// Invariants:
//   - A relay passes a frame on directly, and never by a detour of its own. So no frame crosses more than two links, or goes round in a loop.
//   - A relay answers for nobody. All that an instance hears from another has come from that one over links that work, so a
//     detour cannot make a side that is cut off seem to be in touch.
//   - Each end decides by its own hails alone, so two ends cannot keep each other on a detour that is no longer needed.
const (
	// hailPatience is how long a round of hails has to be answered.
	hailPatience = 300 * millisecond
	// hailRest is the time from one inquiry into a link to the next.
	hailRest = 1500 * millisecond
	// An inquiry that has no direct answer tries relaysAtOnce relays in each of relayRounds rounds.
	relaysAtOnce, relayRounds = 2, 2
	// Silence on a host that makes timers more than busyLateness late is most likely overload, which hails would add to. There
	// an instance begins one inquiry in busyRest times that lateness.
	busyLateness, busyRest = 20 * millisecond, 64
	// direct stands for the relay of a frame that has none.
	direct = -1
)

// Detour says that frames for instance To go through instance Via.
type Detour struct {
	To  int `json:"to"`
	Via int `json:"via"`
}

// hail is a question and its answer, which comes back the way that the question went. It has the time of the inquiry.
type hail struct{ began int64 }

func (h *hail) Code(c *wire.Coder) { wire.Number(c, &h.began) }

// inquiry is what an instance knows of its link to another.
type inquiry struct {
	peer  int
	via   int   // the relay in use, or direct
	began int64 // of the last inquiry
	round int   // how many rounds of it have been sent
	// answered says that the inquiry has shown a way that works.
	answered bool
	tried    int // relays, in all inquiries
	due      int64
}

type detours struct {
	n      *Node
	byPeer map[int]*inquiry
	// open are the inquiries that are under way, or have left a detour. A detour is looked into for as long as it lasts.
	open      []*inquiry
	doubtedAt int64
	buf       []byte // scratch
}

// dispatch gives a frame to the Host, by whichever way works.
func (n *Node) dispatch(to int, lane Lane, frame []byte) {
	if d := &n.detours; len(d.open) > 0 && d.byPeer[to] != nil {
		d.sendVia(d.byPeer[to].via, to, lane&^AtLeisure, frame)
	} else {
		n.cfg.Host.Send(to, lane, frame)
	}
}

func (d *detours) sendVia(via, to int, lane Lane, frame []byte) {
	if via == direct {
		d.n.cfg.Host.Send(to, lane, frame)
	} else {
		d.sendWrapped(via, frameForward, to, lane, frame)
	}
}

// sendWrapped sends a frame inside another, which names its far end and its lane.
func (d *detours) sendWrapped(to int, kind frameKind, far int, lane Lane, frame []byte) {
	d.buf = append(append(binary.AppendUvarint(appendFrame(d.buf, kind, d.n.address(0), nil), uint64(far)), byte(lane)), frame...)
	d.n.cfg.Host.Send(to, lane, d.buf)
	d.buf = wire.Reuse(d.buf)
}

// receive takes the frames of this file. via is the relay that has brought one.
func (d *detours) receive(from, via int, kind frameKind, body []byte) {
	switch kind {
	case frameHail:
		answer := append(appendFrame(nil, frameHailed, d.n.address(0), nil), body...)
		d.sendVia(via, from, Urgent, answer)
		if via != direct {
			d.doubt(from)
		} else {
			// A link may keep its old connections and refuse new ones. One that is opened from this end carries mail both ways.
			d.sendVia(direct, from, Mail, answer)
		}
	case frameHailed:
		handle(body, func(h *hail) { d.onAnswer(from, via, h) })
	default:
		d.unwrap(from, kind, body)
	}
}

func (d *detours) unwrap(from int, kind frameKind, body []byte) {
	n := d.n
	far, size := binary.Uvarint(body)
	if size <= 0 || size == len(body) || far >= uint64(n.cfg.Layout.Instances()) || int(far) == n.cfg.ID || Lane(body[size]) >= Lanes {
		return
	}
	frame := body[size+1:]
	switch inner, _, innerBody, _ := splitFrame(frame, n.address(n.cfg.Layout.Kernels)); {
	case kind == frameForward:
		d.sendWrapped(int(far), frameForwarded, from, Lane(body[size]), frame)
	case inner == frameHail || inner == frameHailed:
		d.receive(int(far), from, inner, innerBody)
	default:
		n.receive(int(far), frame)
	}
}

// doubt says that an instance has not answered when it should have.
func (d *detours) doubt(peer int) {
	n, q := d.n, d.byPeer[peer]
	if peer == n.cfg.ID || peer == nobody || n.cfg.Layout.Instances() < 3 || q != nil && (q.due != never || n.now-q.began < n.stretch(hailRest)) {
		return
	}
	if late := n.lag.ofHost(n.now); late > busyLateness && n.now-d.doubtedAt < busyRest*late {
		return
	}
	if d.doubtedAt = n.now; q == nil {
		q = &inquiry{peer: peer, via: direct}
		d.byPeer[peer] = q
	}
	if !slices.Contains(d.open, q) {
		d.open = append(d.open, q)
	}
	q.answered, q.due, n.again = true, n.now, true
}

func (d *detours) step() {
	if len(d.open) == 0 {
		return
	}
	for _, q := range d.open {
		if d.n.fire(&q.due) {
			d.inquire(q)
		}
	}
	d.open = slices.DeleteFunc(d.open, func(q *inquiry) bool { return q.due == never })
}

// inquire sends the next round of hails, or gives up: then the peer is dead or cut off, and no detour would help.
func (d *detours) inquire(q *inquiry) {
	n := d.n
	if q.answered {
		q.began, q.round, q.answered = n.now, 0, false
	}
	if q.round > relayRounds {
		if failpoint.On(failpoint.KeepDeadDetour) {
			q.round, q.due = 0, n.now+hailRest
			return
		}
		q.via = direct
		return
	}
	question := appendFrame(nil, frameHail, n.address(0), &hail{q.began})
	d.sendVia(direct, q.peer, Urgent, question)
	if q.via != direct {
		d.sendVia(q.via, q.peer, Urgent, question)
	}
	for range min(q.round, 1) * relaysAtOnce {
		d.sendVia(d.nextRelay(q), q.peer, Urgent, question)
	}
	q.round, q.due = q.round+1, n.now+n.stretch(hailPatience)
}

// nextRelay goes through all other instances in turn, from a place that differs from link to link.
func (d *detours) nextRelay(q *inquiry) int {
	for self := d.n.cfg.ID; ; {
		q.tried++
		if relay := (self + q.peer + q.tried) % d.n.cfg.Layout.Instances(); relay != self && relay != q.peer && d.n.cfg.Layout.Exists(relay) {
			return relay
		}
	}
}

func (d *detours) onAnswer(peer, via int, h *hail) {
	n, q := d.n, d.byPeer[peer]
	if q == nil || h.began != q.began || q.answered && via != direct {
		return
	}
	changed := via != q.via
	if q.via, q.answered, q.due = via, true, never; via != direct {
		q.due = n.now + n.stretch(hailRest)
		if !slices.Contains(d.open, q) { // it had been given up
			d.open = append(d.open, q)
		}
	}
	if changed {
		n.repeatTo(peer)
	}
}

// down drops the detours through an instance that has died, and the inquiry into its own link.
func (d *detours) down(instance int) {
	for _, q := range d.open {
		if q.peer == instance {
			q.via, q.due = direct, never
		} else if q.via == instance {
			q.via, q.answered, q.due = direct, true, d.n.now
		}
	}
}

func (d *detours) list() (list []Detour) {
	for _, q := range d.open {
		if q.via != direct {
			list = append(list, Detour{q.peer, q.via})
		}
	}
	return list
}

// repeatTo has the channels to an instance send again at once what it may have missed.
func (n *Node) repeatTo(instance int) {
	for _, g := range n.groups {
		if g.lead != nil {
			g.lead.post.reroute(instance)
		}
	}
}

// doubtSeats doubts the links to all of a kernel's seats.
func (d *detours) doubtSeats(seats []int) {
	for _, instance := range seats {
		d.doubt(instance)
	}
}

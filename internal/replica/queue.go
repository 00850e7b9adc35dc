package replica

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// queue is a backup's end of its leader's queue: see posting.go.
//
// Invariant: while it is open, the seat has the id and the term that it had when it accepted it. So before it
// stands, votes, follows another or leaves, it shuts the queue and reads it to the end. All that the leader
// has counted is then in the log, and the leader can count no more.
type queue struct {
	reader QueueReader // or nil
	leader uint64
	rest   []byte // the start of a post
}

// AcceptQueue takes the far end of an OpenQueue, and the frame that came with it.
func (n *Node) AcceptQueue(from int, frame []byte, reader QueueReader) {
	defer n.catch()
	n.now = n.cfg.Host.Now()
	kind, kernel, body, ok := splitFrame(frame, n.cfg.Layout.Kernels)
	var h handshake
	if g := n.group(kernel); !ok || kind != frameQueue || !decode(body, &h) || g == nil || g.seats[0] != from || !g.acceptQueue(&h, reader) {
		reader.Close()
	}
}

func (g *group) acceptQueue(h *handshake, reader QueueReader) bool {
	g.drain()
	if !g.settled() || g.lead != nil || h.to != g.id || h.term != g.term || h.from != g.leaderID || seatOf(h.from) != 0 || g.overfull() {
		return false
	}
	g.shutQueue()
	g.queue = queue{reader: reader, leader: h.from}
	g.store.queued = true
	g.store.writeStanding()
	g.send(0, frameQueue, h)
	return true
}

// readQueue appends what has been posted to the log.
func (g *group) readQueue() {
	if g.queue.reader != nil && g.takePosts() && g.overfull() {
		g.shutQueue()
	}
}

// takePosts reports whether there were any.
func (g *group) takePosts() bool {
	q, n := &g.queue, g.n
	n.queueBuf = q.reader.Read(append(n.queueBuf[:0], q.rest...))
	if len(n.queueBuf) == len(q.rest) {
		return false
	}
	g.drain()
	data, log := n.queueBuf, g.store.log
	m := raftMessage{kind: pb.MsgApp, to: g.id, from: q.leader, term: g.term}
	var p posted
	var last position
	for {
		rest, state := readRecord(data, &p)
		if state != recordWhole {
			break
		}
		data, m.commit = rest, p.commit
		// Raft would ignore all of an append that begins before its commit index, so what the log has is left out.
		for _, e := range p.entries {
			at := position{e.GetTerm(), e.GetIndex()}
			switch {
			case at.index <= last.index:
				continue
			case len(m.entries) == 0 && (at.index <= log.before.index || log.holds(at)):
			case len(m.entries) == 0:
				m.logTerm, m.index = p.previous.term, p.previous.index
				fallthrough
			default:
				m.entries = append(m.entries, e)
			}
			p.previous, last = at, at
		}
	}
	q.rest = slices.Clone(data)
	if len(m.entries) > 0 {
		watch := g.watch
		g.stepRaft(&m)
		g.drain()
		g.watch = watch // they may be old, and do not show that the leader lives
		if !g.store.log.holds(last) {
			panic(fmt.Sprintf("replica: kernel %d's backup has refused entry %d, which was posted", g.kernel, last.index))
		}
	}
	return true
}

// shutQueue fences the leader out of the queue, and takes in all that it has posted.
func (g *group) shutQueue() {
	if g.queue.reader == nil {
		return
	}
	g.queue.reader.Shut()
	g.takePosts()
	g.dropQueue()
	g.store.queued = false
	g.store.writeStanding()
}

func (g *group) dropQueue() {
	if g.queue.reader != nil {
		g.queue.reader.Close()
	}
	g.queue = queue{}
}

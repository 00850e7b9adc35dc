package job

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() { codec.Register((*follower)(nil)) }

// A follower is the Request that answers a ReadLog. It confirms nothing, and no writer waits for it: one that is too slow misses
// what the transcript drops. The transcript outlasts its job until the last follower has ended.
type follower struct {
	job     *job
	peer    machine.Peer
	follows bool
	cursors [message.Streams]cursor
	until   [message.Streams]int64
	credit  int

	// shown is how much of each stream may be sent, since the host has the changes that came before it. gate does that for showing,
	// and lateGate if a folder that lacks some is deserted.
	shown, showing [message.Streams]int64
	gate, lateGate node.Round
	gatePatience   grace

	gone, toldBlocked, toldOfServer bool
	// These bring the job's last changes to the host, before the follower says that it has ended.
	show, save    node.Round
	patience      grace
	toldOfFolders bool
}

func (j *job) follow(n *node.Node, peer machine.Peer, m message.ReadLog) {
	f, tr := &follower{job: j, peer: peer, follows: m.Follow, credit: n.Self().UnderWay()}, j.streams.transcript
	for _, stream := range outputStreams {
		f.cursors[stream].offset, f.until[stream] = m.From[stream], tr.logs[stream].end
	}
	tr.followers++
	part.Of(n).followers[peer] = f
	n.Spawn(f)
}

func (f *follower) receive(m any) {
	if credit, ok := m.(message.Credit); ok {
		f.credit = min(f.credit+max(0, min(credit.Bytes, message.Window)), message.Window)
		f.job.streams.transcript.grown.WakeAll()
	}
}

func (f *follower) detach() {
	f.gone = true
	f.job.streams.transcript.grown.WakeAll()
}

// Serve implements node.Request.
func (f *follower) Serve(t *node.Task) (any, error) {
	n, tr := t.Node, f.job.streams.transcript
	if err := f.step(t); err != nil {
		_ = tr.grown.Wait(t)
		return nil, f.job.changed.Wait(t)
	}
	if !f.gone {
		n.TellClient(f.peer, message.LogEnded{Length: f.until})
	}
	delete(part.Of(n).followers, f.peer)
	if tr.followers--; f.job.stage == over {
		tr.release(n)
	}
	return nil, nil
}

func (f *follower) step(t *node.Task) error {
	switch j := f.job; {
	case f.show.Len() > 0:
		return f.settle(t)
	case f.gone:
		return nil
	case !f.sendShown(t):
		return node.ErrWait
	case f.follows && j.stage <= draining:
		if j.isBlocked(t.Node) && !f.toldBlocked {
			f.toldBlocked = true
			t.Node.TellClient(f.peer, message.LogBlocked{Full: j.streams.isFull(t.Node)})
		}
		if fs.WatchAwaited(t, j.folders) && !f.toldOfServer {
			f.toldOfServer = true
			t.Node.TellClient(f.peer, message.LogBlocked{Server: true})
		}
		return node.ErrWait
	case f.follows && j.unsettled && !j.discarded:
		return f.settle(t)
	}
	return nil
}

// settle waits as a visitor does: for a host that is lost, but not for a client that has left. The reader is told of both.
func (f *follower) settle(t *node.Task) error {
	n, folders := t.Node, f.job.folders
	shown, err := fs.SyncVisited(t, &f.show, folders)
	if f.patience.begin(t); err != nil && n.Now() < f.patience.endsAt {
		return t.WakeAt(f.patience.endsAt)
	}
	if !shown && !f.toldOfFolders && !f.gone {
		f.toldOfFolders = true
		n.TellClient(f.peer, message.LogBlocked{Folders: true})
	}
	if err == nil {
		_, err = fs.SyncFolders(t, &f.save, folders, fs.Durable)
	}
	return err
}

// sendShown sends what the folders are not behind, and reports whether that was all.
func (f *follower) sendShown(t *node.Task) bool {
	for tr := f.job.streams.transcript; f.send(t.Node); {
		if f.gate.Len() == 0 {
			if f.showing = f.until; f.follows {
				f.showing = tr.ends()
			}
			if f.showing == f.shown {
				return true
			}
		}
		if f.awaitFolders(t) != nil {
			return false
		}
		f.shown, f.gate, f.lateGate, f.gatePatience = f.showing, node.Round{}, node.Round{}, grace{}
	}
	return false
}

// awaitFolders lets no output run ahead of the folders without a word. Once told that they are out of reach, a reader who does not
// follow gets it all the same. So does one who does, if the job has ended and only a new client can bring them back.
func (f *follower) awaitFolders(t *node.Task) error {
	n, j := t.Node, f.job
	if j.discarded || j.stage > draining && !j.unsettled {
		return nil
	}
	shown, err := fs.SyncVisited(t, &f.gate, j.folders)
	deserted := !shown && err == nil
	if shown {
		return nil
	} else if f.gatePatience.begin(t); !deserted && !fs.WatchAwaited(t, j.folders) && n.Now() < f.gatePatience.endsAt {
		return t.WakeAt(f.gatePatience.endsAt)
	}
	told := &f.toldOfServer
	if j.unsettled {
		told = &f.toldOfFolders
	}
	if !*told {
		*told = true
		n.TellClient(f.peer, message.LogBlocked{Folders: j.unsettled, Server: !j.unsettled})
	}
	if !f.follows || deserted && j.unsettled {
		return nil
	} else if deserted {
		_, err = fs.SyncFolders(t, &f.lateGate, j.folders, fs.Visible)
	}
	return err
}

// send gives what has been shown and there is credit for, oldest first, and reports whether that was all.
func (f *follower) send(n *node.Node) bool {
	for tr := f.job.streams.transcript; ; {
		var oldest *chunk
		var which message.Stream
		for _, stream := range outputStreams {
			log, at := tr.logs[stream], &f.cursors[stream]
			if at.offset = max(at.offset, log.start); f.follows {
				f.until[stream] = log.end
			}
			if at.offset >= f.shown[stream] {
				continue
			}
			if c := log.seek(at); oldest == nil || c.order < oldest.order {
				oldest, which = c, stream
			}
		}
		if oldest == nil || f.credit <= 0 {
			return oldest == nil
		}
		at := &f.cursors[which]
		data := oldest.bytes[at.offset-oldest.offset : min(oldest.end(), f.shown[which])-oldest.offset]
		n.TellClient(f.peer, message.Data{Stream: which, Offset: at.offset, Bytes: data, Edit: oldest.edit})
		at.offset, f.credit = at.offset+int64(len(data)), f.credit-len(data)
	}
}

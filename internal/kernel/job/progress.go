package job

import (
	"slices"

	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// Several imported jobs may carry the same changes to a folder, and clients on any host may collect them. So the chip keeps how far
// those have got. message/imported.go has the protocol.
//
// Invariant: only the first in a record's line may change it.

type progressRecords struct {
	byKey map[message.ProgressKey]*progressRecord
	keyOf map[machine.Peer]message.ProgressKey
}

type progressRecord struct {
	bytes []byte
	line  []machine.Peer
}

var progressPart = node.NewPart(func(*node.Node) *progressRecords {
	return &progressRecords{map[message.ProgressKey]*progressRecord{}, map[machine.Peer]message.ProgressKey{}}
})

// receive reports whether a client's message was about a record.
func (s *progressRecords) receive(n *node.Node, from machine.Peer, m any) bool {
	switch m := m.(type) {
	case message.GetProgress:
		r := s.byKey[m.Key]
		if r == nil {
			r = new(progressRecord)
		}
		if !m.Peek {
			s.detach(n, from)
			s.byKey[m.Key], s.keyOf[from], r.line = r, m.Key, append(r.line, from)
		}
		if m.Peek || len(r.line) == 1 {
			n.TellClient(from, message.Progress{Bytes: r.bytes})
		}
	case message.Progress:
		key, waits := s.keyOf[from]
		if !waits || s.byKey[key].line[0] != from {
			refuse(n, from, "another client is putting these files in place")
			break
		}
		s.byKey[key].bytes = m.Bytes
		n.TellClient(from, message.Progress{})
	default:
		return false
	}
	return true
}

// detach gives the next client its turn.
func (s *progressRecords) detach(n *node.Node, client machine.Peer) {
	key, waits := s.keyOf[client]
	if !waits {
		return
	}
	delete(s.keyOf, client)
	r := s.byKey[key]
	at := slices.Index(r.line, client)
	if r.line = slices.Delete(r.line, at, at+1); at == 0 && len(r.line) > 0 {
		n.TellClient(r.line[0], message.Progress{Bytes: r.bytes})
	}
}

// StoppedProgress returns a record of a kernel that has stopped. It is empty if there is none.
func StoppedProgress(n *node.Node, key message.ProgressKey) message.Progress {
	if r := progressPart.Of(n).byKey[key]; r != nil {
		return message.Progress{Bytes: r.bytes}
	}
	return message.Progress{}
}

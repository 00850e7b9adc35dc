package ipc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*Splice)(nil), awaitRoom{}, awaitRevoke{}) }

// A Source is a stream that can be spliced from. Its reads begin with Activity.AwaitHeld.
type Source interface {
	Activity() *Activity
	// Rewind puts bytes back in front. The stream has kept room for them: see Activity.Held.
	Rewind(n *node.Node, data []byte)
	// MadeRoom wakes its writers.
	MadeRoom(n *node.Node)
}

// A Peeker is a Source of which a read that is caps.Copied takes nothing.
type Peeker interface{ Peeks() }

// Splice is the Operation that moves bytes from a stream to another file. Its answer is how many, an int.
//
// Invariant: a byte that has left the source is either written or put back, before the Operation ends and
// before any other reader is served. A revoke and a close both wait for an Operation, so neither loses any.
type Splice struct {
	To    caps.Cap
	At    caps.Position
	Size  int
	Flags uint32 // status flags for this call alone
	Limit caps.SizeLimit
	By    *cred.Credentials
	// ToStream has it wait for room first, and then write only what fits: so it never waits for a guest
	// while it holds bytes.
	ToStream bool
	// Keep puts all the bytes back, as tee wants.
	Keep bool

	room, write node.Ask
	revoke      node.Round // watches the destination while the source is empty
	read        caps.Read
	data        []byte
	nonblocking bool // towards the destination

	ended bool
	count int
	err   error
}

// Apply implements caps.Operation.
func (s *Splice) Apply(t *node.Task, d *caps.Description) (any, error) {
	if !s.ended {
		count, err := s.move(t, d)
		if err == node.ErrWait {
			return nil, err
		}
		s.ended, s.count, s.err = true, count, err
		s.revoke.Interrupt(t)
	}
	if err := s.revoke.Wait(); err != nil {
		return nil, err
	}
	return s.count, s.err
}

func (s *Splice) move(t *node.Task, d *caps.Description) (int, error) {
	source, ok := d.File().(Source)
	if !ok {
		return 0, abi.EINVAL
	}
	if s.data == nil {
		if err := s.take(t, d); err != nil || s.data == nil {
			return 0, err
		}
		source.Activity().Hold(len(s.data))
	}
	write := &caps.Write{At: s.At, Bytes: s.data, Flags: s.Flags, Limit: s.Limit, Caller: caps.Caller{Credentials: s.By}, Spliced: s.ToStream, Once: s.ToStream}
	if from, ok := source.(*pipeEnd); ok && s.ToStream && !s.write.Begun() {
		write.Packets = from.pipe.packetsIn(len(s.data))
	}
	count, err := caps.DoCap[int](t, &s.write, s.To, write)
	if err == node.ErrWait {
		return 0, err
	}
	if _, peeks := source.(Peeker); s.Keep && !peeks {
		source.Rewind(t.Node, s.data)
	} else if !s.Keep && count < len(s.data) {
		source.Rewind(t.Node, s.data[count:])
	}
	source.Activity().Release()
	source.MadeRoom(t.Node)
	if err == abi.EAGAIN && s.ToStream && !s.nonblocking { // another writer has taken the room
		s.room, s.write, s.read, s.data = node.Ask{}, node.Ask{}, caps.Read{}, nil
		return s.move(t, d)
	}
	return count, err
}

// take reads the source, and leaves data nil at its end.
func (s *Splice) take(t *node.Task, d *caps.Description) error {
	if s.ToStream {
		var err error
		if s.nonblocking, err = caps.DoCap[bool](t, &s.room, s.To, awaitRoom{s.Flags}); err != nil {
			return err
		}
	}
	if s.revoke.Any() {
		if _, err := s.revoke.Answer(0); err == abi.EKEYREVOKED {
			return err
		}
	}
	s.read.Size, s.read.Flags, s.read.Tentative = s.Size, s.Flags, caps.MovedToFile
	if s.Keep {
		s.read.Tentative = caps.Copied
	} else if s.ToStream {
		s.read.Tentative = caps.MovedToStream
	}
	answer, err := s.read.Apply(t, d)
	if err == node.ErrWait && s.To.Derived && s.revoke.Len() == 0 {
		s.revoke.Ask(t, s.To.Home, s.To.Request(awaitRevoke{}))
	}
	if err == nil {
		s.data = append(s.data, answer.(caps.Data).Bytes...)
	}
	return err
}

// awaitRevoke is the Operation that only waits to be interrupted, as a revoke does to it.
type awaitRevoke struct{}

func (awaitRevoke) Apply(t *node.Task, _ *caps.Description) (any, error) {
	if t.Interrupted() {
		return nil, abi.EINTR
	}
	t.Awaits(node.AwaitsEvent)
	return nil, node.ErrWait
}

// awaitRoom is the Operation that waits until a write to a stream would not. It answers whether the write is nonblocking.
type awaitRoom struct{ Flags uint32 }

func (a awaitRoom) Apply(t *node.Task, d *caps.Description) (any, error) {
	file, ok := d.File().(caps.Poller)
	if !ok {
		return true, nil
	}
	if err := d.Settle(t); err != nil {
		return nil, err
	}
	nonblocking := (d.Flags|a.Flags)&abi.O_NONBLOCK != 0
	_, socket := file.(caps.Framed)
	if l, ok := file.(interface{ Listening() bool }); ok && l.Listening() { // it never has room, and its write fails
		return nonblocking, nil
	}
	switch events := file.Poll(t).Events; {
	case events&(abi.POLLERR|abi.POLLHUP) != 0 && !socket: // which has more errors than one, and its write tells them
		return nil, abi.EPIPE
	case events&(abi.POLLOUT|abi.POLLERR|abi.POLLHUP) != 0:
		return nonblocking, nil
	case nonblocking:
		return nil, abi.EAGAIN
	case t.Interrupted():
		return nil, abi.ERESTARTSYS
	}
	t.Awaits(node.AwaitsEvent)
	return nil, node.ErrWait
}

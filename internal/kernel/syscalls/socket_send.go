package syscalls

import (
	"encoding/binary"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() {
	declare(
		Syscall{Name: "sendto", Run: sysSendto},
		Syscall{Name: "sendmsg", Run: sysSendmsg},
		Syscall{Name: "sendmmsg", Run: sysSendmmsg},
	)
}

// maxControl is the most control data that a message may have, as Linux's optmem_max.
const maxControl = 128 << 10

// An envelope is a message's header, in either direction, and where its data is in guest memory.
type envelope struct {
	cap    caps.Cap // zero until the rest has been read
	header abi.Msghdr
	left   buffers
	done   int
}

// open fills the envelope from a struct msghdr.
func (e *envelope) open(c *Call, addr uint64) error {
	if e.cap.Serial != 0 {
		return nil
	}
	named, err := c.Files().Lookup(c.Task, c.Int(0))
	if err == nil {
		err = c.Load(addr, &e.header)
	}
	if err != nil {
		return err
	}
	if e.header.Name != 0 && int32(e.header.NameLen) < 0 {
		return abi.EINVAL
	}
	if e.header.NameLen = min(e.header.NameLen, abi.SockaddrStorageSize); e.header.IovLen > abi.IOV_MAX {
		return abi.EMSGSIZE
	}
	if e.left, err = c.loadBuffers(e.header.Iov, e.header.IovLen); err == nil {
		e.cap = named
	}
	return err
}

// openPlain fills the envelope from the arguments of sendto or recvfrom.
func (e *envelope) openPlain(c *Call) (err error) {
	if e.cap.Serial != 0 {
		return nil
	}
	e.header = abi.Msghdr{Name: c.Args[4], NameLen: uint32(c.Args[5])}
	if e.left, err = oneBuffer(c.Args[1], c.Args[2]); err == nil {
		e.cap, err = c.Files().Lookup(c.Task, c.Int(0))
	}
	return err
}

// sending is one message on its way out.
type sending struct {
	envelope
	to       addressing
	by       socket.Identity // zero until the control data has been read
	fds      []int           // still to be made into rights
	share    node.Ask
	rights   []caps.Ticket
	controls []socket.Control
	data     []byte
	faults   bool // as in socket.Send
}

var sendingState = stateOf[sending]()

func sysSendto(c *Call) (uint64, error) {
	s := sendingState(c)
	if err := s.openPlain(c); err != nil {
		return 0, err
	}
	return s.send(c, uint32(c.Args[3]))
}

func sysSendmsg(c *Call) (uint64, error) {
	return sendingState(c).sendmsg(c, c.Args[1], uint32(c.Args[2]))
}

func (s *sending) sendmsg(c *Call, addr uint64, flags uint32) (uint64, error) {
	if err := s.open(c, addr); err != nil {
		return 0, err
	}
	return s.send(c, flags)
}

func (s *sending) send(c *Call, flags uint32) (uint64, error) {
	err := s.prepare(c)
	for more := true; err == nil && more; {
		if more, err = s.sendChunk(c, flags); more {
			err = nextChunk(c, s.done)
		}
	}
	if err == node.ErrWait {
		return 0, err
	}
	if len(s.data) > 0 && c.cutShort(s.done, err) {
		return uint64(s.done), errCutShort
	}
	for _, ticket := range s.rights {
		ticket.Drop(c.Node)
	}
	if err == abi.EPIPE && s.done == 0 && flags&abi.MSG_NOSIGNAL == 0 {
		c.Raise(abi.SIGPIPE)
	}
	return partial(s.done, err)
}

func (s *sending) prepare(c *Call) error {
	if h := &s.header; h.Name != 0 && (h.NameLen != 0 || table[c.Number].Name == "sendto") {
		if err := s.to.resolve(c, h.Name, int(int32(h.NameLen))); err != nil {
			return err
		}
	}
	if s.by.PID == 0 {
		if err := s.loadControl(c); err != nil {
			return err
		}
	}
	for ; len(s.fds) > 0; s.fds, s.share = s.fds[1:], (node.Ask{}) {
		ticket, err := c.Files().Share(c.Task, &s.share, s.fds[0])
		if err != nil {
			return err
		}
		s.rights = append(s.rights, ticket)
	}
	return nil
}

func (s *sending) loadControl(c *Call) (err error) {
	if s.header.ControlLen > maxControl {
		return abi.ENOBUFS
	}
	b, le := make([]byte, s.header.ControlLen), binary.LittleEndian
	if err := c.Mem.Read(s.header.Control, b); err != nil {
		return err
	}
	s.by = socket.Sending(c.Thread.Process.PID, c.Thread.Credentials)
	for len(b) >= abi.CmsghdrSize {
		length := le.Uint64(b)
		if length < abi.CmsghdrSize || length > uint64(len(b)) {
			return abi.EINVAL
		}
		switch level, kind, body := le.Uint32(b[8:]), le.Uint32(b[12:]), b[abi.CmsghdrSize:length]; {
		case level != abi.SOL_SOCKET:
			s.controls = append(s.controls, socket.Control{Kind: socket.Option{Level: int(level), Name: int(kind)}, Body: slices.Clone(body)})
		case kind == abi.SCM_RIGHTS && len(s.fds)+len(body)/4 <= abi.SCM_MAX_FD:
			for fd := range slices.Chunk(body[:len(body)&^3], 4) {
				s.fds = append(s.fds, int(int32(le.Uint32(fd))))
			}
		case kind == abi.SCM_CREDENTIALS:
			if err := s.claim(c, body); err != nil {
				return err
			}
		default:
			return abi.EINVAL
		}
		b = b[min(controlSpace(int(length)), len(b)):]
	}
	return nil
}

// claim reads SCM_CREDENTIALS. If it must wait, loadControl is to begin again.
func (s *sending) claim(c *Call, body []byte) (err error) {
	if s.by, err = socket.Claim(body, c.Thread.Own().PID, c.Thread.Credentials); err != nil {
		return err
	} else if err = c.Thread.TakePIDs(&s.by.PID); err != nil {
		s.by, s.controls, s.fds = socket.Identity{}, nil, nil
	} else if s.by.PID == namespace.Nobody {
		return abi.ESRCH
	}
	return err
}

// controlSpace is how much room a control message of this length takes.
func controlSpace(length int) int { return (length + 7) &^ 7 }

func (s *sending) sendChunk(c *Call, flags uint32) (more bool, err error) {
	if !c.Ask.Begun() {
		err := s.left.gather(c, &s.data, caps.MaxTransfer)
		if s.faults = err == abi.EFAULT && s.done == 0 && s.left[0].addr < vm.Top; err != nil && !s.faults {
			return false, err
		}
	}
	if len(s.data) == caps.MaxTransfer && len(s.left) > 0 {
		flags &^= abi.MSG_OOB // only the very last byte is urgent
		if !c.Ask.Begun() && !c.Thread.Process.Solitary() {
			if err := c.holdOpen(s.cap); err != nil {
				return false, err
			}
		}
	}
	op := &socket.Send{Bytes: s.data, To: s.to.address, Flags: flags, By: s.by, Rights: s.rights, Controls: s.controls, Continues: s.done > 0, Faults: s.faults, Thread: c.Thread.TID}
	count, err := caps.DoCap[int](c.Task, &c.Ask, s.cap, op)
	if err != nil {
		return false, err
	}
	s.done, s.data, s.rights = s.done+count, unsent(s.data, count), nil
	return count == caps.MaxTransfer && len(s.left) > 0, nil
}

// A batch is the messages of sendmmsg or recvmmsg.
type batch struct {
	done      int
	deadline  int64 // or 0
	over      bool  // after this message
	moved     bool  // this message has been, and only its writes to memory are left
	cut       bool  // it ended with errCutShort
	failure   error // that has ended the batch
	sending   sending
	receiving receiving
}

var batchState = stateOf[batch]()

// each moves the messages one after another, given the address of each header. A message counts once all that the guest
// is told of it is in memory, and only then is the next begun. So a bad address costs one datagram, as on Linux.
func (b *batch) each(c *Call, move func(addr uint64) (uint64, error)) (uint64, error) {
	for b.failure == nil && (b.moved || !b.over && b.done < int(min(uint32(c.Args[2]), abi.IOV_MAX))) {
		if err := b.next(c, move); err == node.ErrWait {
			return 0, err
		} else if err == errCutShort {
			return uint64(b.done + 1), err
		} else if b.failure = err; err == nil {
			b.done++
		}
		b.sending, b.receiving, c.Ask = sending{}, receiving{}, node.Ask{}
	}
	return partial(b.done, b.failure)
}

func (b *batch) next(c *Call, move func(addr uint64) (uint64, error)) error {
	if !b.moved {
		addr := c.Args[1] + uint64(b.done)*abi.MmsghdrSize
		length, err := move(addr)
		if err != nil && err != errCutShort {
			return err
		}
		c.Store(addr+abi.MmsghdrLen, uint32(length))
		b.moved, b.cut = true, err == errCutShort
	}
	err := c.Mem.Flush()
	if b.moved = err == node.ErrWait; err == nil && b.cut {
		return errCutShort
	}
	return err
}

func sysSendmmsg(c *Call) (uint64, error) {
	b := batchState(c)
	return b.each(c, func(addr uint64) (uint64, error) {
		s := &b.sending
		length, err := s.sendmsg(c, addr, uint32(c.Args[3]))
		b.over = err == nil && len(s.data)+len(s.left) > 0 // the next would land in the middle of this one
		return length, err
	})
}

package syscalls

import (
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() {
	declare(
		Syscall{Name: "recvfrom", Run: sysRecvfrom},
		Syscall{Name: "recvmsg", Run: sysRecvmsg},
		Syscall{Name: "recvmmsg", Run: sysRecvmmsg},
	)
}

// receiving is one message on its way in.
type receiving struct {
	envelope
	room     int // how much of this chunk's memory is known to be writable
	finished bool
	last     socket.Received // without its bytes
	taken    socket.Received // likewise, while it is being delivered
	delivery delivery
	flags    uint32 // for the guest
	control  []byte
	trimmed  bool // last.Rights are those that there is room for
	install  node.Ask

	controlSize  int  // how much of the guest's buffer for control data is writable
	failureFirst bool // as in socket.Receive
}

var receivingState = stateOf[receiving]()

func sysRecvfrom(c *Call) (uint64, error) {
	r := receivingState(c)
	err := r.openPlain(c)
	if err == nil {
		err = r.receive(c, uint32(c.Args[3]))
	}
	if err == nil && c.Args[4] != 0 {
		err = c.storeAddress(c.Args[4], c.Args[5], r.last.From)
	}
	return uint64(r.done), err
}

func sysRecvmsg(c *Call) (uint64, error) {
	return receivingState(c).recvmsg(c, c.Args[1], uint32(c.Args[2]))
}

// sysRecvmmsg looks at its timeout only after each message, as Linux does.
func sysRecvmmsg(c *Call) (uint64, error) {
	b, timeoutAddr := batchState(c), c.Args[4]
	if timeoutAddr != 0 && b.deadline == 0 {
		timeout, err := c.Timespec(timeoutAddr)
		if err != nil {
			return 0, err
		}
		b.deadline = c.Deadline(timeout)
	}
	count, err := b.each(c, func(addr uint64) (uint64, error) {
		flags := uint32(c.Args[3])
		if flags&abi.MSG_WAITFORONE != 0 && b.done > 0 {
			flags |= abi.MSG_DONTWAIT
		}
		r := &b.receiving
		r.failureFirst = b.done == 0
		length, err := r.recvmsg(c, addr, flags)
		b.over = err == nil && r.last.Urgent
		if err == nil && timeoutAddr != 0 {
			left := c.Thread.TimeLeft(b.deadline)
			c.Store(timeoutAddr, abi.NewTimespec(left))
			b.over = b.over || left == 0
		}
		return length, err
	})
	// A call that returns a count cannot tell what has ended it, so the socket keeps that for the next.
	if errno, ok := b.failure.(abi.Errno); ok && count > 0 && errno != abi.EAGAIN && errno != abi.EINTR && !errno.Restarts() {
		if _, err := apply[any](c, socket.KeepFailure(errno)); err == node.ErrWait {
			return 0, err
		}
	}
	return count, err
}

func (r *receiving) recvmsg(c *Call, addr uint64, flags uint32) (uint64, error) {
	err := r.open(c, addr)
	if err == nil {
		err = r.receive(c, flags)
	}
	if err != nil {
		return 0, err
	}
	if h := &r.header; h.Name != 0 {
		from := c.showAddress(r.last.From)
		c.Mem.Write(h.Name, from[:min(len(from), int(h.NameLen))])
		c.Store(addr+abi.MsghdrNameLen, uint32(len(from)))
	}
	c.Mem.Write(r.header.Control, r.control)
	c.Store(addr+abi.MsghdrControlLen, uint64(len(r.control)))
	c.Store(addr+abi.MsghdrFlags, r.flags|flags&abi.MSG_CMSG_CLOEXEC)
	return uint64(r.done), nil
}

// receive fills the buffers, and gathers the control data.
func (r *receiving) receive(c *Call, flags uint32) error {
	for !r.finished {
		if err := r.receiveChunk(c, flags); err == node.ErrWait || err != nil && r.done == 0 {
			return err
		} else if err != nil && c.cutShort(r.done, err) {
			if r.finished, err = c.Thread.Disturbed(); err != nil {
				return err
			}
			c.Ask = node.Ask{}
		} else if err != nil {
			r.finished = true
		}
	}
	if !r.trimmed {
		// Control data that cannot be stored is cut off, and the message is still received.
		if err := c.measure(r.header.Control, min(r.header.ControlLen, maxControl), &r.controlSize); err != nil {
			return err
		}
		sender := r.last.Sender.ShownIn(c.users())
		if err := c.Thread.ShowPIDs(&sender.PID); err != nil {
			return err
		}
		r.trim(c, sender)
	}
	if len(r.last.Rights) == 0 {
		return nil
	}
	if err := c.Mem.Flush(); err != nil { // a datagram that is lost gives no descriptors
		if err != node.ErrWait {
			r.dropRights(c, 0)
		}
		return err
	}
	var status uint32
	if flags&abi.MSG_CMSG_CLOEXEC != 0 {
		status = abi.O_CLOEXEC
	}
	fds, err := c.Install(&r.install, status, r.last.Rights...)
	if err == node.ErrWait {
		return err
	}
	r.last.Rights, c.Changed = nil, true
	if err != nil {
		r.flags |= abi.MSG_CTRUNC
		return nil
	}
	var body []byte
	for _, fd := range fds {
		body = binary.LittleEndian.AppendUint32(body, uint32(fd))
	}
	r.addControl(abi.SOL_SOCKET, abi.SCM_RIGHTS, body)
	return nil
}

func (r *receiving) receiveChunk(c *Call, flags uint32) error {
	d, got := &r.delivery, &r.taken
	if !d.begun {
		if err := r.take(c, flags); err != nil || !d.begun {
			return err
		}
	}
	if got.Stream { // a datagram that cannot be stored fails the call, and is lost
		if err := r.deliver(c, flags); err != nil {
			return err
		}
	}
	count := d.stored()
	if got.Discarded {
		r.left.pass(got.Length)
	} else if got.Length > d.size {
		r.flags |= abi.MSG_TRUNC
	}
	if got.Urgent {
		r.flags |= abi.MSG_OOB
	}
	if got.Bounced {
		r.flags |= abi.MSG_ERRQUEUE
	} else if flags&abi.MSG_TRUNC != 0 && !d.failed() {
		count = got.Length
	}
	r.finished = !wantsAll(flags) || !got.Stream || count == 0 || len(r.left) == 0 || len(got.Rights) > 0 || d.failed()
	r.last, r.done, r.room, r.taken, r.delivery = *got, r.done+count, 0, socket.Received{}, delivery{}
	return nil
}

func wantsAll(flags uint32) bool { return flags&(abi.MSG_WAITALL|abi.MSG_PEEK) == abi.MSG_WAITALL }

// deliver gives a stream back what cannot be stored. If that is all, the descriptors go back too, and it fails with EFAULT.
func (r *receiving) deliver(c *Call, flags uint32) error {
	d, got := &r.delivery, &r.taken
	if err := d.finish(c, r.cap); err != nil || !d.failed() {
		return err
	}
	back := socket.Unreceive{Bytes: d.unstored, Sender: got.Sender}
	if d.stored() == 0 {
		back.Rights = got.Rights
	}
	var err error
	peeked := flags&abi.MSG_PEEK != 0
	if !peeked {
		if err = d.giveBack(c, r.cap, back); err == node.ErrWait {
			return err
		}
	}
	if peeked || err != nil {
		caps.Discard(c.Node, back.Rights)
	}
	if d.stored() == 0 {
		got.Rights = nil
		return abi.EFAULT
	}
	return nil
}

// take receives no more than the guest has room for, so a bad address loses nothing of a stream. It begins a delivery, unless
// it must be called again.
func (r *receiving) take(c *Call, flags uint32) error {
	if !c.Ask.Begun() {
		// Linux finds a bad address only when it has a byte to store, unless that is beyond all memory.
		if err := r.left.probe(c, &r.room, caps.MaxTransfer); err != nil && (err != abi.EFAULT || r.left[0].addr >= vm.Top) {
			return err
		}
	}
	if wantsAll(flags) && !c.Ask.Begun() && !c.Thread.Process.Solitary() {
		if err := c.holdOpen(r.cap); err != nil {
			return err
		}
	}
	hold, err := r.left.needsHold(c, r.room)
	if err != nil {
		return err
	}
	size := r.left.size(caps.MaxTransfer)
	op := &socket.Receive{Size: size, Unwritable: size - r.room, Flags: flags, Continued: r.done > 0, FailureFirst: r.failureFirst && r.done == 0, Hold: hold}
	got, err := caps.DoCap[socket.Received](c.Task, &c.Ask, r.cap, op)
	if err != nil {
		return err
	}
	if got.Stream && got.Length == 0 && size > 0 { // the buffer may have been mapped during the wait
		if err := r.left.probe(c, &r.room, caps.MaxTransfer); err != nil {
			return err
		}
		c.Ask = node.Ask{}
		return nil
	}
	r.left.scatter(c, got.Bytes)
	r.delivery.begin(len(got.Bytes), got.Held)
	got.Bytes, c.Ask = nil, node.Ask{}
	r.taken = got
	return nil
}

// trim adds what the socket has asked to be told, and closes the descriptors for which there is then no room.
func (r *receiving) trim(c *Call, sender socket.Identity) {
	r.trimmed = true
	for _, control := range r.last.Controls {
		r.addControl(control.Kind.Level, control.Kind.Name, control.Body)
	}
	if r.last.Sender.PID != 0 {
		r.addControl(abi.SOL_SOCKET, abi.SCM_CREDENTIALS, sender.Bytes())
	}
	fit := max(r.controlRoom()-abi.CmsghdrSize, 0) / 4
	if fit < len(r.last.Rights) {
		r.dropRights(c, fit)
	}
}

func (r *receiving) dropRights(c *Call, keep int) {
	caps.Discard(c.Node, r.last.Rights[keep:])
	r.last.Rights, r.flags = r.last.Rights[:keep], r.flags|abi.MSG_CTRUNC
}

func (r *receiving) controlRoom() int { return r.controlSize - len(r.control) }

// addControl cuts a message short if only its header fits whole, as Linux does.
func (r *receiving) addControl(level, kind int, body []byte) {
	length, room, le := abi.CmsghdrSize+len(body), r.controlRoom(), binary.LittleEndian
	if length > room {
		r.flags |= abi.MSG_CTRUNC
		if room < abi.CmsghdrSize {
			return
		}
		length, body = room, body[:room-abi.CmsghdrSize]
	}
	r.control = le.AppendUint32(le.AppendUint32(le.AppendUint64(r.control, uint64(length)), uint32(level)), uint32(kind))
	r.control = append(append(r.control, body...), make([]byte, min(controlSpace(length), room)-length)...)
}

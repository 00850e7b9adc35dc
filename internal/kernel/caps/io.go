package caps

import (
	"math"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() {
	codec.Register((*Read)(nil), Data{}, PutBack{}, (*Write)(nil), Broken{}, (*Refuse)(nil), ReadAnyway{}, (*Seek)(nil), ErrOverLimit)
}

// Position says where a Read or Write happens. The zero Position is the description's own offset,
// which then moves on.
type Position struct {
	Explicit bool
	Offset   int64
}

// A transfer is what Read and Write have in common: a run of calls of the File.
type transfer struct {
	begun bool
	holds bool // the description's offset
	call  Call
}

func (x *transfer) begin(t *node.Task, d *Description, need Rights, at Position, flags uint32, size int) error {
	if x.begun {
		return nil
	}
	_, sized := d.File().(Sized)
	if err := d.admit(need, at, sized); err != nil {
		return err
	}
	if x.holds = sized && !at.Explicit; x.holds {
		if err := d.takeOffset(t, abi.ERESTARTSYS); err != nil {
			return err
		}
		at.Offset = d.Offset
	}
	if at.Offset > math.MaxInt64-int64(size) {
		d.Position.Unlock(t)
		return abi.EINVAL
	}
	x.begun, x.call = true, Call{Flags: d.Flags | flags, Offset: at.Offset, AtRootOffset: x.holds && !d.Cap.Derived}
	return nil
}

// LockOffset is Position.Lock. It wakes those who Watch, since whoever has the offset may be keeping it only until it is wanted.
func (d *Description) LockOffset(t *node.Task) error {
	waiting := d.Position.Waiting()
	err := d.Position.Lock(t)
	if waiting == 0 && d.Position.Waiting() > 0 {
		d.changed.WakeAll()
	}
	return err
}

// takeOffset is LockOffset. If the file is Distant, whoever has the offset may keep it for ever, and so an
// interrupt ends the wait with the given error.
func (d *Description) takeOffset(t *node.Task, interrupted error) error {
	err := d.LockOffset(t)
	if _, distant := d.File().(Distant); err != nil && distant && t.Interrupted() {
		d.Position.Unlock(t)
		return interrupted
	}
	return err
}

// admit returns the errors of a read or write that Linux finds first, in its order.
func (d *Description) admit(need Rights, at Position, sized bool) error {
	switch {
	case at.Explicit && !sized:
		return abi.ESPIPE
	case !d.Cap.Rights.Has(need):
		return abi.EBADF
	}
	return nil
}

func (x *transfer) advance(t *node.Task, count int) {
	t.Node.Charge(count)
	x.call = Call{Flags: x.call.Flags, Offset: x.call.Offset + int64(count), AtRootOffset: x.call.AtRootOffset, Caller: x.call.Caller, Spliced: x.call.Spliced, Limit: x.call.Limit}
}

func (x *transfer) end(t *node.Task, d *Description, moved bool) {
	if x.holds && moved {
		d.Offset = x.call.Offset
	}
	d.Position.Unlock(t)
}

// Read is the Operation that reads up to MaxTransfer bytes. Its answer is Data.
type Read struct {
	At        Position
	Size      int
	Flags     uint32 // status flags for this call alone
	Caller    Caller
	Vector    bool      // it is a readv, which never reaches a File if it has no room
	Faults    bool      // as in Call
	Tentative Tentative // as in Call
	Hold      bool      // the answer may be Held
	Series    Series    // if it has a Rest, or the Read has Hold, the answer may be Unfinished
	Origin    *Origin   // if it is not nil, the answer may be ErrOverwritten

	transfer transfer
	long     bool // it has taken so much that it is probably a part of a long stream
}

func (r *Read) take(t *node.Task, d *Description) ([]byte, error) {
	file, call := d.File(), &r.transfer.call
	if t.From == t.Node.ID {
		return file.Read(t, call, r.Size)
	}
	flow, flows := file.(Flow)
	if !flows || call.Nonblocking() || !flow.ReadAhead().Settled() {
		return file.Read(t, call, r.Size)
	}
	data, err := file.Read(t, call, r.Size)
	if r.Hold && len(data) > 0 && !d.Cap.Derived {
		flow.ReadAhead().noteReader(d.Cap, t.From, r.Size)
	}
	return data, err
}

// Use implements User.
func (r *Read) Use() Use { return ReadUse(r.Hold && !r.long) }

// Data is what was read. Bytes are good only in the step that is given them.
type Data struct {
	Bytes []byte
	// Sized says that a further Read would not wait for a guest.
	Sized bool
	// Unfinished says that the Read's series keeps the description's offset. The caller must
	// see the series through, or send ReleaseOffset.
	Unfinished bool
	// Held says that the caller must send Release.
	Held bool
	// Next is the description's offset after the Read.
	Next int64
	// Origin is for the later Reads of a series, or nil.
	Origin *Origin
}

// Apply implements Operation.
func (r *Read) Apply(t *node.Task, d *Description) (any, error) {
	x := &r.transfer
	if err := x.begin(t, d, MayRead, r.At, r.Flags, r.Size); err != nil {
		return nil, err
	}
	var data []byte
	var origin *Origin
	var err error
	if r.Size > 0 {
		x.call.Caller, x.call.Faults, x.call.Hold, x.call.Tentative = r.Caller, r.Faults, r.Hold, r.Tentative
		x.call.Series = r.Series
		if data, err = r.take(t, d); err == node.ErrWait {
			return nil, err
		}
		if v := x.call.Version; v != nil && r.Origin != nil && !r.Origin.isOf(*v) {
			return nil, r.startAgain(t, d)
		} else if v != nil && !r.Series.Later {
			origin = &Origin{x.call.Offset, *v}
		}
		x.advance(t, len(data))
		r.long = len(data) >= abi.PIPE_BUF/2
		if r.Caller.TID != 0 && len(data) > 0 {
			if stream, ok := d.File().(Stream); ok {
				stream.ReadAhead().noteClient(d.Cap, r)
			}
		}
	} else if _, refuses := d.File().(Directory); refuses {
		err = abi.EISDIR
	} else if _, notifies := d.File().(Unmoved); notifies && !r.Vector { // it has a least size
		if _, err = d.File().Read(t, &x.call, 0); err == node.ErrWait {
			return nil, err
		}
	}
	_, endless := d.File().(Endless)
	held := r.Hold && len(data) > 0 && !endless
	if _, shared := d.File().(HostShared); r.Series.ID.Serial != 0 && !shared { // the host must see each chunk move the offset
		if x.endInSeries(t, d, r.Series.ID, len(data) > 0, held || !endless && r.Series.Rest > 0 && len(data) == r.Size) {
			return Data{Bytes: data, Sized: true, Unfinished: true, Next: d.Offset, Origin: origin}, nil
		}
	}
	stream, ok := d.File().(Awaiter)
	if held = held && (x.holds || ok && stream.Holding()); held {
		d.Hold(t.Node)
	}
	x.end(t, d, len(data) > 0)
	if err != nil && len(data) == 0 {
		return nil, err
	}
	_, sized := d.File().(Sized)
	return Data{Bytes: data, Sized: sized, Held: held, Next: d.Offset, Origin: origin}, nil
}

// PutBack is the Operation that undoes the end of a Read, whose bytes the caller could not store. It fails with EFAULT
// for a file that cannot take them back.
type PutBack struct {
	Bytes []byte
	// Next is where the Read left the description's offset, or 0 if it did not move that.
	Next int64
}

// Apply implements Operation.
func (p PutBack) Apply(t *node.Task, d *Description) (any, error) {
	if file, ok := d.File().(Awaiter); ok {
		return nil, file.PutBack(t, p.Bytes)
	} else if _, sized := d.File().(Sized); !sized {
		return nil, abi.EFAULT
	}
	if count := int64(len(p.Bytes)); d.Offset == p.Next && count <= p.Next { // or else a later call has moved it
		d.moveOffset(t.Node, d.Offset-count)
	}
	return nil, nil
}

// Write is the Operation that writes up to MaxTransfer bytes. Its answer is how many it wrote, an int,
// which is all of them unless an error stopped it part of the way, or the File took no more.
type Write struct {
	At        Position
	Bytes     []byte
	Flags     uint32 // status flags for this call alone
	Caller    Caller
	Limit     SizeLimit
	Once      bool // stop as soon as the File has taken some
	Spliced   bool
	Packets   []Span // as in Call, and only with Once
	Series    Series // if it has a Rest, the answer may be Unfinished
	MayBreak  bool   // the answer may be Broken
	Continues bool   // it is a later chunk
	Faults    bool   // as in Call
	Vector    bool   // it is a writev, which never reaches a File if it has no bytes

	transfer transfer
	written  int
}

// Use implements User.
func (w *Write) Use() Use { return WriteUse(len(w.Bytes)) }

// AskedBy implements Asker.
func (w *Write) AskedBy() int32 { return w.Caller.TID }

// Broken is the answer to a Write whose pipe lost its last reader part of the way. Linux sends SIGPIPE
// for that, though not if it was a socket.
type Broken struct{ Written int }

// Apply implements Operation.
func (w *Write) Apply(t *node.Task, d *Description) (any, error) {
	x := &w.transfer
	if err := x.begin(t, d, MayWrite, w.At, w.Flags, len(w.Bytes)); err != nil {
		return nil, err
	}
	var err error
	x.call.Caller, x.call.Spliced, x.call.Limit, x.call.Series = w.Caller, w.Spliced, w.Limit, w.Series
	if file, ok := d.File().(Framed); ok && len(w.Bytes) == 0 && !w.Vector {
		return 0, file.WriteEmpty(t, &x.call)
	} else if file, ok := d.File().(Blind); ok && len(w.Bytes) == 0 && !w.Vector {
		x.end(t, d, false)
		return file.WriteUnseen(0)
	}
	for err == nil && w.written < len(w.Bytes) && !(w.Once && w.written > 0) {
		var count int
		x.call.Continues, x.call.Faults, x.call.Packets = w.Continues || w.written > 0, w.Faults, w.Packets
		count, err = d.File().Write(t, &x.call, w.Bytes[w.written:])
		if err == node.ErrWait {
			return nil, err
		}
		if err != nil || count == 0 { // /proc/PID/mem takes nothing once its process has ended
			break
		}
		x.advance(t, count)
		w.written += count
	}
	if w.Series.ID.Serial != 0 {
		if unfinished := w.endInSeries(t, d); unfinished != nil {
			return unfinished, nil
		}
	}
	x.end(t, d, w.written > 0)
	if err != nil && w.written == 0 {
		return nil, err
	}
	if err == abi.EPIPE && w.MayBreak {
		if _, socket := d.File().(Framed); !socket {
			return Broken{w.written}, nil
		}
	}
	return w.written, nil
}

// Refuse is the Operation that stands in for a Read or Write whose arguments are bad. It moves nothing, and
// fails with Errno unless Linux would have found something else first.
type Refuse struct {
	Need  Rights
	At    Position
	Errno abi.Errno
	Flags uint32 // status flags for this call alone
	// Late says that Linux notices only when it has a byte to store. So at the end of a file there is no error,
	// and an empty pipe is waited for.
	Late bool
	// Unseen is the size of a write whose bytes are at a bad address. A Blind file may take it, and the answer is then that count.
	Unseen int

	begun bool
	call  Call
}

// ReadAnyway is the error of a late Refuse for a file from which Linux takes the data before it looks at the buffer,
// such as a terminal or an eventfd. The read is to be made, and what it takes is lost.
type ReadAnyway struct{}

func (ReadAnyway) Error() string { return "the file is read whatever the buffer" }

// Apply implements Operation.
func (r *Refuse) Apply(t *node.Task, d *Description) (any, error) {
	_, sized := d.File().(Sized)
	if err := d.admit(r.Need, r.At, sized); err != nil {
		return nil, err
	}
	if file, ok := d.File().(Blind); ok && r.Unseen > 0 {
		return file.WriteUnseen(r.Unseen)
	}
	if r.Late && sized {
		if !r.At.Explicit {
			r.At = Position{true, d.Offset}
		}
		r.call.Flags, r.call.Offset = d.Flags, min(r.At.Offset, math.MaxInt64-1)
		if b, err := d.File().Read(t, &r.call, 1); err != nil || len(b) == 0 {
			return nil, err
		}
	}
	if file, ok := d.File().(Awaiter); ok && r.Late {
		if !r.begun { // a Read, too, goes by the flags that it began with
			r.begun, r.call.Flags = true, d.Flags|r.Flags
		}
		if some, err := file.Await(t, &r.call); !some {
			return nil, err
		}
	} else if r.Late && !sized {
		return nil, ReadAnyway{}
	}
	return nil, r.Errno
}

// Seek is the Operation of lseek. Its answer is the new offset, an int64.
type Seek struct {
	Offset int64
	Whence int
	// EndsCopy says that it moves the offset past what a splice or the like has copied. That cannot be begun again after a
	// signal. So it does not wait for the reader of a Distant file, as on Linux it waits for none.
	EndsCopy bool

	call Call
}

// Apply implements Operation.
func (s *Seek) Apply(t *node.Task, d *Description) (any, error) {
	file, sized := d.File().(Sized)
	_, endless := file.(Endless)
	_, unmoved := d.File().(Unmoved)
	_, distant := file.(Distant)
	_, lazy := file.(LazilyShared)
	if _, shared := file.(HostShared); shared && !lazy { // it must hear of every seek
		distant = false
	}
	switch {
	case s.Whence < abi.SEEK_SET || s.Whence > abi.SEEK_HOLE:
		return nil, abi.EINVAL
	case endless || unmoved:
		return int64(0), nil
	case !sized:
		return nil, abi.ESPIPE
	case distant && s.Whence == abi.SEEK_CUR && s.Offset == 0 && d.Position.Busy() && !d.Position.Queued(t):
		return d.Offset, nil // many programs ask as they start, and must not wait for a reader
	case distant && s.EndsCopy && d.Position.Busy() && !d.Position.Queued(t):
		d.moveOffset(t.Node, s.Offset)
		return d.Offset, nil
	}
	if err := d.takeOffset(t, abi.ERESTARTNOINTR); err != nil {
		return nil, err
	}
	offset, err := s.target(t, d, file)
	if err == node.ErrWait {
		return nil, err
	}
	if d.Position.Unlock(t); err == abi.ERESTARTNOINTR && distant && s.EndsCopy {
		d.moveOffset(t.Node, s.Offset)
		return d.Offset, nil
	} else if err != nil {
		return nil, err
	}
	if offset < 0 { // or it overflowed
		return nil, abi.EINVAL
	}
	d.Offset = offset
	return offset, nil
}

func (d *Description) moveOffset(n *node.Node, offset int64) {
	d.Offset = offset
	if file, lazy := d.File().(LazilyShared); lazy && !d.Cap.Derived {
		file.OffsetMoved(n, offset)
	}
}

func (s *Seek) target(t *node.Task, d *Description, file Sized) (int64, error) {
	if shared, isShared := file.(HostShared); isShared && !d.Cap.Derived {
		return shared.SeekOnHost(t, &s.call, s.Offset, s.Whence)
	} else if s.Whence < abi.SEEK_END {
		return SeekTarget(s.Offset, s.Whence, d.Offset, 0)
	} else if sparse, ok := file.(Sparse); ok && s.Whence != abi.SEEK_END {
		return sparse.SeekHole(t, &s.call, s.Offset, s.Whence == abi.SEEK_HOLE)
	}
	size, err := file.Size(t, &s.call)
	if err != nil {
		return 0, err
	}
	return SeekTarget(s.Offset, s.Whence, d.Offset, size)
}

// SeekTarget is where lseek goes from a position, in a file with no holes. It is negative if there is no such place.
func SeekTarget(offset int64, whence int, position, size int64) (int64, error) {
	switch {
	case whence == abi.SEEK_SET:
		return offset, nil
	case whence == abi.SEEK_CUR:
		return position + offset, nil
	case whence == abi.SEEK_END:
		return size + offset, nil
	case offset < 0 || offset >= size:
		return 0, abi.ENXIO
	case whence == abi.SEEK_DATA: // a file may always claim to have no holes
		return offset, nil
	}
	return size, nil
}

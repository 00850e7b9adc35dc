package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/sched"
	"rookery/internal/kernel/vm"
)

func init() {
	declare(
		Syscall{Name: "read", Run: transferCall(caps.MayRead, readChunk, formPlain), Reads: true},
		Syscall{Name: "readv", Run: transferCall(caps.MayRead, readChunk, formVector), Reads: true},
		Syscall{Name: "pread64", Run: transferCall(caps.MayRead, readChunk, formOffset), Reads: true},
		Syscall{Name: "preadv", Run: transferCall(caps.MayRead, readChunk, formVector|formOffset), Reads: true},
		Syscall{Name: "preadv2", Run: transferCall(caps.MayRead, readChunk, formVector|formOffset|formFlags), Reads: true},
		Syscall{Name: "write", Run: mayBeOutput(transferCall(caps.MayWrite, writeChunk, formPlain)), Writes: true},
		Syscall{Name: "writev", Run: mayBeOutput(transferCall(caps.MayWrite, writeChunk, formVector)), Writes: true},
		Syscall{Name: "pwrite64", Run: transferCall(caps.MayWrite, writeChunk, formOffset), Writes: true},
		Syscall{Name: "pwritev", Run: transferCall(caps.MayWrite, writeChunk, formVector|formOffset), Writes: true},
		Syscall{Name: "pwritev2", Run: transferCall(caps.MayWrite, writeChunk, formVector|formOffset|formFlags), Writes: true},
	)
}

// A transferForm says which arguments a read or write has.
type transferForm uint8

const (
	formPlain  transferForm = 0
	formVector transferForm = 1 << iota
	formOffset
	formFlags
)

// A transfer is a read or write of any size, done in chunks of at most caps.MaxTransfer.
type transfer struct {
	cap    caps.Cap // zero until the arguments have been read
	left   buffers
	at     caps.Position
	flags  uint32
	vector bool
	caller caps.Caller
	limit  caps.SizeLimit
	done   int

	room int    // of a read: how much of this chunk's memory is known to be writable
	data []byte // of a write: this chunk

	// exposed says that it has several chunks, and that another thread could close the descriptor between them.
	exposed bool
	long    *longWrite // if it is to a file, and has several chunks
	reading longRead

	delivery delivery  // of a read: this chunk
	got      caps.Data // likewise, without its bytes

	refusal *caps.Refuse // if the arguments are bad
	doomed  bool         // after caps.ReadAnyway
}

var transferState = stateOf[transfer]()

var reads = node.NewScratch[caps.Read]()

// A chunkMover moves the next chunk, and says how many bytes that was and whether to go on.
type chunkMover func(c *Call, x *transfer) (count int, more bool, err error)

func transferCall(need caps.Rights, move chunkMover, form transferForm) handler {
	return func(c *Call) (uint64, error) {
		x := transferState(c)
		if x.cap.Serial == 0 {
			if err := x.begin(c, need, form); err != nil {
				return 0, err
			}
		}
		for x.refusal == nil {
			if x.long != nil && x.long.ended {
				return x.endLong(c)
			} else if x.reading.ended {
				return x.releaseOffset(c, x.reading.id, x.reading.failure)
			}
			count, more, err := move(c, x)
			if err == node.ErrWait {
				return 0, err
			} else if err == caps.ErrOverwritten {
				x.readAgain(c)
				continue
			} else if !more {
				x.reading.letWritersIn(c)
			}
			if err == abi.EFAULT && x.done == 0 && x.reading.alone == nil && !c.Ask.Begun() && !x.delivery.failed() {
				late := need == caps.MayRead && x.left[0].addr < vm.Top
				x.refusal = &caps.Refuse{Need: need, At: x.at, Errno: abi.EFAULT, Flags: x.flags, Late: late}
				if x.left[0].addr < vm.Top && x.at.Offset+int64(x.left.size(abi.MAX_RW_COUNT)) < 0 {
					x.refusal.Errno, x.refusal.Late = abi.EINVAL, false
				} else if need == caps.MayWrite && x.left[0].addr < vm.Top {
					x.refusal.Unseen = x.left.size(abi.MAX_RW_COUNT)
				}
				break
			}
			sched.NoteTransfer(c.Thread, x.cap, need == caps.MayRead, count)
			x.done, x.at.Offset = x.done+count, x.at.Offset+int64(count)
			if !more && x.long != nil && x.long.unfinished != nil {
				x.long.end(c)
				continue
			} else if !more && x.reading.holdsOffset {
				x.reading.ended, x.reading.failure, c.Ask = true, err, node.Ask{}
				continue
			} else if len(x.data) > 0 && c.cutShort(x.done, err) {
				return uint64(x.done), errCutShort
			} else if !more {
				return partial(x.done, c.heedSizeLimit(x.done, err))
			}
			if err := nextChunk(c, x.done); err != nil {
				return 0, err
			}
		}
		return x.refuse(c)
	}
}

// refuse ends a transfer whose arguments are bad. If it has waited for data, the buffer may have been mapped
// meanwhile, and then the call starts again.
func (x *transfer) refuse(c *Call) (uint64, error) {
	answer, err := caps.DoCap[any](c.Task, &c.Ask, x.cap, x.refusal)
	if _, anyway := err.(caps.ReadAnyway); anyway {
		x.room, x.doomed = x.left.size(caps.MaxTransfer), true
	} else if err != abi.EFAULT || !x.refusal.Late {
		count, _ := answer.(int)
		wrote(c, x.cap, 0, err)
		return uint64(count), err
	} else if err := x.left.probe(c, &x.room, caps.MaxTransfer); err != nil {
		return 0, err
	}
	x.refusal, c.Ask = nil, node.Ask{}
	return 0, c.Task.WakeAt(c.Node.Now() + 1)
}

// partial is the result of a call that has moved some bytes, and may then have met an error.
func partial(done int, err error) (uint64, error) {
	if done > 0 {
		return uint64(done), nil
	}
	return 0, err
}

// sizeLimit returns RLIMIT_FSIZE. It may have to wait.
func (c *Call) sizeLimit() (caps.SizeLimit, error) {
	bytes, err := c.Thread.Process.FileSizeLimit(c.Task)
	return caps.LimitSize(bytes), err
}

// heedSizeLimit turns caps.ErrOverLimit into EFBIG, and sends SIGXFSZ for it unless some bytes have been written.
func (c *Call) heedSizeLimit(done int, err error) error {
	if err != caps.ErrOverLimit {
		return err
	}
	if done == 0 {
		c.Raise(abi.SIGXFSZ)
	}
	return abi.EFBIG
}

// nextChunk readies the call's Ask. Now and then it lets the kernel get on with other things first.
func nextChunk(c *Call, done int) error {
	c.Ask = node.Ask{}
	if done/caps.MaxTransfer%64 == 0 {
		return c.Task.WakeAt(c.Node.Now() + 1)
	}
	return nil
}

func (x *transfer) begin(c *Call, need caps.Rights, form transferForm) error {
	if offset := int64(c.Args[3]); form&formOffset != 0 && (form&formFlags == 0 || offset != -1) {
		if offset < 0 {
			return abi.EINVAL
		}
		x.at = caps.Position{Explicit: true, Offset: offset}
	}
	c.Thread.Plans.FileCalls++
	if err := c.summon(); err != nil {
		return err
	}
	named, err := c.Files().Lookup(c.Task, c.Int(0))
	if err == nil && !named.Rights.Has(caps.MayMap) { // no terminal can be mapped
		x.caller, err = c.jobControl()
	} else if err == nil && need == caps.MayWrite {
		x.caller.Credentials = c.Thread.Credentials
		x.limit, err = c.sizeLimit()
	}
	if err != nil {
		return err
	}
	if err = x.load(c, form); err == node.ErrWait {
		return err
	} else if err != nil {
		x.refusal = &caps.Refuse{Need: need, At: x.at, Errno: err.(abi.Errno)}
	}
	x.cap, x.exposed = named, !c.Thread.Process.Solitary() && x.left.size(caps.MaxTransfer+1) > caps.MaxTransfer
	return nil
}

// load reads the buffers and the flags.
func (x *transfer) load(c *Call, form transferForm) (err error) {
	if x.vector = form&formVector != 0; x.vector {
		x.left, err = c.loadBuffers(c.Args[1], uint64(uint32(c.Args[2])))
	} else {
		x.left, err = oneBuffer(c.Args[1], c.Args[2])
	}
	if err == nil && form&formFlags != 0 && len(x.left) > 0 {
		x.flags, err = transferFlags(c.Int(5))
	}
	return err
}

func transferFlags(rwf int) (flags uint32, err error) {
	if rwf&^(abi.RWF_HIPRI|abi.RWF_DSYNC|abi.RWF_SYNC|abi.RWF_NOWAIT|abi.RWF_APPEND) != 0 {
		return 0, abi.EOPNOTSUPP
	}
	if rwf&abi.RWF_NOWAIT != 0 {
		flags |= abi.O_NONBLOCK
	}
	if rwf&abi.RWF_APPEND != 0 {
		flags |= abi.O_APPEND
	}
	return flags, nil
}

func readChunk(c *Call, x *transfer) (int, bool, error) {
	d := &x.delivery
	if !d.begun {
		if err := x.take(c); err != nil {
			return 0, false, err
		}
	}
	if err := d.finish(c, x.cap); err != nil {
		return 0, false, err
	}
	if !d.failed() {
		d.begun = false
		return d.size, x.got.Sized && d.size == caps.MaxTransfer && len(x.left) > 0, nil
	}
	err := d.giveBack(c, x.cap, caps.PutBack{Bytes: d.unstored, Next: x.got.Next})
	if err == node.ErrWait {
		return 0, false, err
	} else if err != nil && !x.got.Sized { // a part must not pass for a whole record
		return 0, false, abi.EFAULT
	}
	return d.stored(), false, abi.EFAULT
}

// take reads no more from the file than the guest has room for, so a bad address loses nothing.
func (x *transfer) take(c *Call) error {
	if err := x.reading.awaitFile(c); err != nil {
		return err
	}
	if x.done > 0 && !c.Ask.Begun() && c.Task.Killed() {
		return abi.EINTR
	} else if x.done > 0 && !c.Ask.Begun() && x.reading.alone == nil { // or else the file's writers would wait too
		if err := c.Thread.AwaitMemory(); err != nil {
			return err
		}
	}
	if x.exposed && (x.cap.Rights.Has(caps.MayMap) || x.done > 0) { // a stream is read in one chunk
		if err := c.holdOpen(x.cap); err != nil {
			return err
		}
	}
	if !c.Ask.Begun() && x.cap.Rights.Has(caps.MayRead) {
		if err := x.left.probe(c, &x.room, caps.MaxTransfer); err != nil {
			return err
		}
	}
	hold, err := x.left.needsHold(c, x.room)
	if err != nil {
		return err
	}
	hold = hold && !x.left.takesAtOnce(c, min(x.room, caps.OnLoan(c.Node, x.cap)))
	faults := x.doomed || x.room < x.left.size(caps.MaxTransfer)
	read := caps.Read{At: x.at, Size: x.room, Flags: x.flags, Caller: x.caller, Vector: x.vector, Faults: faults, Hold: hold, Series: x.readSeries(c), Origin: x.reading.origin}
	data, err := caps.DoRead(c.Task, &c.Ask, x.cap, reads.New(c.Task, read))
	if err == abi.EKEYREVOKED {
		x.cap.NoteRevoked(c.Node)
	} else if wanted, ok := err.(proc.SignalsWanted); ok {
		data.Bytes, err = readSignal(c, x.cap, wanted)
	}
	if err != nil {
		return err
	}
	x.noteOrigin(&data)
	x.left.scatter(c, data.Bytes)
	count := len(data.Bytes)
	x.delivery.begin(count, data.Held)
	x.room, c.Ask, data.Bytes = 0, node.Ask{}, nil // the bytes were good only in this step
	if x.at.Explicit && !x.reading.holdsOffset {
		data.Next = 0 // it has not moved the offset
	}
	if x.reading.holdsOffset = data.Unfinished; data.Unfinished {
		x.at = caps.Position{Explicit: true, Offset: data.Next - int64(count)}
	}
	x.got = data
	return nil
}

func writeChunk(c *Call, x *transfer) (int, bool, error) {
	if x.exposed {
		if err := c.holdOpen(x.cap); err != nil {
			return 0, false, err
		}
	}
	if !c.Ask.Begun() && x.cap.Rights.Has(caps.MayWrite) {
		if err := x.left.gather(c, &x.data, caps.MaxTransfer); err == node.ErrWait || err != nil && len(x.data) == 0 {
			return 0, false, err
		}
	}
	write := &caps.Write{At: x.at, Bytes: x.data, Flags: x.flags, Caller: x.caller, Limit: x.limit, MayBreak: true, Continues: x.done > 0, Vector: x.vector}
	write.Series.Later = x.done > 0
	write.Faults = len(x.data) < caps.MaxTransfer && len(x.left) > 0
	if len(x.data) == caps.MaxTransfer && x.cap.Rights.Has(caps.MayMap) {
		write.Series.Rest = x.left.size(abi.MAX_RW_COUNT)
	}
	if x.long == nil && write.Series.Rest > 0 {
		x.long = &longWrite{id: c.Node.NewName()}
	}
	if x.long != nil {
		write.Series.ID = x.long.id
	}
	answer, err := caps.DoCap[any](c.Task, &c.Ask, x.cap, write)
	count := countWritten(c, x.cap, answer, err)
	if err == nil && x.long != nil {
		x.noteChunk(answer)
	}
	if err != nil {
		return 0, false, err
	}
	x.data = unsent(x.data, count)
	return count, count == caps.MaxTransfer && len(x.left) > 0, nil
}

// unsent drops the front of a chunk, and keeps its memory for the next.
func unsent(data []byte, sent int) []byte { return data[:copy(data, data[min(sent, len(data)):])] }

func writeTo(c *Call, ask *node.Ask, to caps.Cap, write *caps.Write) (int, error) {
	answer, err := caps.DoCap[any](c.Task, ask, to, write)
	return countWritten(c, to, answer, err), err
}

// countWritten takes in the answer to a caps.Write.
func countWritten(c *Call, to caps.Cap, answer any, err error) int {
	count, _ := answer.(int)
	if _, ok := answer.(*caps.Unfinished); ok {
		count = caps.MaxTransfer
	} else if broken, ok := answer.(caps.Broken); ok {
		count = broken.Written
		c.Raise(abi.SIGPIPE)
	}
	wrote(c, to, count, err)
	return count
}

// wrote does what follows for the caller from a write.
func wrote(c *Call, to caps.Cap, count int, err error) {
	if err == abi.EPIPE {
		c.Raise(abi.SIGPIPE)
	}
	// What can be mapped is a file, and not a pipe or a terminal.
	c.Changed = c.Changed || count > 0 && to.Rights.Has(caps.MayMap)
}

// mayBeOutput is for a write that the host may act on, by moving a file of a live folder that the caller has just opened.
func mayBeOutput(write handler) handler {
	return func(c *Call) (uint64, error) {
		if fd := c.Int(0); fd == 1 || fd == 2 {
			fs.TellBeforeOutput(c.Node)
		}
		return write(c)
	}
}

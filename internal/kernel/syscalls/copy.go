package syscalls

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() {
	declare(
		Syscall{Name: "sendfile", Run: sysSendfile, Reads: true, Writes: true},
		Syscall{Name: "copy_file_range", Run: sysCopyFileRange, Reads: true, Writes: true},
		Syscall{Name: "splice", Run: sysSplice, Gap: "cannot read a terminal"},
	)
}

// A copier moves bytes from one descriptor to another.
//
// It reads a file at explicit offsets, and moves the file's own offset at the end, so that a short
// write loses nothing. A stream has no offsets, and is spliced at its home: see ipc.Splice.
type copier struct {
	in, out copyEnd
	checked bool
	limit   caps.SizeLimit
	size    uint64 // how many bytes to copy, at most
	exposed bool   // as a transfer may be
	done    int
	data    []byte // read and not yet written
	stopped bool
	err     error
}

type copyEnd struct {
	cap          caps.Cap
	pointer      uint64 // to the guest's offset, if it gave one
	at           caps.Position
	stat         abi.Stat
	status       caps.Status
	asks         [3]node.Ask
	offsetLoaded bool
}

var copierState = stateOf[copier]()

func (e *copyEnd) is(kind uint32) bool { return e.stat.Mode&abi.S_IFMT == kind }
func (e *copyEnd) isPipe() bool        { return e.is(abi.S_IFIFO) && !e.status.Sized }
func (e *copyEnd) stream() bool        { return e.isPipe() || e.is(abi.S_IFSOCK) }
func (e *copyEnd) appends() bool       { return e.status.Flags&abi.O_APPEND != 0 }

// positioned reports whether it is read at offsets. A job's stdin may be even while it calls itself a pipe.
func (e *copyEnd) positioned() bool { return e.is(abi.S_IFREG) || e.is(abi.S_IFIFO) && e.status.Sized }

// rereadable reports whether bytes that were read from it and could not be written are not missed.
func (e *copyEnd) rereadable() bool {
	return e.positioned() || e.is(abi.S_IFCHR) && fs.Inexhaustible(e.stat.Rdev)
}

func (e *copyEnd) sameFile(other *copyEnd) bool {
	return e.is(abi.S_IFREG) && e.stat.Dev == other.stat.Dev && e.stat.Ino == other.stat.Ino
}

// rest is how many bytes a file had beyond start, when the call began.
func (e *copyEnd) rest() uint64 { return uint64(max(0, e.stat.Size-e.start())) }

// start is where the copy begins.
func (e *copyEnd) start() int64 {
	if e.pointer != 0 {
		return e.at.Offset
	}
	return e.status.Offset
}

func (e *copyEnd) open(c *Call, fd int, pointer uint64) (err error) {
	if !e.offsetLoaded {
		if e.cap, err = c.Files().Lookup(c.Task, fd); err != nil {
			return err
		}
		if e.pointer, e.at.Explicit = pointer, pointer != 0; pointer != 0 {
			if err = c.Load(pointer, &e.at.Offset); err != nil {
				return err
			}
		}
		e.offsetLoaded = true
	}
	if e.stat, err = caps.DoCap[abi.Stat](c.Task, &e.asks[0], e.cap, caps.StatForCopy()); err != nil {
		return err
	}
	e.status, err = caps.DoCap[caps.Status](c.Task, &e.asks[1], e.cap, caps.Describe{})
	if err == nil && e.status.HostShared && pointer == 0 {
		e.status.Offset, err = caps.DoCap[int64](c.Task, &e.asks[2], e.cap, &caps.Seek{Whence: abi.SEEK_CUR})
	}
	return err
}

// permitted reports whether the two descriptors were opened for the copy.
func permitted(in, out *copyEnd) bool {
	return in.cap.Rights.Has(caps.MayRead) && out.cap.Rights.Has(caps.MayWrite)
}

// copyArguments are those of all three calls.
type copyArguments struct {
	in, out             int
	inOffset, outOffset uint64
	size                uint64
	flags               uint32 // status flags for the end that is a pipe
	keep                bool   // the bytes stay in the stream that they come from
}

func sysSendfile(c *Call) (uint64, error) {
	a := copyArguments{in: c.Int(1), out: c.Int(0), inOffset: c.Args[2], size: c.Args[3]}
	return copyBetween(c, a, func(in, out *copyEnd) error {
		switch {
		case !in.cap.Rights.Has(caps.MayRead):
			return abi.EBADF
		case in.pointer != 0 && !in.status.Sized:
			return abi.ESPIPE
		case in.at.Offset < 0:
			return abi.EINVAL
		case !permitted(in, out):
			return abi.EBADF
		case out.is(abi.S_IFIFO) && (in.rereadable() || in.is(abi.S_IFSOCK)):
			return nil
		case !in.rereadable() || out.appends() || out.is(0): // as an eventfd is
			return abi.EINVAL
		}
		return nil
	})
}

func sysCopyFileRange(c *Call) (uint64, error) {
	a := copyArguments{in: c.Int(0), inOffset: c.Args[1], out: c.Int(2), outOffset: c.Args[3], size: c.Args[4]}
	return copyBetween(c, a, func(in, out *copyEnd) error {
		size := int64(min(a.size, in.rest()))
		overlap := in.start() < out.start()+size && out.start() < in.start()+size
		switch {
		case c.Int(5) != 0:
			return abi.EINVAL
		case in.is(abi.S_IFDIR) || out.is(abi.S_IFDIR):
			return abi.EISDIR
		case !in.is(abi.S_IFREG) || !out.is(abi.S_IFREG):
			return abi.EINVAL
		case !permitted(in, out) || out.appends():
			return abi.EBADF
		case uint64(in.start())+a.size < a.size || uint64(out.start())+a.size < a.size:
			return abi.EOVERFLOW
		case in.start() < 0 || out.start() < 0:
			return abi.EINVAL
		case out.start() >= fs.MaxSize:
			return abi.EFBIG
		case overlap && in.sameFile(out):
			return abi.EINVAL
		}
		return nil
	})
}

func sysSplice(c *Call) (uint64, error) {
	a := copyArguments{in: c.Int(0), inOffset: c.Args[1], out: c.Int(2), outOffset: c.Args[3], size: c.Args[4]}
	if a.size == 0 {
		return 0, nil
	}
	var err error
	if a.flags, err = spliceStatus(c.Int(5)); err != nil {
		return 0, err
	}
	return copyBetween(c, a, func(in, out *copyEnd) error {
		switch {
		case in.pointer != 0 && in.isPipe(), out.pointer != 0 && out.isPipe():
			return abi.ESPIPE
		case !permitted(in, out):
			return abi.EBADF
		case in.pointer != 0 && !in.status.Sized, out.pointer != 0 && !out.status.Sized, in.at.Offset < 0, out.at.Offset < 0:
			return abi.EINVAL
		case in.is(abi.S_IFIFO) && out.is(abi.S_IFREG) && !out.appends(), in.rereadable() && out.is(abi.S_IFIFO):
			return nil
		case in.is(abi.S_IFIFO) && (out.is(abi.S_IFCHR) || out.is(abi.S_IFSOCK)):
			return nil
		case in.stream() && out.stream() && (in.is(abi.S_IFIFO) || out.is(abi.S_IFIFO)) && in.stat != out.stat:
			return nil
		}
		return abi.EINVAL
	})
}

func copyBetween(c *Call, a copyArguments, check func(in, out *copyEnd) error) (uint64, error) {
	x := copierState(c)
	if !x.checked {
		if err := x.begin(c, a, check); err != nil {
			return 0, err
		}
	}
	for !x.stopped {
		more, err := x.moveChunk(c, a)
		if err == node.ErrWait {
			return 0, err
		}
		c.Ask, x.stopped, x.err = node.Ask{}, !more, err
		if more {
			if err := nextChunk(c, x.done); err != nil {
				return 0, err
			}
		}
	}
	if x.in.at.Explicit && x.in.pointer == 0 && x.done > 0 {
		seek := &caps.Seek{Offset: x.in.at.Offset, Whence: abi.SEEK_SET, EndsCopy: true}
		if _, err := caps.DoCap[int64](c.Task, &c.Ask, x.in.cap, seek); err == node.ErrWait {
			return 0, err
		}
	}
	for _, end := range [...]*copyEnd{&x.in, &x.out} {
		if end.pointer != 0 {
			c.Store(end.pointer, end.at.Offset)
		}
	}
	if len(x.data) > 0 && !x.out.is(abi.S_IFIFO) && c.cutShort(x.done, x.err) {
		x.stopped = false
		return uint64(x.done), errCutShort
	}
	return partial(x.done, c.heedSizeLimit(x.done, x.err))
}

func (x *copier) begin(c *Call, a copyArguments, check func(in, out *copyEnd) error) error {
	if err := x.in.open(c, a.in, a.inOffset); err != nil {
		return err
	}
	if err := x.out.open(c, a.out, a.outOffset); err != nil {
		return err
	}
	if err := check(&x.in, &x.out); err != nil {
		return err
	}
	limit, err := c.sizeLimit()
	if err != nil {
		return err
	}
	x.limit, x.size = limit, min(a.size, abi.MAX_RW_COUNT)
	if x.in.sameFile(&x.out) { // it must not go on to read what it has written
		x.size = min(x.size, x.in.rest())
	}
	several := x.size > caps.MaxTransfer && !x.out.is(abi.S_IFIFO) && (!x.in.is(abi.S_IFREG) || x.in.rest() > caps.MaxTransfer)
	x.exposed = several && !c.Thread.Process.Solitary()
	x.checked, x.in.at = true, caps.Position{Explicit: x.in.positioned(), Offset: x.in.start()}
	return nil
}

func (x *copier) splice(c *Call, a copyArguments, size int) error {
	op := &ipc.Splice{To: x.out.cap, At: x.out.at, Size: size, Flags: a.flags, Limit: x.limit, By: c.Thread.Credentials, Keep: a.keep, ToStream: !x.out.is(abi.S_IFREG)}
	count, err := caps.DoCap[int](c.Task, &c.Ask, x.in.cap, op)
	wrote(c, x.out.cap, count, err)
	x.done, x.out.at.Offset = count, x.out.at.Offset+int64(count)
	return err
}

func (x *copier) moveChunk(c *Call, a copyArguments) (more bool, err error) {
	size := int(min(x.size-uint64(x.done), caps.MaxTransfer))
	if x.in.stream() && size == 0 {
		return false, nil
	} else if x.in.stream() {
		return false, x.splice(c, a, size)
	}
	if err := c.guard(x.in.cap); err != nil { // bytes that have been read may wait long for room
		return false, err
	}
	if x.exposed {
		if err := cmp.Or(c.holdOpen(x.in.cap), c.holdOpen(x.out.cap)); err != nil {
			return false, err
		}
	}
	if len(x.data) == 0 {
		data, err := caps.DoCap[caps.Data](c.Task, &c.Ask, x.in.cap, &caps.Read{At: x.in.at, Size: size, Flags: a.flags})
		if err != nil || len(data.Bytes) == 0 {
			return false, err
		}
		x.data, c.Ask = slices.Clone(data.Bytes), node.Ask{}
	}
	// As on Linux, a copy into a pipe waits for some room, and not for all of it.
	write := &caps.Write{At: x.out.at, Bytes: x.data, Flags: a.flags, Limit: x.limit, Once: x.out.is(abi.S_IFIFO), Continues: x.done > 0}
	write.Caller.Credentials = c.Thread.Credentials
	count, err := writeTo(c, &c.Ask, x.out.cap, write)
	if err != nil {
		return false, err
	}
	x.in.at.Offset += int64(count)
	x.out.at.Offset += int64(count)
	x.done, x.data = x.done+count, x.data[count:]
	return len(x.data) == 0 && x.done%caps.MaxTransfer == 0 && !write.Once, nil
}

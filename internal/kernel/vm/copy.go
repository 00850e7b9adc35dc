package vm

import (
	"bytes"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// How a system call reads and writes guest memory. A read may have to wait, and a write never does.

// rest returns the bytes from addr to the end of its page, as a system call would use them.
func (x *Accessor) rest(addr uint64, access riscv.Access) ([]byte, error) {
	fetches := x.Fetches
	page, f, err := x.locate(addr, access)
	switch {
	case err != nil:
		return nil, x.failure(addr, err)
	case f != nil:
		x.Space.memory.modify(f)
	}
	x.noteCopy(addr, access, x.Fetches > fetches)
	return page[addr%PageSize:], nil
}

// failure turns the error of an access into a call's: ErrWait or EFAULT.
func (x *Accessor) failure(addr uint64, err error) error {
	if err == ErrUnmapped {
		err = x.grow(addr)
	}
	if err == node.ErrWait {
		return err
	}
	return abi.EFAULT
}

// Read fills buf, or returns ErrWait or EFAULT. For more than a few pages, use ReadSome.
func (x *Accessor) Read(addr uint64, buf []byte) error { return x.ReadFor(addr, buf, riscv.Read) }

// ReadFor is Read with the rights that an access needs: Read, or Execute.
func (x *Accessor) ReadFor(addr uint64, buf []byte, access riscv.Access) error {
	for len(buf) > 0 {
		from, err := x.rest(addr, access)
		if err != nil {
			return err
		}
		n := copy(buf, from)
		buf, addr = buf[n:], addr+uint64(n)
	}
	return nil
}

// ReadSome reads at least one byte, and as many more as it can without waiting, or fails.
func (x *Accessor) ReadSome(addr uint64, buf []byte) (int, error) {
	from, err := x.rest(addr, riscv.Read)
	if err != nil {
		return 0, err
	}
	done := copy(buf, from)
	for done < len(buf) {
		next, ok := x.Space.Resolve(addr+uint64(done), riscv.Read)
		if !ok {
			break
		}
		x.noteCopy(addr+uint64(done), riscv.Read, false)
		done += copy(buf[done:], next.Bytes[:])
	}
	x.task.Node.Charge(done)
	return done, nil
}

// String reads a C string of fewer than limit bytes. A longer one is ENAMETOOLONG.
func (x *Accessor) String(addr uint64, limit int) (string, error) {
	var text []byte
	for {
		from, err := x.rest(addr+uint64(len(text)), riscv.Read)
		if err != nil {
			return "", err
		}
		from = from[:min(len(from), limit-len(text))]
		if end := bytes.IndexByte(from, 0); end >= 0 {
			return string(text) + string(from[:end]), nil
		}
		if text = append(text, from...); len(text) == limit {
			return "", abi.ENAMETOOLONG
		}
	}
}

// Word returns four aligned bytes that this step may read and write atomically.
func (x *Accessor) Word(addr uint64) ([]byte, error) {
	to, err := x.rest(addr, riscv.Write)
	if err != nil {
		return nil, err
	}
	return to[:4], nil
}

// Writable returns nil if the range is mapped for writing, and is not beyond a file's end, so that data need not be consumed in vain.
// It may return ErrWait.
func (x *Accessor) Writable(addr, size uint64) error {
	if addr+size < addr {
		return abi.EFAULT
	}
	for end := addr + size; addr < end; {
		_, m, err := x.Space.mapping(x.task, addr, 0)
		if err == nil {
			err = x.Space.permit(x.task, m, riscv.Write)
		}
		if err == nil && !m.anonymous() {
			err = x.withinFile(m, min(end, m.End)-1)
		}
		if err != nil {
			return x.failure(addr, err)
		}
		addr = m.End
	}
	return nil
}

// Steady reports whether a range that is Writable stays so unless a thread of this space changes it. Anybody may cut a file
// short, or revoke a right. Its only error is ErrWait.
func (x *Accessor) Steady(addr, size uint64) (bool, error) {
	for end := addr + size; addr < end; {
		_, m, err := x.Space.mapping(x.task, addr, 0)
		if err == node.ErrWait {
			return false, err
		} else if err != nil || m.Source != nil && !m.Source.Transient && (m.Source.Object != (ObjectID{}) || m.Source.Right != nil) {
			return false, nil
		}
		addr = m.End
	}
	return true, nil
}

// withinFile fails if an address of a mapping is beyond its file's end. Away from the file's home, only asking for the page tells.
func (x *Accessor) withinFile(m *Mapping, addr uint64) error {
	if _, here := x.Space.Resolve(addr, riscv.Read); here {
		return nil
	}
	_, _, err := x.locateSource(m, addr, false)
	return err
}

type pendingWrite struct {
	addr uint64
	data []byte
}

// Write never waits. What it cannot do at once it keeps for Flush, which the thread goes through on
// its way back to the guest.
func (x *Accessor) Write(addr uint64, data []byte) {
	x.task.Node.Charge(len(data))
	for len(data) > 0 && len(x.writes) == 0 {
		to := x.local(addr)
		if to == nil {
			break
		}
		n := copy(to, data)
		data, addr = data[n:], addr+uint64(n)
	}
	if len(data) > 0 {
		x.writes = append(x.writes, pendingWrite{addr, slices.Clone(data)})
	}
}

// local returns the bytes from addr to the end of its page if it is private memory that can be written
// with no message, and otherwise nil.
func (x *Accessor) local(addr uint64) []byte {
	a := x.Space.arenaAt(addr)
	if a == nil {
		return nil
	}
	m := a.find(addr)
	if m == nil || !m.written || x.Space.permit(nil, m, riscv.Write) != nil {
		return nil
	}
	p := a.pages.pages.get(addr >> pageShift)
	if a.pages.modeOf(p) != owned || p.frame == nil && m.Source != nil && m.Source.Object != (ObjectID{}) {
		return nil
	}
	to, _ := x.rest(addr, riscv.Write)
	return to
}

// Flush finishes the writes. It returns ErrWait, then nil, or EFAULT if any could not be done.
func (x *Accessor) Flush() error {
	for len(x.writes) > 0 {
		if err := x.flushPage(); err == node.ErrWait {
			return err
		} else if err != nil {
			x.writes, x.failed = x.writes[1:], true
		}
	}
	x.writes = nil
	if x.failed {
		x.failed = false
		return abi.EFAULT
	}
	return nil
}

// FlushPrefix is Flush for a call that would give back what it cannot store. It stops at the first bad address, and returns
// the bytes of the writes from there on. Its only error is ErrWait.
func (x *Accessor) FlushPrefix() (unstored []byte, err error) {
	for len(x.writes) > 0 {
		if err := x.flushPage(); err == node.ErrWait {
			return nil, err
		} else if err != nil {
			break
		}
	}
	for _, w := range x.writes {
		unstored = append(unstored, w.data...)
	}
	x.writes = nil
	return unstored, nil
}

// flushPage does a page of the first write. If it fails, the write stays as it is.
func (x *Accessor) flushPage() error {
	w := &x.writes[0]
	to, err := x.rest(w.addr, riscv.Write)
	if err == node.ErrWait {
		return err
	}
	n := copy(to, w.data)
	if w.data, w.addr = w.data[n:], w.addr+uint64(n); len(w.data) == 0 {
		x.writes = x.writes[1:]
	}
	x.Unpin()
	return err
}

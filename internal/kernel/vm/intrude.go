package vm

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// An Intrusion is a debugger's read or write, at the root of a space. It stays
// within one page. A read, and a write to private memory, are made whatever the protection, as a breakpoint needs.
// The protection itself never changes.
type Intrusion struct {
	// Gently makes it heed the protection after all.
	Gently   bool
	accessor *Accessor
	addr     uint64
	data     []byte
	write    bool
	// privatizing is under way for a page that has never been writable.
	privatizing *Change
}

// The core can read a page that has any protection but none. A gentleRead needs PROT_READ itself, and a ForcedRead nothing.
// A forcedWrite needs PROT_WRITE only if the page is shared.
const (
	gentleRead  = riscv.Read | 1<<6
	ForcedRead  = riscv.Read | 1<<7
	forcedWrite = riscv.Write | 1<<7
)

// yieldsTo reports whether an access overrides the protection. None gets what mprotect could not give.
func (m *Mapping) yieldsTo(access riscv.Access) bool {
	return access == forcedWrite && m.written || access == ForcedRead && (m.Source == nil || !m.Source.denies(m.Shared, riscv.Read))
}

// Intrude prepares to write data at addr or, if there is none, to read up to size bytes.
func Intrude(s *Space, t *node.Task, addr, size uint64, data []byte) *Intrusion {
	in := &Intrusion{accessor: NewAccessor(s, t), addr: addr, data: data, write: len(data) > 0}
	if !in.write {
		in.data = make([]byte, min(size, PageSize-addr%PageSize))
	}
	s.Retain()
	return in
}

// Step returns the bytes, ErrWait or EFAULT.
func (in *Intrusion) Step() ([]byte, error) {
	x := in.accessor
	var err error
	switch {
	case in.write:
		err = in.store()
	case in.Gently:
		err = x.ReadFor(in.addr, in.data, gentleRead)
	default:
		err = x.ReadFor(in.addr, in.data, ForcedRead)
	}
	if err == node.ErrWait {
		x.Waiting()
		return nil, err
	}
	x.Unpin()
	x.Space.Release()
	return in.data, err
}

// store checks the mapping and writes in one step, so no change of the guest's can come between.
func (in *Intrusion) store() error {
	x, start, access := in.accessor, RoundDown(in.addr), forcedWrite
	if in.Gently {
		access = riscv.Write
	}
	if in.addr-start+uint64(len(in.data)) > PageSize {
		return abi.EFAULT
	}
	for {
		if in.privatizing != nil {
			if _, err := in.privatizing.Step(x.task, x.Space); err != nil {
				return err
			}
			in.privatizing = nil
		}
		_, f, err := x.locate(in.addr, access)
		if err == nil {
			copy(x.Space.memory.modify(f)[in.addr-start:], in.data)
			return nil
		}
		if err != ErrForbidden || in.Gently || !x.Space.arenaAt(start).find(start).needsPrivatizing() {
			return x.failure(in.addr, err)
		}
		in.privatizing = &Change{Action: privatize, Mapping: Mapping{Start: start, End: start + PageSize}}
	}
}

func (m *Mapping) needsPrivatizing() bool { return !m.Shared && !m.written }

// privatize lets the private pages of a range differ from their source. No other kernel has a copy of its mappings any more.
func (a *arena) privatize(start, end uint64) {
	first, last := a.isolate(start, end)
	for _, m := range a.mappings[first:last] {
		a.countCode(m, -1)
		m.written, m.holders = !m.Shared, nil
		a.countCode(m, 1)
	}
	a.join(last)
	a.join(first)
}

// A FileIntrusion is a debugger's read of a file that a space has mapped, at its root. It may be of any part of the file.
type FileIntrusion struct {
	// Device and Inode, if they are set, are those of the file to which the path leads. It may have been mapped by another.
	Device, Inode uint64
	accessor      *Accessor
	path          string
	offset        int64
	size          int
	listing       node.Round
	addr          uint64 // of a mapping, once one is found
}

// IntrudeOnFile prepares to read up to size bytes.
func IntrudeOnFile(s *Space, t *node.Task, path string, offset, size uint64) *FileIntrusion {
	const farthest, most = 1 << 40, 16 * PageSize
	s.Retain()
	return &FileIntrusion{accessor: NewAccessor(s, t), path: path, offset: int64(min(offset, farthest)), size: int(min(size, most))}
}

// Step returns the bytes, ErrWait or another error.
func (in *FileIntrusion) Step() ([]byte, error) {
	x := in.accessor
	data, err := in.read()
	if err == node.ErrWait {
		x.Waiting()
		return nil, err
	}
	x.Unpin()
	x.Space.Release()
	return data, err
}

func (in *FileIntrusion) read() ([]byte, error) {
	x := in.accessor
	if in.addr == 0 {
		all, err := x.Space.Mappings(x.task, &in.listing)
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(all, func(m Mapping) bool { return m.Source != nil && in.wants(m.Source) && m.Prot != 0 })
		if i < 0 {
			return nil, abi.ENOENT
		}
		in.addr, in.listing = all[i].Start, node.Round{}
	}
	source, _, err := x.SourceAt(in.addr)
	if err != nil {
		return nil, err
	} else if !in.wants(source) {
		return nil, abi.ENOENT
	}
	data := make([]byte, in.size)
	n, err := source.Peek(x.task, data, in.offset)
	return data[:n], err
}

func (in *FileIntrusion) wants(s *Source) bool {
	return s.Path == in.path || in.Inode != 0 && s.Device == in.Device && s.Inode == in.Inode
}

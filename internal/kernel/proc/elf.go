package proc

import (
	"bytes"
	"cmp"
	"fmt"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// LoadError says why a program cannot be started. A guest sees only Errno.
type LoadError struct {
	Errno  abi.Errno
	Reason string
	// Absent says that there is no such program, as opposed to no such loader or interpreter.
	Absent bool
	// Withheld says that Linux would have run it, so the user is to be told the Reason.
	Withheld bool
}

func (e *LoadError) Error() string { return e.Reason }
func (e *LoadError) Unwrap() error { return e.Errno }

// The parts of ELF that a loader needs. debug/elf is not used, because it is not meant for hostile
// files and cannot wait for a page in the middle of a read.
const (
	elfMagic       = "\x7fELF"
	elfHeaderSize  = 64
	elfSegmentSize = 56
	elfExecutable  = 2
	elfShared      = 3
	elfRISCV       = 243
	segmentLoad    = 1
	segmentInterp  = 3
	segmentStack   = 0x6474e551
	mostSegments   = 128
)

var machineNames = map[uint16]string{3: "x86", 40: "32-bit ARM", 62: "x86-64", 183: "ARM64", 21: "PowerPC", 22: "s390"}

// executable is a file that is being loaded.
type executable struct {
	fs.Program
	// pieces are what has been read of it. They are kept, since a grant may not last to the next step.
	pieces []piece
}

type piece struct {
	offset uint64
	data   []byte
	filled int
}

func (e *executable) corrupt(why string) error {
	return &LoadError{Errno: abi.ENOEXEC, Reason: fmt.Sprintf("%s is a corrupt ELF file: %s", e.Source.Path, why)}
}

// read returns a small part of the file. It may return ErrWait.
func (e *executable) read(t *node.Task, offset, size uint64) ([]byte, error) {
	if offset > uint64(e.Size) || size > uint64(e.Size)-offset {
		return nil, e.corrupt("it is cut short")
	}
	i := 0
	for i < len(e.pieces) && (e.pieces[i].offset != offset || uint64(len(e.pieces[i].data)) != size) {
		i++
	}
	if i == len(e.pieces) {
		e.pieces = append(e.pieces, piece{offset: offset, data: make([]byte, size)})
	}
	for p := &e.pieces[i]; p.filled < len(p.data); {
		n, err := e.Source.Read(t, p.data[p.filled:], int64(offset)+int64(p.filled))
		if err != nil {
			return nil, err
		}
		p.filled += n
	}
	return e.pieces[i].data, nil
}

// elfLayout is how an ELF file goes into memory, before it is given a base.
type elfLayout struct {
	movable              bool
	entry                uint64
	headers, headerCount uint64 // the address of the program headers
	interpreter          string
	segments             []segment
	start, end           uint64
	align                uint64 // the most that any segment asks for, and at least a page
	// stackProt is what the stack allows besides reading and writing. GCC's nested functions run there.
	stackProt riscv.Access
}

type segment struct {
	addr, offset, fileSize, size uint64
	prot                         riscv.Access
	// tail is the part of the last page that comes from the file, if zeros follow it there.
	tail []byte
}

// parse reads all that map needs. It may return ErrWait.
func (e *executable) parse(t *node.Task) (*elfLayout, error) {
	header, err := e.read(t, 0, elfHeaderSize)
	if err != nil {
		return nil, err
	}
	if err := e.checkHeader(header); err != nil {
		return nil, err
	}
	at := le.Uint64(header[32:])
	l := &elfLayout{
		movable: le.Uint16(header[16:]) == elfShared, entry: le.Uint64(header[24:]),
		headerCount: uint64(le.Uint16(header[56:])), start: vm.Top, align: vm.PageSize,
	}
	table, err := e.read(t, at, l.headerCount*elfSegmentSize)
	if err != nil {
		return nil, err
	}
	for ; len(table) > 0; table = table[elfSegmentSize:] {
		s := segment{
			offset: le.Uint64(table[8:]), addr: le.Uint64(table[16:]), fileSize: le.Uint64(table[32:]), size: le.Uint64(table[40:]),
		}
		switch kind, flags := le.Uint32(table), le.Uint32(table[4:]); {
		case kind == segmentInterp:
			l.interpreter, err = e.interpreter(t, s)
		case kind == segmentStack:
			l.stackProt = riscv.Access(flags&1) * riscv.Execute
		case kind == segmentLoad && s.size > 0:
			s.prot = riscv.Access(flags>>2&1)*riscv.Read | riscv.Access(flags>>1&1)*riscv.Write | riscv.Access(flags&1)*riscv.Execute
			err = e.addSegment(t, l, s)
			if align := le.Uint64(table[48:]); align&(align-1) == 0 { // as Linux, which ignores any other
				l.align = max(l.align, align)
			}
			if s.offset <= at && at-s.offset < s.fileSize {
				l.headers = s.addr + at - s.offset
			}
		}
		if err != nil {
			return nil, err
		}
	}
	if len(l.segments) == 0 {
		return nil, e.corrupt("it has nothing to load")
	}
	return l, nil
}

func (e *executable) foreign(machine uint16) *LoadError {
	name := machineNames[machine]
	if name == "" {
		name = "another architecture"
	}
	return &LoadError{Errno: abi.ENOEXEC, Reason: fmt.Sprintf("%s is an ELF file for %s; build it for riscv64", e.Source.Path, name)}
}

func (e *executable) checkHeader(header []byte) error {
	kind, machine, count := le.Uint16(header[16:]), le.Uint16(header[18:]), le.Uint16(header[56:])
	switch {
	case string(header[:4]) != elfMagic:
		return e.corrupt("it does not start as one")
	case machine != elfRISCV || header[4] != 2 || header[5] != 1:
		return e.foreign(machine)
	case kind != elfExecutable && kind != elfShared:
		return &LoadError{Errno: abi.ENOEXEC, Reason: e.Source.Path + " is an ELF file but not a program; link it first"}
	case le.Uint16(header[54:]) != elfSegmentSize || count > mostSegments:
		return e.corrupt("its program headers make no sense")
	}
	return nil
}

func (e *executable) interpreter(t *node.Task, s segment) (string, error) {
	if s.fileSize < 2 || s.fileSize > abi.PATH_MAX {
		return "", e.corrupt("its loader has no name")
	}
	path, err := e.read(t, s.offset, s.fileSize)
	path, _, _ = bytes.Cut(path, []byte{0})
	return string(path), err
}

func (e *executable) addSegment(t *node.Task, l *elfLayout, s segment) (err error) {
	switch {
	case s.addr >= vm.Top || s.size >= vm.Top || s.fileSize > s.size || s.fileSize > 0 && (s.addr-s.offset)%vm.PageSize != 0:
		return e.corrupt("a segment makes no sense")
	case s.fileSize > 0 && (s.offset > uint64(e.Size) || s.fileSize > uint64(e.Size)-s.offset):
		return e.corrupt("it is cut short")
	}
	if end := s.offset + s.fileSize; s.fileSize > 0 && s.fileSize < s.size {
		s.tail, err = e.read(t, vm.RoundDown(end), end%vm.PageSize)
	}
	l.segments = append(l.segments, s)
	l.start, l.end = min(l.start, vm.RoundDown(s.addr)), max(l.end, vm.RoundUp(s.addr+s.size))
	return err
}

// biasFor returns the least bias that keeps the segments aligned, and puts them at addr or above.
func (l *elfLayout) biasFor(addr uint64) uint64 {
	return (addr - l.start + l.align - 1) &^ (l.align - 1)
}

// layoutAt gives the bounds of the code and of the data as Linux finds them. The data is the last segment's.
func (l *elfLayout) layoutAt(bias uint64) Layout {
	at := Layout{Heap: l.end + bias}
	for _, s := range l.segments {
		start, end := s.addr+bias, s.addr+bias+s.fileSize
		if s.prot&riscv.Execute != 0 {
			at.Code, at.CodeEnd = min(cmp.Or(at.Code, start), start), max(at.CodeEnd, end)
		}
		at.Data, at.DataEnd = max(at.Data, start), max(at.DataEnd, end)
	}
	return at
}

// mapAt maps the segments, moved by bias.
func (e *executable) mapAt(space *vm.Space, l *elfLayout, bias uint64) error {
	if !vm.OneArena(l.start+bias, l.end+bias) {
		return e.corrupt("it does not fit in memory")
	}
	for _, s := range l.segments {
		if s.addr+bias < vdsoAddress+vm.PageSize && s.addr+bias+s.size > vm.StackTop-vm.MaxStack {
			return &LoadError{Errno: abi.ENOMEM, Reason: e.Source.Path + " reaches the addresses that are kept for its stack"}
		}
	}
	source := e.Source
	for _, s := range l.segments {
		start, end := vm.RoundDown(s.addr+bias), vm.RoundUp(s.addr+bias+s.size)
		zerosFrom := end
		if s.fileSize == 0 {
			zerosFrom = start
		} else if s.fileSize < s.size {
			zerosFrom = vm.RoundDown(s.addr + bias + s.fileSize)
		}
		if start < zerosFrom {
			space.Map(vm.Mapping{Start: start, End: zerosFrom, Prot: s.prot, Source: &source, Offset: vm.RoundDown(s.offset)})
		}
		if zerosFrom < end {
			space.Map(vm.Mapping{Start: zerosFrom, End: end, Prot: s.prot})
			space.Fill(zerosFrom, s.tail)
		}
	}
	return nil
}

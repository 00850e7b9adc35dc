package proc

import (
	"bytes"
	"debug/elf"
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/riscv"
)

func init() { codec.Register(tellOfCrash{}) }

// An autopsy tells the user where a thread was when a signal killed its process. It is made only for a client that has a
// terminal to show it on. The kernel looks the function up itself, since the program may be one that the job has just built.
type autopsy struct {
	client machine.Peer
	crash  debug.Crash
	found  bool // crash is complete
	// parts are what has been read of the program's file, so that a step that had to wait goes on where it was.
	parts [3][]byte
	ask   node.Ask
}

// beginAutopsy tells the other threads to end at once. This one keeps the address space alive until it has looked.
func (t *Thread) beginAutopsy(info abi.SigInfo, a *Attributes) {
	crash := debug.Crash{PID: int32(t.Process.PID), Program: a.Exe, Signal: info.Signal, PC: t.Registers.PC}
	if isFault(info) && (info.Signal == abi.SIGSEGV || info.Signal == abi.SIGBUS) && info.Code != abi.SI_KERNEL {
		crash.Accessed = new(uint64(uint32(info.PID)) | uint64(info.UID)<<32)
	}
	t.autopsy = &autopsy{client: a.ToldOfCrashes, crash: crash}
	if t.autopsy.crash.Illegal = isFault(info) && info.Signal == abi.SIGILL; t.autopsy.crash.Illegal {
		t.autopsy.crash.Has = t.Task.Node.Self().Extensions
	}
	t.Process.Terminate(abi.StatusKilled(info.Signal))
}

func (a *autopsy) step(t *Thread) error {
	if !a.found && a.examine(t) == node.ErrWait {
		return node.ErrWait
	}
	a.found = true
	// It waits for the answer, or the end of the job could overtake the news.
	if a.ask.Do(t.Task, t.Process.Job.Home, tellOfCrash{a.client, a.crash}) == node.ErrWait {
		return node.ErrWait
	}
	t.autopsy = nil
	t.Exit(abi.StatusKilled(a.crash.Signal))
	return nil
}

// examine fills in as much as it can find.
func (a *autopsy) examine(t *Thread) error {
	c := &a.crash
	if c.Illegal && a.parts[0] == nil {
		var word [4]byte
		err := t.Mem.Read(c.PC, word[:2])
		if err == nil && riscv.Length(uint32(word[0])) == len(word) {
			err = t.Mem.Read(c.PC, word[:])
		}
		if c.Instruction = le.Uint32(word[:]); err != nil {
			return err
		}
	}
	source, offset, err := t.Mem.SourceAt(c.PC)
	if err != nil {
		return err
	}
	c.File, c.Offset = source.Path, offset
	return a.findFunction(t.Task, source)
}

// longestTable bounds what is read of a hostile file.
const longestTable = 16 << 20

// read returns size bytes of a file. It keeps them in part, and returns ErrWait until all are there.
func read(t *node.Task, source *vm.Source, part *[]byte, offset, size uint64) ([]byte, error) {
	if size > longestTable || offset > 1<<40 {
		return nil, abi.ENOEXEC
	}
	for uint64(len(*part)) < size {
		var page [vm.PageSize]byte
		n, err := source.Peek(t, page[:min(vm.PageSize, size-uint64(len(*part)))], int64(offset)+int64(len(*part)))
		if err != nil {
			return nil, err
		}
		*part = append(*part, page[:n]...)
	}
	return (*part)[:size], nil
}

func (a *autopsy) findFunction(t *node.Task, source *vm.Source) error {
	const headerSize, sectionSize, symbolSize, longestName = 64, 64, 24, 200
	raw, err := read(t, source, &a.parts[0], 0, headerSize)
	var header elf.Header64
	if _, _ = binary.Decode(raw, le, &header); err != nil || !bytes.HasPrefix(raw, []byte(elfMagic)) {
		return err
	}
	if raw, err = read(t, source, &a.parts[1], header.Shoff, uint64(header.Shnum)*sectionSize); err != nil {
		return err
	}
	sections := make([]elf.Section64, header.Shnum)
	_, _ = binary.Decode(raw, le, sections)
	var table elf.Section64
	var addr uint64
	for _, s := range sections {
		switch kind := elf.SectionType(s.Type); {
		case kind == elf.SHT_SYMTAB || kind == elf.SHT_DYNSYM && table.Size == 0:
			table = s
		case s.Flags&uint64(elf.SHF_EXECINSTR) != 0 && a.crash.Offset-s.Off < s.Size:
			addr = s.Addr + a.crash.Offset - s.Off
		}
	}
	if raw, err = read(t, source, &a.parts[2], table.Off, table.Size); err != nil || int(table.Link) >= len(sections) {
		return err
	}
	for ; len(raw) >= symbolSize; raw = raw[symbolSize:] {
		name, kind, start, size := uint64(le.Uint32(raw)), elf.ST_TYPE(raw[4]), le.Uint64(raw[8:]), le.Uint64(raw[16:])
		if names := sections[table.Link]; kind == elf.STT_FUNC && addr-start < size && name < names.Size {
			text, err := read(t, source, new([]byte), names.Off+name, min(longestName, names.Size-name))
			text, _, _ = bytes.Cut(text, []byte{0})
			a.crash.Function, a.crash.Into = string(text), addr-start
			return err
		}
	}
	return nil
}

type tellOfCrash struct {
	Client machine.Peer
	Crash  debug.Crash
}

func (r tellOfCrash) Serve(t *node.Task) (any, error) {
	t.Node.TellClient(r.Client, r.Crash)
	return nil, nil
}

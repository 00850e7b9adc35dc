package proc

import (
	"errors"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
	"rookery/internal/storage/image"
)

// smallELF is a position-independent program with one segment, whose end is zeros.
func smallELF() []byte {
	b := make([]byte, 256)
	copy(b, elfMagic+"\x02\x01")
	for at, value := range map[int]uint16{16: elfShared, 18: elfRISCV, 32: elfHeaderSize, 54: elfSegmentSize, 56: 1} {
		le.PutUint16(b[at:], value)
	}
	for at, value := range map[int]uint64{0: segmentLoad | 7<<32, 32: 256, 40: 3 * vm.PageSize} {
		le.PutUint64(b[elfHeaderSize+at:], value)
	}
	return b
}

// load maps a file, touches what it has mapped, and checks that nothing is left afterwards.
func load(t *testing.T, file []byte) error {
	_, err := loadAt(t, file)
	return err
}

// loadAt also says where the file's entry has gone, as its own interpreter.
func loadAt(t *testing.T, file []byte) (entry uint64, _ error) {
	var disk image.MemoryDisk
	core := riscv.NewCore(0, nil)
	defer core.Close()
	n := node.New(0, node.Host{Config: &node.Config{Cores: []node.Core{{Memory: 1 << 30}}}, Disk: &disk, Core: core})
	source := vm.Source{Content: disk.PutFile(0o755, file).Content, Path: "/fuzzed"}
	l := &loader{program: &executable{Program: fs.Program{Source: source, Size: int64(len(file))}}}
	l.helper = l.program
	task := n.NewTask()
	layout, err := l.program.parse(task)
	if err != nil {
		return 0, err
	}
	result := &loaded{space: vm.NewSpace(n)}
	if err = l.build(n.NewTask(), result, layout, layout, &Attributes{Limits: firstLimits()}); err == nil {
		memory := vm.NewAccessor(result.space, task)
		for _, s := range layout.segments {
			for _, addr := range []uint64{s.addr, s.addr + s.fileSize, s.addr + s.size - 1} {
				_ = memory.Fault(addr, riscv.Write)
				_ = memory.Fault(addr-layout.start+MovableBase, riscv.Read)
			}
		}
	}
	if result.space.Release(); vm.Of(n).Used() != 0 {
		t.Errorf("%d bytes are left", vm.Of(n).Used())
	}
	return result.registers.PC, err
}

func TestLoadsSmallELF(t *testing.T) {
	if err := load(t, smallELF()); err != nil {
		t.Fatal(err)
	}
}

func TestASegmentIsAlignedAsItAsks(t *testing.T) {
	for _, align := range []uint64{vm.PageSize, 64 << 10, 2 << 20} {
		file := smallELF()
		le.PutUint64(file[elfHeaderSize+48:], align)
		if entry, err := loadAt(t, file); err != nil || entry%align != 0 {
			t.Errorf("for an alignment of %#x it is at %#x: %v", align, entry, err)
		}
	}
}

func TestAProgramThatReachesTheStackIsRefused(t *testing.T) {
	file := smallELF()
	le.PutUint64(file[elfHeaderSize+40:], vm.StackTop-MovableBase)
	if err := load(t, file); !errors.Is(err, abi.ENOMEM) {
		t.Errorf("loading it gave %v", err)
	}
}

// FuzzLoad wants any file to be loaded, or refused with a reason.
func FuzzLoad(f *testing.F) {
	for at := range elfHeaderSize + elfSegmentSize {
		for _, value := range []byte{0, 1, 0x7f, 0xff} {
			file := smallELF()
			file[at] = value
			f.Add(file)
		}
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if err := load(t, file); err != nil {
			if _, explained := err.(*LoadError); !explained {
				t.Fatalf("refused with no reason: %v", err)
			}
		}
	})
}

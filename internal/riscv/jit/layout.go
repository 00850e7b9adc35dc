package jit

import (
	"slices"
	"unsafe"

	"rookery/internal/riscv"
)

// How generated code uses the host's registers: rax and rcx are scratch, rsp points into State.Calls,
// and the rest hold the guest's most used registers, but for these two.
const (
	stateReg = rbp
	leftReg  = rbx // State.Left, less what the code being run has yet to count: in 32 bits, which need no prefix
)

// resident lists the guest registers that live in host registers: the eleven that a compiler uses most.
var resident = [...]struct {
	guest uint8
	host  reg
}{
	{14, rsi}, {10, rdi}, {riscv.SP, r15}, {8, r8}, {13, r9}, {11, r10},
	{12, r11}, {9, r14}, {18, r13}, {riscv.RA, r12}, {15, rdx},
}

// places says where each guest register is. X[0] is in memory, and holds 0.
type places [32]operand

// usual holds everywhere but in a zone.
var usual = func() (places places) {
	for x := range places {
		places[x] = home(uint8(x))
	}
	for _, r := range resident {
		places[r.guest] = direct(r.host)
	}
	return places
}()

// mirrored lists the floating-point registers that compilers use first. Each has a mirror in a host register,
// from firstMirror on. The State gets the first residentFloats when generated code is left. It always has the others too,
// since vector instructions borrow their mirrors.
var mirrored = [...]uint8{15, 14, 13, 12, 11, 10, 0, 1, 2, 3, 8, 9, 18}

const (
	firstMirror reg = 2
	boxMask     reg = 15 // holds the upper half of a boxed single

	residentFloats = firstBorrowed - firstMirror
)

func isResidentFloat(f uint8) bool { return slices.Contains(mirrored[:residentFloats], f) }

// mirror returns the quickest place to read a floating-point register from.
func mirror(f uint8) operand {
	if i := slices.Index(mirrored[:], f); i >= 0 {
		return direct(firstMirror + reg(i))
	}
	return floatReg(f)
}

// layout is only for taking offsets.
var layout *riscv.State

// stateBias is where in a State stateReg points: so that X[1] to X[31], and the TLB after them, are
// reached with one byte of displacement, and that for limit is the opcode of HLT.
const stateBias = unsafe.Offsetof(layout.Registers) + unsafe.Offsetof(layout.Registers.X) + 8 + 124

func field(offset uintptr) operand { return at(stateReg, int32(offset)-int32(stateBias)) }

func registersField(offset uintptr) operand { return field(unsafe.Offsetof(layout.Registers) + offset) }

// tlbField returns the first element of one of the TLB's arrays.
func tlbField(offset uintptr) operand { return field(unsafe.Offsetof(layout.TLB) + offset) }

// home returns a guest register's place in the State. That of a resident one is free while generated
// code runs.
func home(x uint8) operand {
	return registersField(unsafe.Offsetof(layout.Registers.X) + 8*uintptr(x))
}

// spares is the number of words of scratch memory.
const spares = len(resident) - 1

// limit holds the size of the window, or the greatest number if there is none.
var limit = home(resident[spares].guest)

func spare(i int) operand { return home(resident[i].guest) }

func floatReg(f uint8) operand {
	return registersField(unsafe.Offsetof(layout.Registers.F) + 8*uintptr(f))
}

var (
	jumpsField       = field(unsafe.Offsetof(layout.Jumps))
	basesField       = field(unsafe.Offsetof(layout.Bases))
	topField         = field(unsafe.Offsetof(layout.Top))
	windowField      = field(unsafe.Offsetof(layout.Window))
	windowSizeField  = field(unsafe.Offsetof(layout.WindowSize))
	swapsField       = field(unsafe.Offsetof(layout.Swaps))
	addrField        = field(unsafe.Offsetof(layout.Addr))
	resumeField      = field(unsafe.Offsetof(layout.Resume))
	pendingField     = field(unsafe.Offsetof(layout.Pending))
	missedField      = field(unsafe.Offsetof(layout.Missed))
	hostStackField   = field(unsafe.Offsetof(layout.HostStack))
	hostFloatField   = field(unsafe.Offsetof(layout.HostFloat))
	leftField        = field(unsafe.Offsetof(layout.Left))
	exitField        = field(unsafe.Offsetof(layout.Exit))
	extensionsField  = field(unsafe.Offsetof(layout.Extensions))
	pcField          = registersField(unsafe.Offsetof(layout.Registers.PC))
	fcsrField        = registersField(unsafe.Offsetof(layout.Registers.FCSR))
	reservationField = registersField(unsafe.Offsetof(layout.Registers.Reservation))
	readTags         = tlbField(unsafe.Offsetof(layout.TLB.Read))
	writeTags        = tlbField(unsafe.Offsetof(layout.TLB.Write))
	addends          = tlbField(unsafe.Offsetof(layout.TLB.Addend))
)

// element returns the word of an array in the State that rcx selects.
func element(array operand) operand { return indexed(array.base, rcx, 3, array.disp) }

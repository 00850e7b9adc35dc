// Package vector is the V extension, with Zvbb and Zvfh: its registers, its encodings, and all of its
// instructions that compute. Those that use memory are done by package riscv.
//
// Elements in the tail, and those that a mask leaves out, are left undisturbed, which "agnostic" allows, unless the core has Quirks.
// Unordered sums and stores are done in the order of their elements. So a program has one result everywhere.
package vector

import (
	"encoding/binary"
	"slices"
)

// MaxSize is the most bytes that a register can have.
const MaxSize = 128

// A Type is the value of vtype.
type Type uint64

// Illegal is the type that only has vill set.
const Illegal Type = 1 << 63

// A Width is the logarithm of the bytes in an element.
type Width int8

// The widths.
const (
	Bit Width = -3 // of a mask
	W8  Width = 0
	W16 Width = 1
	W32 Width = 2
	W64 Width = 3
)

// Bits is the size of an element.
func (w Width) Bits() int { return 1 << (uint(w+3) & 7) }

// Width is SEW.
func (t Type) Width() Width { return Width(t >> 3 & 7) }

// Multiplier is the logarithm of LMUL.
func (t Type) Multiplier() int { return int(int8(t<<5) >> 5) }

// Valid reports whether vsetvl would accept t.
func (t Type) Valid() bool {
	return t < 1<<8 && t.Width() <= W64 && int(t.Width()-W64) <= t.Multiplier()
}

// Elements is VLMAX, for a valid type and registers of size bytes.
func (t Type) Elements(size int) int { return size << (t.Multiplier() + 3) >> (t.Width() + 3) }

// Control is the control and status registers.
//
// Invariant: Type is valid or Illegal, and Length is at most its Elements, or 0.
type Control struct {
	Type   Type
	Length uint64 // vl
	Start  uint64 // vstart: the elements before it were done before a trap
	Status uint64 // vcsr: the fixed-point rounding mode, above the flag for saturation
}

// Registers is the vector state of a thread.
type Registers struct {
	Control
	Bytes []byte // v0 to v31
	// Work grows by the Cost of each instruction that is completed, whichever engine does it. No guest sees it.
	Work uint64
}

// NewRegisters returns the first state of registers of size bytes.
func NewRegisters(size int) *Registers {
	return &Registers{Control: Control{Type: Illegal}, Bytes: make([]byte, 32*size)}
}

// Size is the bytes in one register: vlenb.
func (r *Registers) Size() int { return len(r.Bytes) / 32 }

// Clone returns a copy, or nil for nil.
func (r *Registers) Clone() *Registers {
	if r == nil {
		return nil
	}
	return &Registers{r.Control, slices.Clone(r.Bytes), r.Work}
}

// Restore sets the control registers from values that a guest or a debugger may have made up.
func (r *Registers) Restore(c Control) {
	r.Configure(c.Type, c.Length, r.Size())
	r.Start, r.Status = c.Start%uint64(8*r.Size()), c.Status&7
}

// Configure is vsetvl.
func (c *Control) Configure(t Type, wanted uint64, size int) {
	if c.Type, c.Length, c.Start = Illegal, 0, 0; t.Valid() {
		c.Type, c.Length = t, min(wanted, uint64(t.Elements(size)))
	}
}

// A Unit is the core's copy of the registers of the thread that is running.
type Unit struct {
	// File has the registers with no gaps, so a group is one run of bytes. Generated code reads whole host
	// vectors, and so a little past the last.
	File [32*MaxSize + 64]byte
	Control
	Size   int // of a register, or 0 if the thread has none
	Work   uint64
	Quirks Quirks
}

// Load copies a thread's registers in.
func (u *Unit) Load(r *Registers) {
	u.Control, u.Size, u.Work = r.Control, copy(u.File[:], r.Bytes)/32, r.Work
}

// Unload copies them out again, and leaves the unit with none.
func (u *Unit) Unload(r *Registers) {
	copy(r.Bytes, u.File[:])
	r.Control, r.Work, u.Size = u.Control, u.Work, 0
}

// At returns the bytes from element i of a group on.
func (u *Unit) At(g Group, i int) []byte { return u.File[int(g.First)*u.Size+i<<(g.Width&3):] }

// Active reports whether an instruction acts on element i.
func (u *Unit) Active(in *Inst, i int) bool { return !in.Masked || u.File[i/8]>>(i%8)&1 != 0 }

// Get returns element i of a group, without a sign.
func (u *Unit) Get(g Group, i int) uint64 {
	if g.Width == Bit {
		return uint64(u.File[int(g.First)*u.Size+i/8] >> (i % 8) & 1)
	}
	return binary.LittleEndian.Uint64(u.At(g, i)) & g.Width.ones()
}

func (u *Unit) set(g Group, i int, value uint64) {
	switch g.Width {
	case Bit:
		p := &u.File[int(g.First)*u.Size+i/8]
		*p = *p&^(1<<(i%8)) | byte(value&1)<<(i%8)
	case W8:
		u.At(g, i)[0] = byte(value)
	case W16:
		binary.LittleEndian.PutUint16(u.At(g, i), uint16(value))
	case W32:
		binary.LittleEndian.PutUint32(u.At(g, i), uint32(value))
	default:
		binary.LittleEndian.PutUint64(u.At(g, i), value)
	}
}

func (w Width) ones() uint64 { return ^uint64(0) >> ((64 - w.Bits()) & 63) }

// extend takes the low bits of v as an element, with a sign or without.
func (w Width) extend(v uint64, signed bool) uint64 {
	if unused := (64 - w.Bits()) & 63; signed {
		return uint64(int64(v<<unused) >> unused)
	}
	return v & w.ones()
}

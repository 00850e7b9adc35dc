package riscv

import (
	"math/bits"
	"strings"

	"rookery/internal/riscv/vector"
)

// Extensions is a set of optional extensions.
type Extensions uint64

// The extensions that a core may have beyond RV64GC.
const (
	Zba Extensions = 1 << iota
	Zbb
	Zbs
	Zicond
	Zbc
	Zbkb
	Zcb
	Zcmop
	Zimop
	Zawrs
	Zicbom
	Zicboz
	Zihpm
	Zfa
	Zfhmin
	Zfh
	Supm
	V
	Zvkb
	Zvbb
	Zvfhmin
	Zvfh

	// These are hints and promises, which every core could claim. It shows those that its chip file names.
	Zicbop
	Zihintntl
	Zic64b
	Za64rs
	Zkt
	Zvkt

	// ZbbOrZbkb stands for the instructions that are in both.
	ZbbOrZbkb
	// ZfhOrZvfh is what fli.h needs besides Zfa.
	ZfhOrZvfh

	// A core with V has exactly one of the four lengths from vlen128 on. So a thread that needs its length goes to no other.
	vlen128
	// VectorLengths are all four.
	VectorLengths = 15 * vlen128

	// A core's vector.Quirks follow.
	firstQuirk = 16 * vlen128
	// vectorKind is all that a translation of vector instructions depends on.
	vectorKind = VectorLengths | 7*firstQuirk

	// The last bits stand for the Customs of the chip, in order.
	firstCustom Extensions = 1 << (64 - MaxCustoms)
	// AllCustoms are those.
	AllCustoms = ^(firstCustom - 1)
)

// ExtensionNames are in the order of their bits.
var ExtensionNames = strings.Fields(`zba zbb zbs zicond zbc zbkb zcb zcmop zimop zawrs zicbom zicboz zihpm zfa zfhmin zfh supm
	v zvkb zvbb zvfhmin zvfh zicbop zihintntl zic64b za64rs zkt zvkt`)

// The bounds of the length of a vector register, in bits. It is a power of two.
const MinVLEN, MaxVLEN = 128, 1024

// CacheBlock is the size of what Zicbom and Zicboz act on.
const CacheBlock = 64

// WithVLEN returns e with vector registers of so many bits.
func (e Extensions) WithVLEN(vlen int) Extensions {
	return e&^VectorLengths | vlen128*Extensions(vlen/MinVLEN)
}

// VLEN returns the bits in a vector register, or 0 if the set has no length.
func (e Extensions) VLEN() int { return int(e&VectorLengths/vlen128) * MinVLEN }

// WithQuirks returns e with those too.
func (e Extensions) WithQuirks(q vector.Quirks) Extensions { return e | firstQuirk*Extensions(q) }

// Quirks returns those of the set.
func (e Extensions) Quirks() vector.Quirks { return vector.Quirks(e & vectorKind / firstQuirk) }

// translated returns the part of e for which code is translated. A core without vectors shares the translations for the shortest.
func (e Extensions) translated() Extensions { return e & vectorKind &^ vlen128 }

// Complete adds what follows from the named extensions of a core.
func (e Extensions) Complete() Extensions {
	if e&(Zbb|Zbkb) != 0 {
		e |= ZbbOrZbkb
	}
	if e&(Zfh|Zvfh) != 0 {
		e |= ZfhOrZvfh
	}
	if e&V != 0 && e.VLEN() == 0 {
		e = e.WithVLEN(MinVLEN)
	}
	return e
}

// Names lists the extensions of the set that have a name.
func (e Extensions) Names() (names []string) {
	for e &= ZbbOrZbkb - 1; e != 0; e &= e - 1 {
		names = append(names, ExtensionNames[bits.TrailingZeros64(uint64(e))])
	}
	return names
}

var opNeeds = func() (needs [1 << 8]Extensions) {
	firsts := map[Op]Extensions{
		ADDUW: Zba, ANDN: ZbbOrZbkb, CLZ: Zbb, ZEXTH: ZbbOrZbkb, ORCB: Zbb, REV8: ZbbOrZbkb, BCLR: Zbs, CZEROEQZ: Zicond,
		CLMUL: Zbc, PACK: Zbkb, MOP: Zimop, CMOP: Zcmop, CLBU: Zcb, CSEXTB: Zcb | Zbb, CZEXTW: Zcb | Zba,
		WRS: Zawrs, CBOFLUSH: Zicbom, CBOZERO: Zicboz, FLI: Zfa, FLH: Zfhmin, HALF: Zfh,
		HALFFLI: ZfhOrZvfh | Zfa, HALFZFA: Zfh | Zfa, VSETVLI: V, VZVKB: V | Zvkb, VZVBB: V | Zvbb,
	}
	for op := ADDUW; op <= LastOp; op++ {
		if needs[op] = firsts[op]; needs[op] == 0 {
			needs[op] = needs[op-1]
		}
	}
	return needs
}()

// Needs returns the optional extensions that a core must have for op, if any.
func (op Op) Needs() Extensions { return opNeeds[op] }

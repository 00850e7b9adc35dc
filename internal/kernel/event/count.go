package event

import (
	"math/bits"

	"rookery/internal/kernel/debug"
	"rookery/internal/riscv"
	"rookery/internal/storage/image"
)

// A Count says that each of some neighbouring instructions was executed so many Times. Counts may overlap, and then add up.
type Count struct {
	// Place is an index of the Batch's Places, and Offset is in that file.
	Place  int
	Offset uint64
	// Starts has bit i set if one of the instructions begins at Offset + 2*i.
	Starts uint64
	Times  uint64
}

// Instructions is how many executed instructions c stands for.
func (c Count) Instructions() uint64 { return uint64(bits.OnesCount64(c.Starts)) * c.Times }

// A Place is a file of code, and the program that ran it. Path is empty for code that is in no file.
type Place struct {
	Program, Path string
	// Content names an immutable file.
	Content image.Hash
	// Version stands for any other file, as one thread found it. Its Naming may come before or after its counts, or never.
	Version uint64
}

// A Naming says which SymbolTable, of those sent so far, belongs to a Place's Version. Table is zero if it has none.
type Naming struct{ Version, Table uint64 }

// A SymbolTable is that of a file which can change, and which may be gone by the job's end.
type SymbolTable struct {
	ID uint64
	debug.Symbols
}

// A Mix has, for each kind of instruction, how many were executed.
type Mix map[Instruction]uint64

// An Instruction is an operation in an encoding of so many bytes.
type Instruction struct {
	Op     riscv.Op
	Length uint8
}

package event

import (
	"rookery/internal/kernel/debug"
	"rookery/internal/riscv"
	"rookery/internal/storage/image"
)

// Burst is how many instructions in a row are looked at for each sample.
const Burst = 256

// A Sample is one instruction that stands for so many.
type Sample struct {
	// Place is an index of the Batch's Places, and Offset is in that file.
	Place          int
	Offset, Weight uint64
}

// A Place is a file of code, and the program that ran it. Path is empty for code that is in no file.
type Place struct {
	Program, Path string
	// Content names an immutable file. For any other, Table names a SymbolTable that has been sent, or is zero.
	Content image.Hash
	Table   uint64
}

// A SymbolTable is that of a file which the job has written, and which may be gone by its end.
type SymbolTable struct {
	ID uint64
	debug.Symbols
}

// A Mix has, for each kind of instruction, how many were executed times Burst, as estimated from the bursts.
type Mix map[Instruction]uint64

// An Instruction is an operation in an encoding of so many bytes.
type Instruction struct {
	Op     riscv.Op
	Length uint8
}

package config

import (
	"bytes"
	"cmp"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"reflect"
	"slices"

	"rookery/internal/riscv"
	"rookery/internal/storage/hostfile"
)

// An Instruction is one of the designer's own. docs/cores.md is its reference.
type Instruction struct {
	Name    string `toml:"name" json:"name"`
	Opcode  int64  `toml:"opcode" json:"opcode"`
	Funct3  int64  `toml:"funct3" json:"funct3"`
	Funct7  int64  `toml:"funct7" json:"funct7"`
	ReadsRd bool   `toml:"reads_rd" json:"reads_rd"`
	// File has a function of that Name. It is read into Routine with the chip file, and then forgotten: a chip does not depend on it.
	File    string        `toml:"routine" json:"-"`
	Routine riscv.Routine `toml:"-" json:"routine"`
	// These are as in Cycles.
	Cycles   float64 `toml:"cycles" json:"cycles"`
	Interval float64 `toml:"interval" json:"interval"`
}

var defaultInstruction = Instruction{Opcode: int64(riscv.CustomOpcodes[0]), Interval: 1}

// Every kernel has each routine's image. Its file may have symbols and debugging information besides.
const maxImage, maxRoutineFile = 32 << 10, 4 << 20

const linkAdvice = "link it with `riscv64-linux-gnu-gcc -O2 -static -nostdlib -Wl,-e,0`"

func (in Instruction) match() uint32 { return uint32(in.Opcode | in.Funct3<<12 | in.Funct7<<25) }

// Customs returns the instructions as a core takes them.
func (d Description) Customs() (all []riscv.Custom) {
	for _, in := range d.Instructions {
		all = append(all, riscv.Custom{Match: in.match(), ReadsRd: in.ReadsRd, Routine: in.Routine})
	}
	return all
}

// SameCustoms reports whether the instructions of two chips do the same, whatever they cost.
func (d Description) SameCustoms(other Description) bool {
	return reflect.DeepEqual(d.Customs(), other.Customs())
}

// Extensions returns those of a type of core, with the instructions that it lists.
func (d Description) Extensions(c CoreType) riscv.Extensions {
	has := c.standardExtensions()
	for i, in := range d.Instructions {
		if slices.Contains(c.Instructions, in.Name) {
			has |= riscv.CustomExtension(i)
		}
	}
	return has
}

func (d Description) checkInstructions() error {
	if len(d.Instructions) > riscv.MaxCustoms {
		return fmt.Errorf("there are %d [[instructions]] tables, and %d is the most", len(d.Instructions), riscv.MaxCustoms)
	}
	var names []string
	for i, in := range d.Instructions {
		if in.Name == "" || slices.Contains(names, in.Name) {
			return fmt.Errorf("[[instructions]] table %d needs a name of its own", i+1)
		}
		if err := in.check(d.Instructions[:i]); err != nil {
			return in.explain(err)
		}
		names = append(names, in.Name)
	}
	for _, c := range d.Cores {
		if i := slices.IndexFunc(c.Instructions, func(name string) bool { return !slices.Contains(names, name) }); i >= 0 {
			return fmt.Errorf("for %q cores, instructions has %.80q, and no [[instructions]] table has that name", c.Type, c.Instructions[i])
		}
	}
	return nil
}

func (in Instruction) explain(err error) error {
	return fmt.Errorf("for the instruction %.80q, %w", in.Name, err)
}

func (in Instruction) check(earlier []Instruction) error {
	if !slices.ContainsFunc(riscv.CustomOpcodes[:], func(opcode uint32) bool { return int64(opcode) == in.Opcode }) {
		return fmt.Errorf("opcode is %#x, and must be one of %#02x, which RISC-V leaves to designers", in.Opcode, riscv.CustomOpcodes)
	}
	if err := cmp.Or(inRange("funct3", in.Funct3, 0, 7), inRange("funct7", in.Funct7, 0, 127),
		inRange("cycles", in.Cycles, 1, maxInstructionCycles), inRange("interval", in.Interval, 0, maxInstructionCycles)); err != nil {
		return err
	}
	if i := slices.IndexFunc(earlier, func(other Instruction) bool { return other.match() == in.match() }); i >= 0 {
		return fmt.Errorf("opcode, funct3 and funct7 are those of %.80q", earlier[i].Name)
	}
	return nil
}

// readRoutines takes the folder of the chip file.
func (d Description) readRoutines(dir string) error {
	for i := range d.Instructions {
		in := &d.Instructions[i]
		if in.File == "" {
			return in.explain(errors.New("routine is missing: name a riscv64 file that has a function of that name"))
		}
		if err := in.readRoutine(dir); err != nil {
			return in.explain(fmt.Errorf("routine %.200q: %w", in.File, err))
		}
		in.File = ""
	}
	return nil
}

func (in *Instruction) readRoutine(dir string) error {
	path := in.File
	if !filepath.IsAbs(path) {
		path = filepath.Join(dir, path)
	}
	content, err := hostfile.ReadFileWithin(path, maxRoutineFile)
	if err != nil {
		return err
	}
	file, err := elf.NewFile(bytes.NewReader(content))
	if err != nil || file.Machine != elf.EM_RISCV || file.Class != elf.ELFCLASS64 || file.Type != elf.ET_EXEC {
		return errors.New("it is not a static riscv64 program: " + linkAdvice)
	}
	if err := cmp.Or(loadImage(file, &in.Routine), findEntry(file, in.Name, &in.Routine)); err != nil {
		return err
	}
	if err := in.Routine.Try([3]uint64{}); err != nil {
		return fmt.Errorf("with operands of 0, the function %w", err)
	}
	return nil
}

func loadImage(file *elf.File, r *riscv.Routine) error {
	for _, p := range file.Progs {
		if p.Type != elf.PT_LOAD || p.Memsz == 0 {
			continue
		} else if r.Image == nil {
			r.Base = p.Vaddr &^ (riscv.PageSize - 1)
		}
		at := p.Vaddr - r.Base
		if at > maxImage || p.Memsz > maxImage-at {
			return fmt.Errorf("its code and constants take more than %v: %s", Bytes(maxImage), linkAdvice)
		}
		size := int(at+p.Memsz+riscv.PageSize-1) &^ (riscv.PageSize - 1)
		r.Image = append(r.Image, make([]byte, max(0, size-len(r.Image)))...)
		if _, err := io.ReadFull(p.Open(), r.Image[at:at+min(p.Filesz, p.Memsz)]); err != nil {
			return errors.New("it is cut short")
		}
	}
	return nil
}

func findEntry(file *elf.File, name string, r *riscv.Routine) error {
	// A compressed table could unpack to any size, and no linker writes one.
	if slices.ContainsFunc(file.Sections, func(s *elf.Section) bool { return s.Flags&elf.SHF_COMPRESSED != 0 && s.Size > maxRoutineFile }) {
		return errors.New("it has a section of more than " + Bytes(maxRoutineFile).String())
	}
	symbols, _ := file.Symbols() // a stripped file has none
	for _, s := range symbols {
		if kind := elf.ST_TYPE(s.Info); s.Name == "__global_pointer$" {
			r.GlobalPointer = s.Value
		} else if s.Name == name && (kind == elf.STT_FUNC || kind == elf.STT_NOTYPE) {
			r.Entry = s.Value
		}
	}
	if r.Entry == 0 {
		return errors.New("it has no function of that name, or is stripped")
	}
	return nil
}

package jit

// Guest registers that live in the State pass through rax and rcx, and are often wanted again while they are still there.
// So the assembler follows what each of the two is a copy of, and reads the copy in place of the memory.
//
// Invariant: it knows only what holds at the end of the code. Bytes that are written by any way which does not
// tell it, and so every instruction that is not listed here, end all that it knows.

// scratchCopies is what the assembler knows of rax and rcx.
type scratchCopies struct {
	following bool
	end       int        // of the code, when it was last told
	of        [2]operand // a word of the State, or the zero value
}

// An effect is what an instruction changes, apart from the flags.
type effect uint8

const (
	changesAnything effect = iota
	changesNothing
	changesRegister
	changesOperand
)

func effectOf(op opcode, r reg) effect {
	switch op | wide {
	case load | wide, lea | wide, movsxd, movzx8 | wide, movzx16 | wide, movsx8, movsx16, imul | wide,
		add.from() | wide, sub.from() | wide, and.from() | wide, or.from() | wide, xor.from() | wide:
		return changesRegister
	case test | wide, cmp.from() | wide, cmp.into() | wide:
		return changesNothing
	case aluImm8 | wide, aluImm32 | wide:
		if alu(r) == cmp {
			return changesNothing
		}
		return changesOperand
	case store | wide, store8 | wide, shiftImm | wide:
		return changesOperand
	}
	return changesAnything
}

func (o operand) inState() bool { return o.memory && o.base == stateReg && !o.inWindow && !o.noBase }

// follow says whether the code to come may rely on the copies. Code with labels of its own must not.
func (a *assembler) follow(on bool) {
	if !on || !a.copies.following {
		a.copies = scratchCopies{following: on}
	}
}

// copyOf returns o, or a register that holds the same.
func (a *assembler) copyOf(o operand) operand {
	for r, of := range a.copies.of {
		if of == o && o.memory && a.copies.end == len(a.code) {
			return direct(reg(r))
		}
	}
	return o
}

// wrote follows the bytes from an offset on, which change nothing that has not been noted.
func (a *assembler) wrote(from int) {
	if a.copies.end != from {
		a.copies.of = [2]operand{}
	}
	a.copies.end = len(a.code)
}

func (a *assembler) changed(o operand) {
	for r, of := range a.copies.of {
		if o.is(reg(r)) || o.inState() && (o.index != rsp || of.disp-8 < o.disp && o.disp < of.disp+8) {
			a.copies.of[r] = operand{}
		}
	}
}

// followedOp is op while the copies are followed.
func (a *assembler) followedOp(op opcode, r reg, rm operand) {
	start, effect, word := len(a.code), effectOf(op, r), rm
	if effect == changesNothing || effect == changesRegister && op|wide != lea|wide {
		rm = a.copyOf(rm)
	}
	a.encode(op, r, rm)
	if effect == changesAnything {
		return
	}
	a.wrote(start)
	switch effect {
	case changesRegister:
		a.changed(direct(r))
	case changesOperand:
		a.changed(rm)
	}
	if (op == load|wide || op == store|wide) && r <= rcx && word.inState() && word.index == rsp {
		a.copies.of[r] = word
	}
}

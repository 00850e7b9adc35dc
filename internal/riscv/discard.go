package riscv

import "slices"

// longestDiscard is how many instructions Discards follows.
const longestDiscard = 256

// Discards runs a thread's next instructions, on r, to see whether they pop some bytes off its stack without having loaded any of them.
// The bytes are in order. It returns how many instructions that took, or 0 at the first that is more than a load, a jump or arithmetic on
// integers. Its only errors are those of read.
//
// That holds only for this run: in another, they might load other values. So whoever relies on it must have the thread go on from r.
func Discards(r *Registers, bytes []Range, read Reader) (executed uint64, _ error) {
	if bytes[0].Start < r.X[SP] || r.IgnoredBits != 0 {
		return 0, nil
	}
	for executed = 1; executed <= longestDiscard; executed++ {
		in, length, err := read.fetch(r.PC)
		if err != nil {
			return 0, err
		}
		if in.Rd == SP && (in.Op != ADDI || in.Rs1 != SP) { // it may change stacks, and come back
			return 0, nil
		}
		if isIntegerLoad(in.Op) {
			loaded := r.reach(in)
			if slices.ContainsFunc(bytes, func(some Range) bool { return loaded.Start < some.End && some.Start < loaded.End }) {
				return 0, nil
			}
		}
		if done, err := read.rehearse(r, in, length); !done {
			return 0, err
		}
		if r.X[SP] >= bytes[len(bytes)-1].End {
			return executed, nil
		}
	}
	return 0, nil
}

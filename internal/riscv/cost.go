package riscv

import (
	"encoding/binary"
	"slices"

	"rookery/internal/riscv/vector"
)

// Most instructions take the host a fraction of a nanosecond, and some take ten microseconds. Which do can depend on the
// operands and on the engine, so a cost is the worst that an instruction of its kind may have, at about two nanoseconds a unit.
// The costs of vector instructions are counted as they are done, in vector.Registers.Work. Those of the others are estimated here.

// MeanCost estimates what each of a thread's next instructions costs, by reading on to the next stopping place along both ways
// of each forward branch. It is at least 1, and follows from the registers and the memory alone.
func MeanCost(m Memory, r *Registers) uint64 {
	const mostRead = 96
	var page Page
	ways, pageAt, total, count := append(make([]uint64, 0, mostRead+1), r.PC), noPage, uint64(0), uint64(0)
	for len(ways) > 0 && count < mostRead {
		pc := slices.Min(ways) // so that ways which meet again are read once
		ways = slices.DeleteFunc(ways, func(other uint64) bool { return other == pc })
		if pc&pageMask > PageSize-4 { // this one may lie in two pages, and is left out
			pc += 4
		}
		if pc&^pageMask != pageAt {
			var ok bool
			if page, ok = m.Resolve(pc, Execute); !ok {
				break
			}
			pageAt = pc &^ pageMask
		}
		word := binary.LittleEndian.Uint32(page.Bytes[pc&pageMask:])
		length := Length(word)
		in := Decode(word & (1<<(8*length) - 1))
		total, count = total+costOf(in, r), count+1
		jumps := in.Op == JAL || in.Op.IsBranch()
		if jumps && in.Imm > 0 {
			ways = append(ways, pc+uint64(in.Imm))
		}
		if in.Op != JAL && in.Op != JALR && (!jumps || in.Imm > 0) {
			ways = append(ways, pc+uint64(length))
		}
	}
	return max(total/max(count, 1), 1)
}

func costOf(in Inst, r *Registers) uint64 {
	const nearest, towardZero = 0, 1 // which the host can do
	switch {
	case in.Op == JAL && in.Imm == 0: // the host takes at most one branch in a cycle, where it would do several other instructions
		return 3
	case !in.Op.Rounds() || in.Rounding() == nearest || in.Rounding() == towardZero:
	case in.Rounding() != Dynamic || r.FCSR>>roundShift&7 != nearest:
		return vector.FloatCost
	}
	return 1
}

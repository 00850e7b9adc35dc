package trace

import "rookery/internal/riscv"

// A Predictor stands for that of every core. It must learn during the first part of a stretch, whose branches are not kept, so
// a model can choose only what a miss costs. It is McFarling's: one table by address, one by address and history, and a third that
// chooses between them. Returns and direct jumps are always foreseen.
type Predictor struct {
	history                     uint64
	byAddress, byPath, choosers [1 << 12]counter
	targets                     [1 << 9]uint32
}

// A counter goes from -2 to 1, and says yes unless it is negative.
type counter int8

func (c *counter) learn(yes bool) {
	if yes {
		*c = min(*c+1, 1)
	} else {
		*c = max(*c-1, -2)
	}
}

// A jump is an instruction whose successor must be predicted.
type jump struct {
	pc   uint64
	kind uint8
}

const noJump, conditional, indirect = 0, 1, 2

func jumpOf(pc uint64, in *riscv.Inst) jump {
	switch {
	case in.Op.IsBranch():
		return jump{pc, conditional}
	case in.Op == riscv.JALR && in.Rs1 != riscv.RA:
		return jump{pc, indirect}
	}
	return jump{}
}

// foresaw reports whether it would have, and learns.
func (p *Predictor) foresaw(j jump, next uint64, taken bool) bool {
	at := j.pc / 2
	if j.kind == indirect {
		target := &p.targets[(at^p.history%16<<5)%uint64(len(p.targets))]
		right := *target == uint32(next)
		*target, p.history = uint32(next), p.history<<2^(next>>2^next>>5)%16
		return right
	}
	const size = uint64(len(p.byPath))
	plain, byPath, chooser := &p.byAddress[at%size], &p.byPath[(at^p.history)%size], &p.choosers[at%size]
	plainIsRight, pathIsRight := *plain >= 0 == taken, *byPath >= 0 == taken
	right := plainIsRight
	if *chooser < 0 {
		right = pathIsRight
	}
	if plainIsRight != pathIsRight {
		chooser.learn(plainIsRight)
	}
	plain.learn(taken)
	byPath.learn(taken)
	if p.history <<= 1; taken {
		p.history++
	}
	return right
}

package riscv

import (
	"unsafe"

	"rookery/internal/riscv/vector"
)

// A profiled thread has every instruction counted, by block. Its code is translated separately, with a call at each taken
// jump that adds the block to a BlockLog (jit/count.go). The interpreter adds to the same log. Other threads pay nothing.
//
// Invariant: the log holds only blocks whose code is as it was when they ended. So it is drained before translated code
// can change, and at once after a block that was interpreted from memory that can.

// A Block is a run of consecutive instructions. It begins where a thread starts or a jump lands, and ends with the next
// taken jump or trap. A budget runs out only after a taken jump, so blocks do not depend on budgets.
type Block struct{ Start, Instructions, Times uint64 }

// A BlockLog counts blocks. Generated code uses it directly.
type BlockLog struct {
	// Start is the address of the block that is being run, and Left is what was left of the budget there.
	Start uint64
	Left  int64
	// Used is how many bytes of Blocks are in use. The rest are zero.
	Used uint32
	// Index has, for each hash, the offset in bytes of the last block that was added with it. It may be stale.
	Index [1 << BlockHashBits]uint32
	// Blocks has room for all that one entry into generated code can add.
	Blocks [drainAt + MaxSlice]Block
}

// The hash of a block is the top BlockHashBits of the 32-bit product of BlockHashFactor and Start + Instructions<<BlockHashShift.
const (
	BlockHashBits   = 16
	BlockHashShift  = 21
	BlockHashFactor = 0x61c88647
)

const (
	drainAt    = 1 << 16 // blocks in the log
	loggedSize = uint32(unsafe.Sizeof(Block{}))
)

// An Observer is told what a thread does in Count. It must not call the core.
type Observer struct {
	// Executed is told of blocks in the order in which they were first run, while memory still holds their code.
	// The Times of one block may come in several parts.
	Executed func([]Block)
	// Touched may be nil. It is told of the first load and the first store in each page since View.ForgetTouches, as in Survey.
	Touched func(addr uint64, access Access)
	// Traces may be nil. It is told of each instruction that is about to be executed, all of which are then interpreted.
	Traces func(Traced)
}

// Traced is an instruction, and the state that it finds.
type Traced struct {
	PC        uint64
	Word      uint32
	Inst      *Inst
	Registers *Registers
	// Vector is left over from another thread, if its Size is 0.
	Vector *vector.Unit
}

// Count is RunWithVectors for a thread that is profiled.
func (c *Core) Count(v *View, r *Registers, vectors *vector.Registers, budget uint64, o Observer) (uint64, Trap) {
	c.observer = o
	defer func() { c.observer, c.counted = Observer{}, nil }()
	return c.RunWithVectors(v, r, vectors, budget)
}

// ForgetTouches makes Count tell of each page again.
func (v *View) ForgetTouches() {
	if v.space == nil {
		v.core.attach(v) // which may give it the entries that it left off with
	}
	v.space.emptyTLB()
}

// prepareCounting comes before a run that counts, and before the first that no longer does.
func (c *Core) prepareCounting(s *space, pc uint64, left int64) {
	counts := c.observer.Executed != nil
	if s.counts != counts {
		s.counts = counts
		s.dropTexts(func(*mappedText) bool { return true })
		s.forgetEntries()
	}
	if c.observer.Touched != nil {
		s.closeWindow() // accesses through it would not be seen
	}
	if counts {
		c.counted, s.state.Log.Start, s.state.Log.Left = s, pc, left
	}
}

// interpretCounting is interpret, and counts the blocks if the run is counted.
func (c *Core) interpretCounting(s *space, r *Registers, left, pause int64) (_ int64, trap Trap, stopped bool) {
	if !s.counts {
		return c.interpret(s, r, left, pause)
	}
	for {
		left, trap, stopped = c.interpret(s, r, left, left)
		if trap.Cause == noTrap { // it has jumped
			s.endBlock(r.PC, left)
		}
		if stopped || left <= pause {
			return left, trap, stopped
		}
	}
}

// enterCounting runs generated code, whose State.Left is short of the budget by withheld.
func (c *Core) enterCounting(s *space, code uintptr, withheld int64) {
	log := &s.state.Log
	log.Left -= withheld
	c.engine.Enter(s.state, code)
	log.Left += withheld
	if log.isFull() {
		c.drainBlocks()
	}
}

// endBlock counts the block that is being run, and begins one at next.
func (s *space) endBlock(next uint64, left int64) {
	log := &s.state.Log
	start, instructions := log.Start, uint64(log.Left-left)
	log.Start, log.Left = next, left
	if instructions == 0 {
		return
	}
	index := &log.Index[uint32(start+instructions<<BlockHashShift)*BlockHashFactor>>(32-BlockHashBits)]
	if b := &log.Blocks[*index/loggedSize]; b.Start == start && b.Instructions == instructions {
		b.Times++
	} else {
		*index, log.Blocks[log.Used/loggedSize] = log.Used, Block{start, instructions, 1}
		log.Used += loggedSize
	}
	if log.isFull() || !s.isImmutable(start, start+4*instructions) {
		s.core.drainBlocks()
	}
}

// isImmutable reports whether the code in [start, end) is known never to change.
func (s *space) isImmutable(start, end uint64) bool {
	if s.core.engine == nil { // there are no texts
		return start>>PageShift == (end-1)>>PageShift && s.executable(start).frame == nil
	}
	text := s.textAt(start)
	return text != nil && text.copy == nil && end <= text.End
}

func (l *BlockLog) isFull() bool { return l.Used >= drainAt*loggedSize }

// drainBlocks hands the log to the observer. Outside Count it does nothing.
func (c *Core) drainBlocks() {
	if c.counted == nil {
		return
	}
	log := &c.counted.state.Log
	blocks := log.Blocks[:log.Used/loggedSize]
	c.observer.Executed(blocks)
	clear(blocks)
	log.Used = 0
}

package proc

import (
	"rookery/internal/kernel/event"
	"rookery/internal/riscv"
)

// A thread that waits at a barrier of OpenMP's first polls a word for a while, and makes no call if it changes in time. How long that
// takes follows the host. So the model of time is told how many instructions were spent in such loops, and on which word.

// pollCounts has a thread's instructions in polling loops.
type pollCounts struct{ all, told uint64 }

// longestPoll is the most bytes in such a loop.
const longestPoll = 48

// A pollingLoop only loads one word, and leaves by what it finds. It may count its turns.
type pollingLoop struct {
	load riscv.Inst
	// against is the register that the word is compared with.
	against uint8
	size    int
}

// pollingLoopIn reports whether code begins with one.
func pollingLoopIn(code []byte) (loop pollingLoop, found bool) {
	var written, loaded uint32 // sets of registers
	compares := false
	for loop.size < longestPoll {
		in, size := decodeFirst(code[loop.size:])
		sources := uint32(1)<<in.Rs1 | 1<<in.Rs2
		switch op := in.Op; {
		case riscv.LB <= op && op <= riscv.LWU && loop.load.Op == riscv.ILLEGAL:
			loop.load, written, loaded = in, written|1<<in.Rd, loaded|1<<in.Rd
		case riscv.ADDI <= op && op <= riscv.SRAW:
			if written, loaded = written|1<<in.Rd, loaded&^(1<<in.Rd)|min(loaded&sources, 1)<<in.Rd; in.Rd == 0 {
				written, loaded = written&^1, loaded&^1
			}
		case op.IsBranch() && loaded&sources != 0:
			if compares, loop.against = true, in.Rs1; loaded>>in.Rs1&1 != 0 {
				loop.against = in.Rs2
			}
		case !op.IsBranch() && op != riscv.FENCE && (op != riscv.JAL || in.Imm >= 0):
			return loop, false
		}
		back := loop.size + int(in.Imm)
		if loop.size += size; (in.Op.IsBranch() || in.Op == riscv.JAL) && in.Imm <= 0 {
			return loop, back == 0 && compares && written&(1<<loop.load.Rs1|1<<loop.against) == 0
		}
	}
	return loop, false
}

// decodeFirst gives ILLEGAL if the code ends too soon.
func decodeFirst(code []byte) (_ riscv.Inst, size int) {
	var word [4]byte
	have := copy(word[:], code)
	if size = riscv.Length(uint32(word[0])); have < size {
		return riscv.Inst{}, 0
	}
	return riscv.Decode(le.Uint32(word[:])), size
}

// hasPolled reports whether the thread has, since its last event.
func (t *Thread) hasPolled() bool {
	return t.Stride != nil && t.Stride.polls.all != t.Stride.polls.told
}

// notePoll is for a thread that has stopped where every execution does. It tells of the word that the thread waits for, if any.
func (t *Thread) notePoll() {
	if !t.hasPolled() {
		return
	}
	r := &t.Registers
	for back := uint64(0); back < longestPoll && back <= r.PC%riscv.PageSize; back += 2 {
		if loop, found := pollingLoopIn(codeFrom(t.Process.Space, r.PC-back)); found && int(back) < loop.size {
			t.Record(event.Event{Kind: event.Poll, Args: [6]uint64{r.X[loop.load.Rs1] + uint64(loop.load.Imm)}})
			return
		}
	}
}

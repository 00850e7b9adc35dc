package riscv

// longestSpin is how many instructions a round of a loop may have, for Spin to follow it.
const longestSpin = 48

// Spin returns zero unless a thread is in a loop that waits for memory to change: each round loads the same values from the same
// places, stores nothing new, and changes at most one register, which may count the rounds. Otherwise it returns a hash of what is loaded.
func Spin(r Registers, read Reader) (watched uint64) {
	if r.IgnoredBits != 0 {
		return 0
	}
	if watched = read.goRound(&r); watched == 0 {
		return 0
	}
	before, changed := r.X, 0
	if read.goRound(&r) != watched {
		return 0
	}
	for i := range before {
		if before[i] != r.X[i] {
			changed++
		}
	}
	if changed > 1 {
		return 0
	}
	return watched
}

// goRound rehearses until r is back where it was, and returns a hash of the loads on the way, or zero if it does not get there.
func (read Reader) goRound(r *Registers) (loads uint64) {
	const odd = 0x9e3779b97f4a7c15
	start := r.PC
	for range longestSpin {
		in, length, err := read.fetch(r.PC)
		if err != nil {
			return 0
		}
		var held uint64
		isStore := SB <= in.Op && in.Op <= SD
		if isStore || isIntegerLoad(in.Op) {
			if held, err = read.load(r, in); err != nil {
				return 0
			}
		}
		if isIntegerLoad(in.Op) {
			loads = ((loads^r.reach(in).Start)*odd^held)*odd | 1<<63
		}
		if in.Op == FENCE || in.Op == PAUSE || isStore && (held^r.X[in.Rs2&31])<<(64-8*in.Op.Size()) == 0 {
			r.PC += length
		} else if done, _ := read.rehearse(r, in, length); !done {
			return 0
		}
		if r.PC == start {
			return loads
		}
	}
	return 0
}

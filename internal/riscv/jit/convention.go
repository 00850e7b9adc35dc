package jit

import "rookery/internal/riscv"

// GCC and LLVM take the argument registers first, and those are resident. A compiler that takes the lowest free
// register, as Go's does, would find its three busiest in memory. So a unit has one of two conventions, by which registers
// its text names most. The engine makes a convention's swaps on the way in and out, and the core sees to it that code of
// one never leads straight into code of another.

// conventions has the swaps of each. None involves RA or SP.
var conventions = [riscv.Conventions]swaps{0, swapOf(15, 5) | swapOf(14, 6) | swapOf(18, 7)}

// favour says, for each register, how many of the host's instructions the second convention saves on a use of it.
var favour = func() (favour [32]int8) {
	for out, in := range conventions[1].pairs {
		favour[out], favour[in] = -1, 1
	}
	return favour
}()

func favourOf(in riscv.Inst) int64 {
	return int64(favour[in.Rd%32] + favour[in.Rs1%32] + favour[in.Rs2%32])
}

// A call between conventions goes through the core. So the second is only for a large text, which seldom calls another,
// and only if it saves at least once in so many bytes.
const leastForSecond, bytesPerSaving = 256 << 10, 64

// chooseConvention follows the sweep.
func (u *unit) chooseConvention() {
	if len(u.text) >= leastForSecond && u.favour.Load()*bytesPerSaving >= int64(len(u.text)) {
		u.convention = 1
	}
	u.places = usual
	exchange(&u.places, conventions[u.convention])
}

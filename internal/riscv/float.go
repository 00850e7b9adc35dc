package riscv

// executeFloat refuses floating-point arithmetic until package softfloat exists.
func executeFloat(*Registers, Inst) Trap { return Trap{Cause: Illegal} }

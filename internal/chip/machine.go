package chip

import "rookery/internal/machine"

// factory makes the chip's kernels.
func (c *Chip) factory() machine.Factory {
	return func(int, machine.Send) machine.Machine { panic("package kernel is not written yet") }
}

package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

func init() {
	const gap = "the clock can only be read: any change gets EPERM"
	declare(
		Syscall{Name: "adjtimex", Run: func(c *Call) (uint64, error) { return readTimex(c, c.Args[0]) }, Gap: gap},
		Syscall{Name: "clock_adjtime", Run: sysClockAdjtime, Gap: gap},
		Syscall{Name: "clock_settime", Run: sysClockSettime, Gap: fixedMachine},
	)
}

func sysClockSettime(c *Call) (uint64, error) {
	if id := c.Int(0); id > abi.CLOCK_REALTIME { // which nobody can set
		return 0, abi.EINVAL
	}
	return 0, abi.EPERM
}

func sysClockAdjtime(c *Call) (uint64, error) {
	switch id := c.Int(0); {
	case id < 0 || id > abi.CLOCK_TAI:
		return 0, abi.EINVAL
	case id != abi.CLOCK_REALTIME:
		return 0, abi.EOPNOTSUPP
	}
	return readTimex(c, c.Args[1])
}

// readTimex describes a clock that no daemon has ever adjusted.
func readTimex(c *Call, addr uint64) (uint64, error) {
	const unknownError = 16_000_000
	var asked abi.Timex
	if err := c.Load(addr, &asked); err != nil {
		return 0, err
	} else if asked.Modes != 0 && asked.Modes != abi.ADJ_OFFSET_SS_READ {
		return 0, abi.EPERM
	}
	if err := c.awaitFreshTime(); err != nil {
		return 0, err
	}
	c.Store(addr, &abi.Timex{
		Modes: asked.Modes, MaxError: unknownError, EstError: unknownError, Status: abi.STA_UNSYNC, Constant: 2, Precision: 1,
		Tolerance: 500 << 16, Time: abi.NewTimeval(c.Thread.Show(node.Realtime)), Tick: 10_000,
	})
	return abi.TIME_ERROR, nil
}

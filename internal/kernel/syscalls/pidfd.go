package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	declare(
		Syscall{Name: "pidfd_open", Run: sysPidfdOpen, Changes: true, Gap: "takes no flags"},
		Syscall{Name: "pidfd_send_signal", Run: sysPidfdSendSignal},
	)
}

type pidfdOpening struct{ describe, open node.Ask }

var pidfdOpeningState = stateOf[pidfdOpening]()

func sysPidfdOpen(c *Call) (uint64, error) {
	s, pid := pidfdOpeningState(c), proc.PID(c.Int(0))
	if pid <= 0 || c.Int(1) != 0 {
		return 0, abi.EINVAL
	}
	if d, err := proc.Describe(c.Task, &s.describe, pid); err != nil {
		return 0, err
	} else if d.PID != pid {
		return 0, abi.EINVAL
	}
	ticket, err := proc.OpenPID(c.Task, &s.open, pid, 0)
	if err != nil {
		return 0, err
	}
	return c.InstallOne(&c.Ask, abi.O_CLOEXEC, ticket)
}

// namedPID returns the process that a pidfd names, or gone if it has been waited for.
func namedPID(c *Call, fd int, gone abi.Errno) (proc.PID, error) {
	pid, err := caps.Do[proc.PID](c.Task, secondAsk(c), c.Files(), fd, proc.NamedPID{})
	if err == nil && pid == 0 {
		err = gone
	}
	return pid, err
}

func sysPidfdSendSignal(c *Call) (uint64, error) {
	if c.Int(3) != 0 {
		return 0, abi.EINVAL
	}
	pid, err := namedPID(c, c.Int(0), abi.ESRCH)
	if err != nil {
		return 0, err
	}
	info, err := c.sigInfo(c.Int(1), abi.SI_USER, c.Args[2], pid)
	if err != nil {
		return 0, err
	}
	return 0, proc.Kill(c.Task, &c.Ask, pid, info)
}

package syscalls

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	declare(
		Syscall{Name: "pidfd_open", Run: sysPidfdOpen, Changes: true, Gap: "not of a thread"},
		Syscall{Name: "pidfd_send_signal", Run: sysPidfdSendSignal},
	)
}

type pidfdAsks struct{ describe, open node.Ask }

var pidfdAsksOf = stateOf[pidfdAsks]()

func sysPidfdOpen(c *Call) (uint64, error) {
	s, pid := pidfdAsksOf(c), proc.PID(c.Int(0))
	if pid <= 0 || c.Int(1)&^abi.O_NONBLOCK != 0 {
		return 0, abi.EINVAL
	}
	if d, err := proc.Describe(c.Task, &s.describe, pid); err != nil {
		return 0, err
	} else if d.PID != pid {
		return 0, abi.EINVAL
	}
	ticket, err := proc.OpenPID(c.Task, &s.open, pid, uint32(c.Args[1]))
	if err != nil {
		return 0, err
	}
	return c.InstallOne(&c.Ask, abi.O_CLOEXEC, ticket)
}

// namedPID returns the process that a pidfd names, or gone if it has been waited for.
func namedPID(c *Call, ask *node.Ask, fd int, gone abi.Errno) (proc.Named, error) {
	named, err := caps.Do[proc.Named](c.Task, ask, c.Files(), fd, proc.NamedPID{})
	if err == nil && named.PID == 0 {
		err = gone
	}
	return named, err
}

// signalledPID is namedPID for pidfd_send_signal, to which an open /proc/PID is a pidfd too.
func signalledPID(c *Call, fd int) (proc.PID, error) {
	s := &signallingOf(c).pidfd
	named, err := namedPID(c, &s.open, fd, abi.ESRCH)
	if err != abi.EBADF {
		return named.PID, err
	}
	return caps.Do[proc.PID](c.Task, &s.describe, c.Files(), fd, fs.ProcessOf{})
}

func sysPidfdSendSignal(c *Call) (uint64, error) {
	if c.Int(3) != 0 {
		return 0, abi.EINVAL
	}
	pid, err := signalledPID(c, c.Int(0))
	if err != nil {
		return 0, err
	}
	if number, err := c.showPID(pid, nil); err != nil || number == 0 { // it is outside the caller's PID namespace
		return 0, cmp.Or[error](err, abi.EINVAL)
	}
	info, err := c.sigInfo(c.Int(1), abi.SI_USER, c.Args[2], pid)
	if err != nil {
		return 0, err
	}
	return 0, c.send(pid, 0, info)
}

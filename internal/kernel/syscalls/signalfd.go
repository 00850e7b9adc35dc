package syscalls

import (
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/proc"
)

func init() { declare(Syscall{Name: "signalfd4", Run: sysSignalfd, Changes: true}) }

func sysSignalfd(c *Call) (_ uint64, err error) {
	var wanted abi.SigSet
	flags := uint32(c.Args[3])
	if flags&^descriptorFlags != 0 {
		return 0, abi.EINVAL
	}
	if !c.Ask.Begun() {
		if wanted, err = c.loadSigSet(c.Args[1], c.Args[2]); err != nil {
			return 0, err
		}
	}
	if c.Int(0) != -1 {
		_, err := apply[any](c, proc.WatchSignals{Wanted: wanted})
		return uint64(c.Int(0)), err
	}
	return installNew(c, flags, func() (caps.Ticket, error) { return proc.NewSignalFD(c.Node, wanted, flags), nil })
}

// readSignal takes one signal, and returns it as a struct signalfd_siginfo.
func readSignal(c *Call, from caps.Cap, wanted proc.SignalsWanted) ([]byte, error) {
	if err := c.guard(from); err != nil {
		return nil, err
	}
	info, err := c.Thread.ReadSignal(wanted.Signals)
	switch {
	case err != nil:
		return nil, err
	case info == nil && wanted.Nonblocking:
		return nil, abi.EAGAIN
	case info == nil && c.Task.Interrupted():
		return nil, abi.ERESTARTSYS
	case info == nil:
		return nil, c.Thread.AwaitSignal()
	}
	const signal, code, pid, uid, timer, overruns, status, number, pointer = 0, 8, 12, 16, 24, 32, 40, 44, 48
	b, le := make([]byte, abi.SigInfoSize), binary.LittleEndian
	first, second := pid, uid
	if info.Code == abi.SI_TIMER {
		first, second = timer, overruns
	}
	b[signal] = byte(info.Signal)
	le.PutUint32(b[code:], uint32(info.Code))
	le.PutUint32(b[first:], uint32(info.PID))
	le.PutUint32(b[second:], uint32(info.UID))
	le.PutUint32(b[status:], uint32(info.Value))
	le.PutUint32(b[number:], uint32(info.Value))
	le.PutUint64(b[pointer:], info.Value)
	return b, nil
}

package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() {
	declare(
		Syscall{Name: "semop", Run: func(c *Call) (uint64, error) { return semop(c, 0) }},
		Syscall{Name: "semtimedop", Run: func(c *Call) (uint64, error) { return semop(c, c.Args[3]) }},
	)
}

func semop(c *Call, timeoutAddr uint64) (uint64, error) {
	op := &sysv.Operate{ID: c.ipcID(), PID: c.Thread.Process.PID, By: c.Thread.Credentials, List: c.Thread.UndoList, Deadline: machine.Never}
	if !c.Ask.Begun() {
		if err := loadSemop(c, op, timeoutAddr); err != nil {
			return 0, err
		}
		if op.Undoes() {
			c.Thread.UndoAt.Add(op.ID.Home(c.Node))
		}
	}
	_, err := askIPC[any](c, op)
	return 0, err
}

func loadSemop(c *Call, op *sysv.Operate, timeoutAddr uint64) error {
	count := uint32(c.Args[2])
	switch {
	case count > abi.SEMOPM:
		return abi.E2BIG
	case count == 0:
		return abi.EINVAL
	}
	op.Ops = make([]abi.Sembuf, count)
	if err := c.Load(c.Args[1], op.Ops); err != nil || timeoutAddr == 0 {
		return err
	}
	timeout, err := c.Timespec(timeoutAddr)
	if err == nil {
		op.Deadline = c.Deadline(timeout)
	}
	return err
}

// controlSemaphores is semctl, for the commands that concern the semaphores themselves.
func controlSemaphores(c *Call) (_ uint64, err error) {
	r := sysv.Values{ID: c.ipcID(), Number: c.Int(1), Command: c.Int(2), PID: c.Thread.Process.PID, By: c.Thread.Credentials}
	if !c.Ask.Begun() {
		if r.New, err = newSemaphoreValues(c); err != nil {
			return 0, err
		}
	}
	answer, err := askIPC[any](c, r)
	if values, all := answer.([]uint16); all {
		c.Store(c.Args[3], values)
	}
	result, _ := answer.(int)
	if r.Command == abi.GETPID {
		return c.showPID(int32(result), err)
	}
	return uint64(result), err
}

var setSizeOf = stateOf[node.Ask]()

func newSemaphoreValues(c *Call) ([]uint16, error) {
	switch c.Int(2) {
	case abi.SETVAL:
		if value := c.Int(3); value < 0 || value > abi.SEMVMX {
			return nil, abi.ERANGE
		}
		return []uint16{uint16(c.Args[3])}, nil
	case abi.SETALL: // only the set's home knows how many to read
		stat := &sysv.Control{Kind: sysv.Set, ID: c.ipcID(), Command: abi.IPC_STAT}
		status, err := node.Do[sysv.Status](c.Task, setSizeOf(c), stat.ID.Home(c.Node), stat)
		if err != nil {
			return nil, err
		}
		values := make([]uint16, status.Set.Nsems)
		return values, c.Load(c.Args[3], values)
	}
	return nil, nil
}

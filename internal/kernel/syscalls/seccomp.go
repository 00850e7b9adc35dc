package syscalls

import (
	"golang.org/x/net/bpf"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/seccomp"
)

func init() {
	declare(Syscall{Name: "seccomp", Run: sysSeccomp, Gap: "no listeners; nothing is logged, and a kill leaves no core file"})
}

func sysSeccomp(c *Call) (uint64, error) {
	switch operation, flags := c.Int(0), c.Int(1); {
	case operation == abi.SECCOMP_SET_MODE_FILTER:
		return addFilter(c, flags)
	case operation == abi.SECCOMP_SET_MODE_STRICT && flags == 0 && c.Args[2] == 0:
		return setSeccompMode(c, abi.SECCOMP_MODE_STRICT)
	case operation == abi.SECCOMP_GET_ACTION_AVAIL && flags == 0:
		return 0, checkFilterAction(c)
	}
	return 0, abi.EINVAL
}

func setSeccompMode(c *Call, mode uint64) (uint64, error) {
	if mode == abi.SECCOMP_MODE_FILTER {
		return addFilter(c, 0)
	} else if mode != abi.SECCOMP_MODE_STRICT || c.Thread.Filters != nil {
		return 0, abi.EINVAL
	}
	c.Thread.SetFilters(&seccomp.Filters{Strict: true})
	return 0, nil
}

func checkFilterAction(c *Call) error {
	var action uint32
	if err := c.Load(c.Args[2], &action); err != nil {
		return err
	}
	switch action {
	case abi.SECCOMP_RET_KILL_PROCESS, abi.SECCOMP_RET_KILL_THREAD, abi.SECCOMP_RET_TRAP, abi.SECCOMP_RET_ERRNO,
		abi.SECCOMP_RET_TRACE, abi.SECCOMP_RET_LOG, abi.SECCOMP_RET_ALLOW:
		return nil
	}
	return abi.EOPNOTSUPP
}

func addFilter(c *Call, flags int) (_ uint64, err error) {
	const known = abi.SECCOMP_FILTER_FLAG_TSYNC | abi.SECCOMP_FILTER_FLAG_LOG | abi.SECCOMP_FILTER_FLAG_SPEC_ALLOW | abi.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	if flags&^known != 0 {
		return 0, abi.EINVAL
	}
	t := c.Thread
	r := &proc.SpreadFilters{PID: t.Process.PID, NoNewPrivileges: t.NoNewPrivileges}
	if !c.Ask.Begun() {
		if r.Filters, err = loadFilter(c); err != nil {
			return 0, err
		}
	}
	if flags&abi.SECCOMP_FILTER_FLAG_TSYNC == 0 {
		t.SetFilters(r.Filters)
		return 0, nil
	}
	refuser, err := node.Do[proc.PID](c.Task, &c.Ask, t.Process.Home, r)
	if refuser != 0 && flags&abi.SECCOMP_FILTER_FLAG_TSYNC_ESRCH != 0 {
		return 0, abi.ESRCH
	}
	return c.showPID(refuser, err)
}

// loadFilter returns the thread's filters, with the struct sock_fprog of the third argument.
func loadFilter(c *Call) (*seccomp.Filters, error) {
	var header struct {
		Length uint16
		_      [6]byte
		Addr   uint64
	}
	switch err := c.Load(c.Args[2], &header); {
	case err != nil:
		return nil, err
	case header.Length == 0 || header.Length > seccomp.MostInstructions:
		return nil, abi.EINVAL
	case !c.Thread.NoNewPrivileges && !c.Thread.Credentials.CapableWithin(abi.CAP_SYS_ADMIN):
		return nil, abi.EACCES
	}
	program := make([]bpf.RawInstruction, header.Length)
	if err := c.Load(header.Addr, program); err != nil {
		return nil, err
	}
	return c.Thread.Filters.With(c.Node, program)
}

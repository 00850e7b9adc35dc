package syscalls

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/riscv"
)

func init() {
	declare(
		Syscall{Name: "sysinfo", Run: sysSysinfo, Gap: "a kernel that is silent for three seconds counts as it last did"},
		Syscall{Name: "getrandom", Run: sysGetrandom, Gap: "whoever can read the chip's logs can work the bytes out"},
		Syscall{Name: "prctl", Run: sysPrctl, Gap: "only names, DUMPABLE, NO_NEW_PRIVS, SECCOMP, PTRACER, CHILD_SUBREAPER, MCE_KILL, capabilities and securebits, the timers' slack and the parent's death signal"},
		Syscall{Name: "personality", Run: sysPersonality, Gap: "addresses are never random; no MMAP_PAGE_ZERO"},
		Syscall{Name: "prlimit64", Run: func(c *Call) (uint64, error) {
			return limit(c, c.pid(0), c.Int(1), c.Args[2], c.Args[3])
		}},
		Syscall{Name: "getrlimit", Run: func(c *Call) (uint64, error) {
			return limit(c, c.Thread.Process.PID, c.Int(0), 0, c.Args[1])
		}},
		Syscall{Name: "setrlimit", Run: func(c *Call) (uint64, error) {
			return limit(c, c.Thread.Process.PID, c.Int(0), c.Args[1], 0)
		}},
	)
}

var pollOfChip = stateOf[proc.Poll]()

// sysSysinfo asks every kernel, unless the guest throws their figures away. Every run of a compiler does: glibc
// calls it for the total memory alone, into a buffer on the stack. A debugger could still look at them, or stop on the way.
func sysSysinfo(c *Call) (uint64, error) {
	addr, poll := c.Args[0], pollOfChip(c)
	if !poll.Begun() && !c.Thread.Process.Debugged() && c.Thread.Trace == nil {
		storeSysinfo(c, proc.OwnStatistics(c.Node))
		if err := c.Mem.Flush(); err != nil {
			return 0, err
		}
		after := c.Thread.Registers
		after.X[abi.RegA0] = 0
		polled := []riscv.Range{{Start: addr + 8, End: addr + 32}, {Start: addr + 40, End: addr + 56}, {Start: addr + 80, End: addr + 82}} // Loads, Free and Shared, Processes
		var blocks []riscv.Block
		read := func(addr uint64, into []byte, access riscv.Access) error {
			if c.Thread.Profiler != nil && access == riscv.Execute && addr == after.PC {
				blocks = append(blocks, riscv.Block{Start: addr, Instructions: 1, Times: 1})
			}
			return c.Mem.ReadFor(addr, into, access)
		}
		if executed, err := riscv.Discards(&after, polled, read); err == node.ErrWait {
			return 0, err
		} else if executed > 0 {
			c.Sequel = &Sequel{after, executed, blocks}
			return 0, nil
		}
	}
	chip, err := poll.Step(c.Task)
	if err == nil {
		c.Thread.Process.NoteReading("the load and the free memory")
		storeSysinfo(c, chip)
	}
	return 0, err
}

func storeSysinfo(c *Call, chip proc.Statistics) {
	var info struct {
		Uptime      int64
		Loads       [3]uint64
		Total, Free uint64
		Shared      uint64
		_           [3]uint64
		Processes   uint16
		_           [22]byte
		Unit        uint32
		_           uint32
	}
	info.Total = c.Node.TotalMemory()
	info.Uptime, info.Loads, info.Free = (c.Thread.Show(node.Uptime)+node.Second-1)/node.Second, chip.Loads, info.Total-min(chip.Used, info.Total)
	info.Shared, info.Processes, info.Unit = chip.Files, uint16(chip.Tasks), 1
	c.Store(c.Args[0], &info)
}

func sysGetrandom(c *Call) (uint64, error) {
	const knownFlags, most = 7, 1 << 20
	if c.Int(2)&^knownFlags != 0 {
		return 0, abi.EINVAL
	}
	if err := c.Task.AwaitRandom(); err != nil {
		return 0, err
	}
	room := roomState(c)
	if err := c.measure(c.Args[0], min(c.Args[1], most), room); err != nil {
		return 0, err
	} else if *room == 0 && c.Args[1] != 0 {
		return 0, abi.EFAULT
	}
	b := make([]byte, *room)
	c.Task.FillRandom(b)
	c.Mem.Write(c.Args[0], b)
	return uint64(len(b)), nil
}

func sysPersonality(c *Call) (uint64, error) {
	const query = 0xffffffff
	old := c.Thread.Personality
	if uint32(c.Args[0]) != query {
		c.Thread.Personality = uint32(c.Args[0])
	}
	return uint64(old), nil
}

// truth is a bool as a call returns it.
func truth(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func sysPrctl(c *Call) (uint64, error) {
	switch p := c.Thread.Process; c.Int(0) {
	case abi.PR_GET_DUMPABLE:
		a, err := c.Attributes()
		if err != nil || a.Undumpable {
			return 0, err
		}
		return 1, nil
	case abi.PR_SET_DUMPABLE:
		if c.Args[1] <= 1 {
			return c.Edit(&c.Ask, setDumpable(c.Args[1] == 1))
		}
	case abi.PR_GET_SECCOMP:
		mode, _ := c.Thread.Filters.Mode()
		return uint64(mode), nil
	case abi.PR_SET_SECCOMP:
		return setSeccompMode(c, c.Args[1])
	case abi.PR_SET_PTRACER: // any process of the job may attach already
		return 0, nil
	case abi.PR_OFFER_DESCRIPTORS:
		return c.Edit(&c.Ask, offerDescriptors(c.Args[1] != 0))
	case abi.PR_SET_CHILD_SUBREAPER:
		return c.Edit(&c.Ask, proc.SetSubreaper(c.Args[1] != 0))
	case abi.PR_GET_CHILD_SUBREAPER:
		a, err := c.Attributes()
		if err == nil {
			c.Store(c.Args[1], int32(truth(a.Subreaper)))
		}
		return 0, err
	case abi.PR_SET_KEEPCAPS, abi.PR_GET_KEEPCAPS, abi.PR_SET_SECUREBITS, abi.PR_GET_SECUREBITS, abi.PR_CAPBSET_READ, abi.PR_CAPBSET_DROP, abi.PR_CAP_AMBIENT:
		return controlCapabilities(c)
	case abi.PR_SET_NO_NEW_PRIVS:
		if [4]uint64(c.Args[1:]) == [4]uint64{1} {
			c.Thread.NoNewPrivileges = true
			return 0, nil
		}
	case abi.PR_GET_NO_NEW_PRIVS:
		if [4]uint64(c.Args[1:]) == [4]uint64{} {
			return truth(c.Thread.NoNewPrivileges), nil
		}
	case abi.PR_MCE_KILL:
		if args := [4]uint64(c.Args[1:]); args == [4]uint64{abi.PR_MCE_KILL_CLEAR} {
			c.Thread.MemoryErrors = abi.PR_MCE_KILL_DEFAULT
			return 0, nil
		} else if args == [4]uint64{abi.PR_MCE_KILL_SET, min(args[1], abi.PR_MCE_KILL_DEFAULT)} {
			c.Thread.MemoryErrors = uint8(args[1])
			return 0, nil
		}
	case abi.PR_MCE_KILL_GET:
		if [4]uint64(c.Args[1:]) == [4]uint64{} {
			return uint64(c.Thread.MemoryErrors), nil
		}
	case abi.PR_SET_TIMERSLACK:
		c.Thread.TimerSlack = cmp.Or(c.Args[1], c.Thread.FirstSlack)
		return 0, nil
	case abi.PR_GET_TIMERSLACK:
		return c.Thread.TimerSlack, nil
	case abi.PR_SET_TAGGED_ADDR_CTRL, abi.PR_GET_TAGGED_ADDR_CTRL, abi.PR_RISCV_V_SET_CONTROL, abi.PR_RISCV_V_GET_CONTROL:
		return controlHardware(c)
	case abi.PR_SET_NAME:
		return setName(c)
	case abi.PR_GET_NAME:
		a, err := c.Attributes()
		if err != nil {
			return 0, err
		}
		name := make([]byte, 16)
		if copy(name, c.Thread.Name) == 0 {
			copy(name, a.Name)
		}
		c.Mem.Write(c.Args[1], name)
		return 0, nil
	case abi.PR_SET_PDEATHSIG:
		if c.Args[1] > uint64(abi.MaxSignal) {
			return 0, abi.EINVAL
		}
		return 0, c.Ask.Do(c.Task, p.Home, proc.DeathWish{PID: p.PID, Set: true, Signal: abi.Signal(c.Args[1])})
	case abi.PR_GET_PDEATHSIG:
		signal, err := node.Do[int32](c.Task, &c.Ask, p.Home, proc.DeathWish{PID: p.PID})
		if err == nil {
			c.Store(c.Args[1], signal)
		}
		return 0, err
	}
	return 0, abi.EINVAL
}

func setName(c *Call) (uint64, error) {
	t := c.Thread
	if !c.Ask.Begun() {
		name, err := c.Mem.String(c.Args[1], 16)
		if err == abi.ENAMETOOLONG {
			b := make([]byte, 15)
			err = c.Mem.Read(c.Args[1], b)
			name = string(b)
		}
		if err != nil {
			return 0, err
		}
		if t.Name = name; t.TID != t.Process.PID {
			return 0, nil
		}
	}
	return c.Edit(&c.Ask, proc.SetName(t.Name))
}

// limit reads and sets a resource's limit. Either address may be 0.
func limit(c *Call, pid proc.PID, resource int, next, previous uint64) (uint64, error) {
	if resource < 0 || resource >= abi.RLIM_NLIMITS {
		return 0, abi.EINVAL
	}
	r := &proc.SetLimit{PID: pid, Resource: resource, Caller: c.Thread.Process.PID, By: c.Thread.Credentials}
	if next != 0 && !c.Ask.Begun() {
		r.Limit = new(abi.Rlimit)
		if err := c.Load(next, r.Limit); err != nil {
			return 0, err
		}
		if r.Limit.Cur > r.Limit.Max {
			return 0, abi.EINVAL
		} else if resource == abi.RLIMIT_NOFILE && r.Limit.Max > caps.MaxDescriptors {
			return 0, abi.EPERM
		}
	}
	old, err := node.Do[abi.Rlimit](c.Task, &c.Ask, c.Node.ID, r)
	if err != nil {
		return 0, err
	}
	if previous != 0 {
		c.storeWords(previous, old.Cur, old.Max)
	}
	return 0, nil
}

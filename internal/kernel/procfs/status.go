package procfs

import (
	"cmp"
	"fmt"
	"math/bits"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc/terminal"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

// The files that ps reads: stat, statm and status.

// measure adds up a process's memory, on whatever kernels that is.
func measure(t *node.Task, q *fs.Query, d *proc.Description) (vm.Measured, error) {
	if !hasProgram(d) {
		return vm.Measured{}, nil
	}
	if err := q.Round.AskAll(t, node.Set{t.Node.ID}, &proc.MeasureMemory{PID: d.PID}); err != nil {
		return vm.Measured{}, err
	}
	answer, _ := q.Round.Answer(0)
	m, _ := answer.(vm.Measured) // it may have ended meanwhile
	return m, nil
}

// threadAndMemory asks for both at once.
func threadAndMemory(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (proc.ThreadDescription, vm.Measured, error) {
	thread, err := threadOf(t, q, d, f)
	memory, waiting := measure(t, q, d)
	return thread, memory, cmp.Or(waiting, err)
}

// dispositions are the signals that the process ignores, and those that it catches.
func dispositions(d *proc.Description) (ignored, caught abi.SigSet) {
	for signal := abi.Signal(1); signal <= abi.MaxSignal; signal++ {
		switch d.Attributes.Action(signal).Handler {
		case abi.SIG_DFL:
		case abi.SIG_IGN:
			ignored |= signal.Set()
		default:
			caught |= signal.Set()
		}
	}
	return ignored, caught
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// stat has the 52 fields of proc_pid_stat(5). Those that are left at zero are obsolete, or count what cannot happen here.
func stat(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (string, error) {
	thread, memory, err := threadAndMemory(t, q, d, f)
	a, tty := &d.Attributes, terminal.None
	if err == nil && a.Terminal != (node.Name{}) {
		tty, err = node.Do[terminal.Description](t, &q.Asks[2], a.Terminal.Home, terminal.Describe{Terminal: a.Terminal})
	}
	tid, parent, group, session := thread.TID, a.Parent, a.Group, a.Session
	ids := []*proc.PID{&tid, &parent, &group, &session}
	if tty.Foreground > 0 {
		ids = append(ids, &tty.Foreground)
	}
	if err == nil {
		err = show(t, q, ids...)
	}
	if err != nil {
		return "", err
	}
	const forkedWithoutExec = 0x40
	ignored, caught := dispositions(d)
	at, used, started := command(d).Layout, thread.Time, cmp.Or(thread.Started, d.Started)
	if f.index == 0 {
		used, started = d.Time, d.Started
	}
	fields := [53]any{
		1: tid, 2: "(" + thread.Name + ")", 3: string(thread.State), 4: parent, 5: group, 6: session,
		7: tty.Device, 8: tty.Foreground, 9: forkedWithoutExec * oneIf(d.OnlyForked), 10: used.Faults, 11: d.ChildTime.Faults,
		14: clockTicks(used.User), 15: clockTicks(used.System), 16: clockTicks(d.ChildTime.User), 17: clockTicks(d.ChildTime.System),
		18: 20 + thread.Settings.Nice, 19: thread.Settings.Nice, 20: max(1, len(d.Threads)), 22: clockTicks(max(0, started-t.Node.Config.Booted)),
		23: memory.All.Size, 24: memory.Resident() / vm.PageSize, 25: a.Limits[abi.RLIMIT_RSS].Cur, 26: at.Code, 27: at.CodeEnd, 28: at.Stack,
		31: uint32(thread.Pending), 32: uint32(thread.Blocked), 33: uint32(ignored), 34: uint32(caught), 35: oneIf(thread.State != proc.Running),
		38: int(d.ExitSignal), 39: thread.Kernel, 41: thread.Settings.Policy &^ abi.SCHED_RESET_ON_FORK,
		45: at.Data, 46: at.DataEnd, 47: at.Heap, 48: at.Arguments, 49: at.Environment, 50: at.Environment, 51: at.EnvironmentEnd, 52: int(d.Status),
	}
	for i := range fields {
		if fields[i] == nil {
			fields[i] = 0
		}
	}
	return fmt.Sprintln(fields[1:]...), nil
}

// codeSize is that of the program's own code, in whole pages.
func codeSize(d *proc.Description) uint64 {
	at := command(d).Layout
	return vm.RoundUp(at.CodeEnd) - vm.RoundDown(at.Code)
}

func statm(t *node.Task, q *fs.Query, d *proc.Description, _ processFile) (string, error) {
	const page = vm.PageSize
	m, err := measure(t, q, d)
	return fmt.Sprintln(m.All.Size/page, m.Resident()/page, m.Files/page, codeSize(d)/page, 0, (m.All.Data+m.All.Stack)/page, 0), err
}

var (
	stateNames  = map[proc.State]string{proc.Running: "running", proc.Sleeping: "sleeping", proc.Stopped: "stopped", proc.Traced: "tracing stop", proc.Zombie: "zombie"}
	nameEscapes = strings.NewReplacer("\n", `\n`, `\`, `\\`)
)

// leastTable is the smallest table of descriptors that Linux has. Larger ones are powers of two.
const leastTable = 64

func status(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (string, error) {
	thread, m, err := threadAndMemory(t, q, d, f)
	if err != nil {
		return "", err
	}
	a := &d.Attributes
	numbers, err := numbersIn(t, q, a.Credentials, d.PID, thread.TID, a.Group, a.Session, a.Parent, thread.Tracer)
	if err != nil {
		return "", err
	}
	var b strings.Builder
	fmt.Fprintf(&b, "Name:\t%s\nUmask:\t%04o\nState:\t%c (%s)\n", nameEscapes.Replace(thread.Name), a.FS.Umask, thread.State, stateNames[thread.State])
	fmt.Fprintf(&b, "Tgid:\t%s\nNgid:\t0\nPid:\t%s\n", outermost(numbers[0]), outermost(numbers[1]))
	fmt.Fprintf(&b, "PPid:\t%s\nTracerPid:\t%s\n", outermost(numbers[4]), outermost(numbers[5]))
	c, users := thread.Settings.Credentials.Get(), q.Credentials.Users()
	c.User, c.Group, c.Groups = users.ShowIDs(cred.UserIDs, c.User), users.ShowIDs(cred.GroupIDs, c.Group), users.ShowGroups(c.Groups)
	fmt.Fprintf(&b, "Uid:\t%d\t%d\t%d\t%d\n", c.User.Real, c.User.Effective, c.User.Saved, c.User.FS)
	fmt.Fprintf(&b, "Gid:\t%d\t%d\t%d\t%d\n", c.Group.Real, c.Group.Effective, c.Group.Saved, c.Group.FS)
	fmt.Fprintf(&b, "FDSize:\t%d\n", oneIf(hasProgram(d))<<bits.Len(uint(max(d.Descriptors, leastTable)-1)))
	fmt.Fprintf(&b, "Groups:\t%s \n", strings.Trim(fmt.Sprint(c.Groups), "[]"))
	fmt.Fprintf(&b, "NStgid:%s\nNSpid:%s\nNSpgid:%s\nNSsid:%s\nKthread:\t0\n", numbers[0], numbers[1], numbers[2], numbers[3])
	if hasProgram(d) {
		code := min(codeSize(d), m.All.Code)
		b.WriteString(kilobytes("%s\t%8d kB\n", []figure{
			{"VmSize", m.All.Size}, {"VmLck", m.All.Locked}, {"VmPin", 0}, {"VmHWM", max(d.Peak, m.Resident())}, {"VmRSS", m.Resident()},
			{"RssAnon", m.Private}, {"RssFile", m.Files},
			{"VmData", m.All.Data}, {"VmStk", m.All.Stack}, {"VmExe", code}, {"VmLib", m.All.Code - code}, {"VmSwap", 0},
		}))
	}
	ignored, caught := dispositions(d)
	fmt.Fprintf(&b, "Threads:\t%d\n", max(1, len(d.Threads)))
	fmt.Fprintf(&b, "SigPnd:\t%016x\nShdPnd:\t%016x\nSigBlk:\t%016x\n", thread.Pending, d.Pending, thread.Blocked)
	fmt.Fprintf(&b, "SigIgn:\t%016x\nSigCgt:\t%016x\n", ignored, caught)
	fmt.Fprintf(&b, "CapInh:\t%016x\nCapPrm:\t%016x\nCapEff:\t%016x\n", c.Inheritable, c.Permitted, c.Effective)
	fmt.Fprintf(&b, "CapBnd:\t%016x\nCapAmb:\t%016x\nNoNewPrivs:\t%d\n", c.Bounding, c.Ambient, oneIf(thread.Settings.NoNewPrivileges))
	mode, filters := thread.Settings.Filters.Mode()
	fmt.Fprintf(&b, "Seccomp:\t%d\nSeccomp_filters:\t%d\n", mode, filters)
	fmt.Fprintf(&b, "Cpus_allowed:\t%s\nCpus_allowed_list:\t%s\n", cpuMask(thread.Affinity, t.Node.Kernels()), cpuList(thread.Affinity))
	b.WriteString("Mems_allowed:\t1\nMems_allowed_list:\t0\n")
	fmt.Fprintf(&b, "voluntary_ctxt_switches:\t%d\nnonvoluntary_ctxt_switches:\t%d\n", thread.Time.Sleeps, thread.Time.Preemptions)
	return b.String(), nil
}

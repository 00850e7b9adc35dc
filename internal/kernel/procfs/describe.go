package procfs

import (
	"cmp"
	"fmt"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc/terminal"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

// A processText gives a file in /proc/PID or in /proc/PID/task/TID.
type processText func(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (string, error)

// described is a text that is the same for all of a process's threads.
func described(text func(*proc.Description) string) processText {
	return func(_ *node.Task, _ *fs.Query, d *proc.Description, _ processFile) (string, error) {
		return text(d), nil
	}
}

// withThread is a text about one thread. As in Linux, /proc/PID shows the first, but with the CPU time of all.
func withThread(text func(*proc.Description, *proc.ThreadDescription) string) processText {
	return func(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (string, error) {
		thread, err := proc.DescribeThread(t, &q.Asks[1], d, cmp.Or(f.index, f.pid))
		if err != nil {
			return "", err
		}
		if f.index == 0 {
			thread.Time = d.Time
		}
		if thread.Affinity == nil {
			thread.Affinity = t.Node.Everyone()
		}
		thread.Name = cmp.Or(thread.Name, d.Attributes.Name)
		return text(d, &thread), nil
	}
}

// hasProgram is false of a process with no memory and no descriptors.
func hasProgram(d *proc.Description) bool {
	return d.State != proc.Zombie && d.PID != proc.Init && d.PID != fs.Unborn
}

func command(d *proc.Description) proc.Command {
	if d.Attributes.Command == nil || d.State == proc.Zombie {
		return proc.Command{}
	}
	return *d.Attributes.Command
}

func terminated(list []string) string {
	if len(list) == 0 {
		return ""
	}
	return strings.Join(list, "\x00") + "\x00"
}

func cmdline(d *proc.Description) string { return terminated(command(d).Argv) }
func environ(d *proc.Description) string { return terminated(command(d).Env) }

func auxv(d *proc.Description) string { return string(command(d).Aux) }

func comm(_ *proc.Description, thread *proc.ThreadDescription) string { return thread.Name + "\n" }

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

func stat(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (_ string, err error) {
	tty := terminal.None
	if name := d.Attributes.Terminal; name != (node.Name{}) {
		if tty, err = node.Do[terminal.Description](t, &q.Asks[2], name.Home, terminal.Describe{Terminal: name}); err != nil {
			return "", err
		}
	}
	return withThread(func(d *proc.Description, thread *proc.ThreadDescription) string {
		return statText(d, thread, tty)
	})(t, q, d, f)
}

// statText has the 52 fields of proc_pid_stat(5). Those that mean nothing here are zero.
func statText(d *proc.Description, thread *proc.ThreadDescription, tty terminal.Description) string {
	a := &d.Attributes
	ignored, caught := dispositions(d)
	fields := [53]any{
		1: thread.TID, 2: "(" + thread.Name + ")", 3: string(thread.State), 4: a.Parent, 5: a.Group, 6: a.Session,
		7: tty.Device, 8: tty.Foreground, 10: thread.Time.Faults, 11: d.ChildTime.Faults,
		14: clockTicks(thread.Time.User), 15: clockTicks(thread.Time.System), 16: clockTicks(d.ChildTime.User), 17: clockTicks(d.ChildTime.System),
		18: 20 + thread.Settings.Nice, 19: thread.Settings.Nice, 20: max(1, len(d.Threads)), 22: clockTicks(d.Started),
		23: d.Size, 24: (d.Resident + d.Shared) / vm.PageSize, 25: a.Limits[abi.RLIMIT_RSS].Cur,
		31: uint32(thread.Pending), 32: uint32(thread.Blocked), 33: uint32(ignored), 34: uint32(caught), 38: int(abi.SIGCHLD), 39: thread.Kernel,
		41: thread.Settings.Policy &^ abi.SCHED_RESET_ON_FORK,
	}
	for i := range fields {
		if fields[i] == nil {
			fields[i] = 0
		}
	}
	return fmt.Sprintln(fields[1:]...)
}

func statm(d *proc.Description) string {
	return fmt.Sprintf("%d %d %d 0 0 %d 0\n", d.Size/vm.PageSize, (d.Resident+d.Shared)/vm.PageSize, d.Shared/vm.PageSize, d.Resident/vm.PageSize)
}

var stateNames = map[proc.State]string{
	proc.Running: "running", proc.Sleeping: "sleeping", proc.Stopped: "stopped", proc.Zombie: "zombie",
}

// measure completes a description with the memory that other kernels than the process's home keep count of.
func measure(t *node.Task, q *fs.Query, d *proc.Description) (vm.Measured, error) {
	if err := q.Round.AskAll(t, node.Set{t.Node.ID}, &proc.MeasureMemory{PID: d.PID}); err != nil {
		return vm.Measured{}, err
	}
	answer, _ := q.Round.Answer(0)
	m, _ := answer.(vm.Measured) // a zombie has none
	d.Size, d.Resident, d.Shared = m.All.Size-m.All.Stack+m.All.StackMapped, m.Private, m.Files
	return m, nil
}

// measured is a text that shows how much memory a process has.
func measured(text processText) processText {
	return func(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (string, error) {
		if len(d.Kernels) > 0 {
			if _, err := measure(t, q, d); err != nil {
				return "", err
			}
		}
		return text(t, q, d, f)
	}
}

func status(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (string, error) {
	memory, err := measure(t, q, d)
	if err != nil {
		return "", err
	}
	return withThread(func(d *proc.Description, thread *proc.ThreadDescription) string {
		return statusText(d, thread, memory.All)
	})(t, q, d, f)
}

func statusText(d *proc.Description, thread *proc.ThreadDescription, memory vm.Totals) string {
	var b strings.Builder
	a := &d.Attributes
	fmt.Fprintf(&b, "Name:\t%s\nUmask:\t%04o\nState:\t%c (%s)\n", thread.Name, a.FS.Umask, thread.State, stateNames[thread.State])
	fmt.Fprintf(&b, "Tgid:\t%d\nPid:\t%d\nPPid:\t%d\nTracerPid:\t0\n", d.PID, thread.TID, a.Parent)
	c := thread.Settings.Credentials.Get()
	fmt.Fprintf(&b, "Uid:\t%d\t%d\t%d\t%d\n", c.User.Real, c.User.Effective, c.User.Saved, c.User.FS)
	fmt.Fprintf(&b, "Gid:\t%d\t%d\t%d\t%d\n", c.Group.Real, c.Group.Effective, c.Group.Saved, c.Group.FS)
	fmt.Fprintf(&b, "Groups:\t%s \n", strings.Trim(fmt.Sprint(c.Groups), "[]"))
	fmt.Fprintf(&b, "VmSize:\t%8d kB\nVmLck:\t%8d kB\nVmHWM:\t%8d kB\nVmRSS:\t%8d kB\n", memory.Size>>10, memory.Locked>>10, max(d.Peak, d.Resident+d.Shared)>>10, (d.Resident+d.Shared)>>10)
	fmt.Fprintf(&b, "VmData:\t%8d kB\nVmStk:\t%8d kB\nVmSwap:\t       0 kB\nThreads:\t%d\n", memory.Data>>10, memory.Stack>>10, max(1, len(d.Threads)))
	ignored, caught := dispositions(d)
	fmt.Fprintf(&b, "SigPnd:\t%016x\nShdPnd:\t%016x\nSigBlk:\t%016x\n", thread.Pending, d.Pending, thread.Blocked)
	fmt.Fprintf(&b, "SigIgn:\t%016x\nSigCgt:\t%016x\n", ignored, caught)
	fmt.Fprintf(&b, "CapInh:\t%016x\nCapPrm:\t%016x\nCapEff:\t%016x\n", c.Inheritable, c.Permitted, c.Effective)
	fmt.Fprintf(&b, "CapBnd:\t%016x\nCapAmb:\t%016x\nNoNewPrivs:\t%d\n", c.Bounding, c.Ambient, map[bool]int{true: 1}[thread.Settings.NoNewPrivileges])
	fmt.Fprintf(&b, "Cpus_allowed_list:\t%s\n", cpuList(thread.Affinity))
	return b.String()
}

// limits is in the order of their numbers.
func limits(d *proc.Description) string {
	rows := [abi.RLIM_NLIMITS][2]string{
		{"cpu time", "seconds"}, {"file size", "bytes"}, {"data size", "bytes"}, {"stack size", "bytes"}, {"core file size", "bytes"},
		{"resident set", "bytes"}, {"processes", "processes"}, {"open files", "files"}, {"locked memory", "bytes"}, {"address space", "bytes"},
		{"file locks", "locks"}, {"pending signals", "signals"}, {"msgqueue size", "bytes"}, {"nice priority"}, {"realtime priority"},
		{"realtime timeout", "us"},
	}
	show := func(limit uint64) string {
		if limit == abi.RLIM_INFINITY {
			return "unlimited"
		}
		return fmt.Sprint(limit)
	}
	const line = "%-25s %-20s %-20s %-10s\n"
	text := fmt.Sprintf(line, "Limit", "Soft Limit", "Hard Limit", "Units")
	for i, limit := range d.Attributes.Limits {
		text += fmt.Sprintf(line, "Max "+rows[i][0], show(limit.Cur), show(limit.Max), rows[i][1])
	}
	return text
}

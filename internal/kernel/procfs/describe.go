package procfs

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

// A processText gives a file in /proc/PID or in /proc/PID/task/TID.
type processText func(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (string, error)

// described is a text that is the same for all of a process's threads.
func described(text func(*proc.Description) string) processText {
	return func(_ *node.Task, _ *fs.Query, d *proc.Description, _ processFile) (string, error) {
		return text(d), nil
	}
}

// threadOf describes the thread that a file is about. As in Linux, /proc/PID shows the first.
func threadOf(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (proc.ThreadDescription, error) {
	thread, err := proc.DescribeThread(t, &q.Asks[1], d, cmp.Or(f.index, f.pid))
	if thread.Affinity == nil {
		thread.Affinity = t.Node.Everyone()
	}
	thread.Name = cmp.Or(thread.Name, d.Attributes.Name)
	return thread, err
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

func auxv(d *proc.Description) string { return string(command(d).Aux) }

func comm(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (string, error) {
	thread, err := threadOf(t, q, d, f)
	return thread.Name + "\n", err
}

// nameThread writes comm, which only the thread's own process may do.
func nameThread(t *node.Task, q *fs.Query, f processFile, text string) error {
	if f.pid != q.PID {
		return abi.EINVAL
	}
	return q.Asks[0].Do(t, t.Node.ID, &proc.NameThread{TID: cmp.Or(f.index, f.pid), Name: proc.ShortName(text)})
}

func personality(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (string, error) {
	thread, err := threadOf(t, q, d, f)
	return fmt.Sprintf("%08x\n", thread.Settings.Personality), err
}

// transfers is the file io. A process's counts include those of the children that it has waited for. Nothing goes to a block device.
func transfers(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (string, error) {
	own, waited := d.Time, d.ChildTime
	if f.index != 0 {
		thread, err := threadOf(t, q, d, f)
		if err != nil {
			return "", err
		}
		own, waited = thread.Time, proc.Times{}
	}
	return fmt.Sprintf("rchar: %d\nwchar: %d\nsyscr: %d\nsyscw: %d\nread_bytes: 0\nwrite_bytes: 0\ncancelled_write_bytes: 0\n",
		own.Reads.Bytes+waited.Reads.Bytes, own.Writes.Bytes+waited.Writes.Bytes,
		own.Reads.Calls+waited.Reads.Calls, own.Writes.Calls+waited.Writes.Calls), nil
}

// children lists all of a process's under one of its threads, since they belong to none in particular.
func children(t *node.Task, q *fs.Query, d *proc.Description, f processFile) (_ string, err error) {
	var pids proc.Children
	if d.PID == proc.Init {
		var all proc.Listing
		all, err = proc.List(t, &q.Round, machine.Never)
		for _, other := range all.Found {
			if other.Attributes.Parent == proc.Init {
				pids = append(pids, other.PID)
			}
		}
	} else if len(d.Threads) > 0 && d.Threads[0] == f.index {
		pids, err = node.Do[proc.Children](t, &q.Asks[1], t.Node.ID, proc.ListChildren{PID: d.PID})
	}
	var b strings.Builder
	if err == nil {
		err = eachShown(t, q, pids, func(_, number proc.PID) { fmt.Fprint(&b, number, " ") })
	}
	return b.String(), unlessGone(err)
}

func oomAdjust(d *proc.Description) string { return fmt.Sprintln(d.OOMAdjust) }

func setOOMAdjust(t *node.Task, q *fs.Query, f processFile, text string) error {
	value, err := strconv.ParseInt(strings.TrimSpace(text), 0, 16)
	switch {
	case err != nil || max(value, -value) > proc.MostOOMAdjust:
		return abi.EINVAL
	case f.pid == proc.Init:
		return abi.EPERM
	}
	return q.Asks[0].Do(t, t.Node.ID, proc.AdjustOOM{PID: f.pid, Value: int16(value), By: q.Credentials})
}

// oomScore is on Linux's scale, which has 666 for a process with no memory and no adjustment.
func oomScore(t *node.Task, q *fs.Query, d *proc.Description, _ processFile) (string, error) {
	const whole = proc.MostOOMAdjust
	if !hasProgram(d) || d.OOMAdjust == -whole {
		return "0\n", nil
	}
	memory, err := measure(t, q, d)
	badness := proc.Badness(t.Node, memory.Resident(), d.OOMAdjust)
	return fmt.Sprintln((whole + badness*whole/int64(t.Node.TotalMemory())) * 2 / 3), err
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

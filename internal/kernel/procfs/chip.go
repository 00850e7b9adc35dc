package procfs

import (
	"fmt"
	"strconv"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// The files that describe the chip.

func init() { codec.Register(askUsage{}, usage{}) }

var chipFiles = []fixedFile{
	{"cpuinfo", text(cpuinfo)},
	{"filesystems", constant("\terofs\nnodev\ttmpfs\nnodev\tdevtmpfs\nnodev\tproc\nnodev\tsysfs")},
	{"loadavg", fromUsage(loadavg)},
	{"meminfo", fromUsage(meminfo)},
	{"stat", fromUsage(cpuTimes)},
	{"uptime", fromUsage(uptime)},
	{"version", constant("Linux version " + abi.KernelRelease + " (Rookery)")},
	{"sys/fs/inotify/max_queued_events", constant(strconv.Itoa(fs.MostQueuedEvents))},
	{"sys/fs/inotify/max_user_watches", constant(strconv.Itoa(fs.MostWatches))},
	{"sys/fs/lease-break-time", constant(fmt.Sprint(fs.LeaseBreakTime / node.Second))},
	{"sys/fs/nr_open", constant(strconv.Itoa(caps.MaxDescriptors))},
	{"sys/fs/protected_hardlinks", constant("1")},
	{"sys/fs/protected_symlinks", constant("0")},
	{"sys/kernel/cap_last_cap", constant(strconv.Itoa(abi.CAP_LAST_CAP))},
	{"sys/kernel/ngroups_max", constant(strconv.Itoa(abi.NGROUPS_MAX))},
	{"sys/kernel/osrelease", constant(abi.KernelRelease)},
	{"sys/kernel/ostype", constant("Linux")},
	{"sys/kernel/pid_max", constant(strconv.Itoa(proc.MaxPID + 1))},
	{"sys/kernel/random/entropy_avail", constant(strconv.Itoa(abi.EntropyBits))},
	{"sys/kernel/random/uuid", uuid},
	{"sys/kernel/tainted", constant("0")},
	{"sys/kernel/version", constant(abi.KernelVersion)},
	{"sys/vm/overcommit_memory", constant("1")},
}

func uuid(t *node.Task, _ *fs.Query, _ int) (string, error) {
	if err := t.AwaitRandom(); err != nil {
		return "", err
	}
	b := make([]byte, 16)
	t.Node.FillRandom(b)
	b[6], b[8] = b[6]&0x0f|0x40, b[8]&0x3f|0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x\n", b[:4], b[4:6], b[6:8], b[8:10], b[10:]), nil
}

const (
	mountsLine    = "%[4]s %[3]s %[4]s %[5]s 0 0\n"
	mountinfoLine = "%[1]s %[2]s / %[3]s %[5]s - %[4]s %[4]s %[5]s\n"
)

// mounts gives format each one's number with its parent's, and its device, place, type and options.
func mounts(format string) processText {
	return described(func(d *proc.Description) (text string) {
		list := d.Attributes.FS.List()
		ids := make([]int32, len(list))
		for i, m := range list {
			id, parent := fs.MountID(m.Device), 0
			for j, earlier := range list[:i] {
				if earlier.Device == m.Device {
					id++
				}
				if strings.HasPrefix(m.Path+"/", earlier.Path+"/") {
					parent = j
				}
			}
			ids[i] = id
			major, minor := abi.SplitDevice(m.Device)
			options := map[bool]string{true: "rw", false: "ro"}[m.Writable] + ",noatime"
			text += fmt.Sprintf(format, fmt.Sprint(id, ids[parent]), fmt.Sprint(major, ":", minor), mountEscapes.Replace(m.Path), m.Type, options)
		}
		return text
	})
}

var mountEscapes = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

// usage is what one kernel says of itself, or the sum over all.
type usage struct {
	Busy, Idle int64 // in ticks of abi.ClockTicks
	Memory     uint64
	Running    int
	proc.Statistics
}

type askUsage struct{}

func (askUsage) Serve(t *node.Task) (any, error) {
	n := t.Node
	u := usage{
		Busy: clockTicks(n.Config.Duration(n.Counters.Instructions)), Memory: n.ShareOf(n.ID),
		Running: n.Load, Statistics: proc.OwnStatistics(n),
	}
	u.Idle = max(0, clockTicks(n.Now())-u.Busy)
	return u, nil
}

func clockTicks(ns int64) int64 { return ns / (node.Second / abi.ClockTicks) }

// fromUsage is a reader that asks every kernel.
func fromUsage(f func(n *node.Node, total usage, each []usage) string) reader {
	return func(t *node.Task, q *fs.Query, _ int) (string, error) {
		if err := q.Round.AskAll(t, t.Node.Everyone(), askUsage{}); err != nil {
			return "", err
		}
		sum := usage{Running: 1} // the reader, which is no kernel's load while it waits for the answers
		each := make([]usage, q.Round.Len())
		for i := range each {
			answer, _ := q.Round.Answer(i)
			u := answer.(usage)
			each[i], sum = u, usage{sum.Busy + u.Busy, sum.Idle + u.Idle, sum.Memory + u.Memory, sum.Running + u.Running, sum.Statistics}
			sum.Add(u.Statistics)
		}
		return f(t.Node, sum, each), nil
	}
}

func loadavg(_ *node.Node, total usage, _ []usage) string {
	var b strings.Builder
	for _, load := range total.Loads {
		hundredths := (load*100 + proc.LoadOne/2) / proc.LoadOne
		fmt.Fprintf(&b, "%d.%02d ", hundredths/100, hundredths%100)
	}
	return fmt.Sprintf("%s%d/%d 0\n", &b, total.Running, total.Tasks)
}

func meminfo(_ *node.Node, total usage, _ []usage) string {
	var b strings.Builder
	free := total.Memory - min(total.Used, total.Memory)
	sizes := []uint64{total.Memory, free, free, 0, 0, 0, 0}
	for i, name := range []string{"MemTotal:", "MemFree:", "MemAvailable:", "Buffers:", "Cached:", "SwapTotal:", "SwapFree:"} {
		fmt.Fprintf(&b, "%-15s %8d kB\n", name, sizes[i]>>10)
	}
	return b.String()
}

// The chip has no moment of booting that all kernels know, so times since boot count from 1970, or from as much later
// as the date has been set forward, as CLOCK_BOOTTIME does.
func uptime(n *node.Node, total usage, _ []usage) string {
	now := clockTicks(n.Now())
	return fmt.Sprintf("%d.%02d %d.%02d\n", now/100, now%100, total.Idle/100, total.Idle%100)
}

func cpuTimes(n *node.Node, total usage, each []usage) string {
	var b strings.Builder
	fmt.Fprintf(&b, "cpu  %d 0 0 %d 0 0 0 0 0 0\n", total.Busy, total.Idle)
	for id, u := range each {
		fmt.Fprintf(&b, "cpu%d %d 0 0 %d 0 0 0 0 0 0\n", id, u.Busy, u.Idle)
	}
	fmt.Fprintf(&b, "btime %d\nprocs_running %d\nprocs_blocked 0\n", max(0, n.Date()-n.Now())/node.Second, total.Running)
	return b.String()
}

package procfs

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

// The files that add up what all kernels use.

func init() { codec.Register((*proc.Poll)(nil)) }

var usageFiles = []fixedFile{
	{"loadavg", loadavg},
	{"locks", locks},
	{"meminfo", fromUsage(meminfo)},
	{"stat", fromUsage(activity)},
	{"uptime", fromUsage(uptime)},
	{"vmstat", fromUsage(vmstat)},
}

var nodeUsageFiles = []fixedFile{{nodes + "node0/meminfo", fromUsage(nodeMeminfo)}}

func clockTicks(ns int64) int64 { return ns / (node.Second / abi.ClockTicks) }

// stateOf returns a query's State, which starts as the zero value.
func stateOf[T any](q *fs.Query) *T {
	if q.State == nil {
		q.State = new(T)
	}
	return q.State.(*T)
}

// fromUsage is a reader that asks every kernel.
func fromUsage(f func(n *node.Node, total *proc.Statistics) string) reader {
	return func(t *node.Task, q *fs.Query, _ int) (string, error) {
		total, err := stateOf[proc.Poll](q).Step(t)
		if err != nil {
			return "", err
		}
		return f(t.Node, &total), nil
	}
}

func loadavg(t *node.Task, q *fs.Query, _ int) (string, error) {
	if err := q.Translator.Wait(); err != nil {
		return "", err
	}
	total, err := stateOf[proc.Poll](q).Step(t)
	if err == nil {
		err = show(t, q, &total.Latest.PID)
	}
	var b strings.Builder
	for _, load := range total.Loads {
		hundredths := (load*100 + proc.LoadOne/2) / proc.LoadOne
		fmt.Fprintf(&b, "%d.%02d ", hundredths/100, hundredths%100)
	}
	return fmt.Sprintf("%s%d/%d %d\n", &b, total.Running, total.Tasks, total.Latest.PID), err
}

// A figure is a line of a file that names its numbers.
type figure struct {
	name  string
	value uint64
}

// kilobytes gives format each figure's name with a colon, and its bytes in KiB.
func kilobytes(format string, figures []figure) string {
	var b strings.Builder
	for _, f := range figures {
		fmt.Fprintf(&b, format, f.name+":", f.value>>10)
	}
	return b.String()
}

func freeMemory(n *node.Node, total *proc.Statistics) uint64 {
	return n.TotalMemory() - min(total.Used, n.TotalMemory())
}

// memoryUses divides up the memory that is used. Files are kept in memory as on tmpfs, and the kernels' own records are the slab.
// No page is ever written back or reclaimed, so all are active and none is dirty.
func memoryUses(total *proc.Statistics) []figure {
	pages := total.Anonymous + total.Files
	slab := total.Used - min(pages, total.Used)
	return []figure{
		{"SwapCached", 0}, {"Active", pages}, {"Inactive", 0},
		{"Active(anon)", pages}, {"Inactive(anon)", 0}, {"Active(file)", 0}, {"Inactive(file)", 0},
		{"Dirty", 0}, {"Writeback", 0}, {"AnonPages", total.Anonymous}, {"Shmem", total.Files},
		{"KReclaimable", 0}, {"Slab", slab}, {"SReclaimable", 0}, {"SUnreclaim", slab},
	}
}

func meminfo(n *node.Node, total *proc.Statistics) string {
	free := freeMemory(n, total)
	return kilobytes("%-15s %8d kB\n", slices.Concat(
		[]figure{{"MemTotal", n.TotalMemory()}, {"MemFree", free}, {"MemAvailable", free}, {"Buffers", 0}, {"Cached", total.Files}},
		memoryUses(total), []figure{{"SwapTotal", 0}, {"SwapFree", 0}}))
}

func nodeMeminfo(n *node.Node, total *proc.Statistics) string {
	all, free := n.TotalMemory(), freeMemory(n, total)
	return kilobytes("Node 0 %-15s %8d kB\n",
		append([]figure{{"MemTotal", all}, {"MemFree", free}, {"MemUsed", all - free}, {"FilePages", total.Files}}, memoryUses(total)...))
}

// vmstat has no paging and no major faults, since a guest has neither a block device nor swap.
func vmstat(n *node.Node, total *proc.Statistics) string {
	anonymous, files := total.Anonymous/vm.PageSize, total.Files/vm.PageSize
	var b strings.Builder
	for _, f := range []figure{
		{"nr_free_pages", freeMemory(n, total) / vm.PageSize}, {"nr_inactive_anon", 0}, {"nr_active_anon", anonymous + files},
		{"nr_inactive_file", 0}, {"nr_active_file", 0}, {"nr_anon_pages", anonymous}, {"nr_file_pages", files},
		{"nr_dirty", 0}, {"nr_writeback", 0}, {"nr_shmem", files},
		{"pgpgin", 0}, {"pgpgout", 0}, {"pswpin", 0}, {"pswpout", 0},
		{"pgfault", total.Spent.Faults}, {"pgmajfault", 0}, {"oom_kill", total.OOMKills},
	} {
		fmt.Fprintln(&b, f.name, f.value)
	}
	return b.String()
}

func uptime(n *node.Node, total *proc.Statistics) string {
	up, idle := clockTicks(n.Show(node.Uptime)), clockTicks(total.Idle)
	return fmt.Sprintf("%d.%02d %d.%02d\n", up/100, up%100, idle/100, idle%100)
}

// cpuTimes are a core's user, nice, system, idle and stolen time.
type cpuTimes [5]int64

func (c cpuTimes) String() string {
	return fmt.Sprintf("%d %d %d %d 0 0 0 %d 0 0", c[0], c[1], c[2], c[3], c[4])
}

// activity is /proc/stat. The only interrupts are those of timers.
func activity(n *node.Node, total *proc.Statistics) string {
	var sum cpuTimes
	var each strings.Builder
	for id := range n.Kernels() {
		s, duration := proc.LastHeard(n, node.ID(id)), n.Config.Duration
		times := cpuTimes{duration(s.Spent.User - s.SpentNicely), duration(s.SpentNicely), duration(s.Spent.System), s.Idle, s.Stolen}
		for i := range times {
			times[i] = clockTicks(times[i])
			sum[i] += times[i]
		}
		fmt.Fprintf(&each, "cpu%d %v\n", id, times)
	}
	return fmt.Sprintf("cpu  %v\n%sintr %d\nctxt %d\nbtime %d\nprocesses %d\nprocs_running %d\nprocs_blocked 0\nsoftirq 0 0 0 0 0 0 0 0 0 0 0\n",
		sum, &each, total.Alarms, total.Spent.Sleeps+total.Spent.Preemptions, max(0, n.Date()-n.Read(node.Uptime))/node.Second, total.Forks, total.Running)
}

// reportSilent tells a job's user that a list has done without some kernels, since the guest cannot be told.
func reportSilent(t *node.Task, q *fs.Query, what string, silent node.Set) {
	if len(silent) > 0 {
		job.ReportAt(t.Node, q.Job, fmt.Sprintf("kernels %v did not answer, so /proc left out their %s", silent, what))
	}
}

func locks(t *node.Task, q *fs.Query, _ int) (string, error) {
	replies, err := node.Canvass(t, &q.Round, fs.ListLocks{}, node.LongPatience)
	if err != nil {
		return "", err
	}
	var held []fs.HeldLock
	for _, answer := range replies.Answers {
		some, _ := answer.([]fs.HeldLock)
		held = append(held, some...)
	}
	owners := make([]proc.PID, len(held))
	for i, l := range held {
		owners[i] = l.PID
	}
	if owners, err = q.Translator.ShowList(t, q.PIDs, owners); err != nil {
		return "", err
	}
	reportSilent(t, q, "locks", replies.Silent)
	var b strings.Builder
	reader := readerOf(t, q)
	for i, l := range held {
		if l.PID != 0 && owners[i] == 0 { // it is outside the PID namespace
			continue
		}
		class, last := "POSIX  ADVISORY", fmt.Sprint(l.Last)
		switch {
		case l.Breaking:
			class = "LEASE  BREAKING"
		case l.Lease:
			class = "LEASE  ACTIVE  "
		case l.Whole:
			class = "FLOCK  ADVISORY"
		case l.PID == 0:
			class = "OFDLCK ADVISORY"
		}
		access := [...]string{abi.F_RDLCK: "READ", abi.F_WRLCK: "WRITE", abi.F_UNLCK: "UNLCK"}[l.Type]
		if l.Last == math.MaxInt64 {
			last = "EOF"
		}
		fmt.Fprintf(&b, "%d: %s  %s %d %s:%d %d %s\n", i+1, class, access, cmp.Or(owners[i], -1), deviceText(reader.ShowDevice(l.Device)), reader.ShowInode(l.Inode, abi.S_IFREG), l.First, last)
	}
	return b.String(), err
}

func deviceText(device uint64) string {
	major, minor := abi.SplitDevice(device)
	return fmt.Sprintf("%02x:%02x", major, minor)
}

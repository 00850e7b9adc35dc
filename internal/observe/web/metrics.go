package web

import (
	"fmt"
	"io"
	"net/http"
	"strings"

	"rookery/internal/control/chip"
	"rookery/internal/replication/instance"
)

// writeMetrics writes Prometheus's text format. Counters are given for each kernel, and left out while it
// is being taken over, when the status has only the last that were seen.
func writeMetrics(w http.ResponseWriter, s chip.Status) {
	w.Header().Set("Content-Type", "text/plain; version=0.0.4")
	counter := func(name, help string, value func(chip.Counters) uint64) {
		fmt.Fprintf(w, "# HELP rookery_%s_total %s\n# TYPE rookery_%[1]s_total counter\n", name, help)
		for _, k := range s.Kernels {
			if k.State == instance.Running || k.State == instance.Waiting {
				fmt.Fprintf(w, "rookery_%s_total{kernel=\"%d\",core_type=\"%s\"} %d\n", name, k.ID, escape.Replace(k.CoreType), value(k.Counters))
			}
		}
	}
	counter("instructions", "Guest instructions executed.", func(c chip.Counters) uint64 { return c.Instructions })
	counter("state_changes", "Guest calls that changed state.", func(c chip.Counters) uint64 { return c.StateChanges })
	counter("cross_kernel_changes", "State changes that waited for another kernel.", func(c chip.Counters) uint64 { return c.CrossKernelChanges })
	counter("migrations", "Threads that arrived.", func(c chip.Counters) uint64 { return c.Migrations })
	counter("page_transfers", "Pages that moved between kernels.", func(c chip.Counters) uint64 { return c.PageTransfers })
	counter("messages", "Messages sent to other kernels.", func(c chip.Counters) uint64 { return c.Messages })
	counter("unknown_calls", "System calls that returned ENOSYS.", func(c chip.Counters) uint64 { return c.UnknownCalls })
	counter("commits", "Log entries committed.", func(c chip.Counters) uint64 { return c.Commits })
	counter("takeovers", "Times that a backup took over.", func(c chip.Counters) uint64 { return c.Takeovers })

	gauge := func(name, help, label string, count int, is func(id int) bool) {
		beginGauge(w, name, help)
		for id := range count {
			fmt.Fprintf(w, "rookery_%s{%s=\"%d\"} %d\n", name, label, id, oneIf(is(id)))
		}
	}
	gauge("kernel_running", "Whether the kernel runs, on any instance.", "kernel", len(s.Kernels), func(id int) bool { return s.Kernels[id].State == instance.Running })
	// Prometheus has its own label called instance.
	all := s.All()
	gauge("instance_up", "Whether all the instance's replicas vote.", "id", all[len(all)-1].ID+1, func(id int) bool { return s.Instance(id).State == instance.Up })
	writeUsage(w, s)
}

var escape = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

func beginGauge(w io.Writer, name, help string) {
	fmt.Fprintf(w, "# HELP rookery_%s %s\n# TYPE rookery_%[1]s gauge\n", name, help)
}

func oneIf(holds bool) uint64 {
	if holds {
		return 1
	}
	return 0
}

// writeUsage leaves out what is not known.
func writeUsage(w io.Writer, s chip.Status) {
	byHost := func(name, help string, value func(chip.HostUsage) uint64) {
		beginGauge(w, name, help)
		for _, h := range s.Usage {
			if isOfDisk := strings.HasPrefix(name, "disk"); isOfDisk && h.Disk > 0 || !isOfDisk && h.Memory > 0 {
				fmt.Fprintf(w, "rookery_%s{host=\"%s\"} %d\n", name, escape.Replace(h.Host), value(h))
			}
		}
	}
	byHost("memory_bytes", "Memory that guests may use.", func(h chip.HostUsage) uint64 { return h.Memory })
	byHost("memory_used_bytes", "Memory that they use.", func(h chip.HostUsage) uint64 { return h.MemoryUsed })
	byHost("memory_files_bytes", "The part of that which holds files.", func(h chip.HostUsage) uint64 { return h.MemoryFiles })
	byHost("memory_full", "Whether over 70% is used.", func(h chip.HostUsage) uint64 { return oneIf(h.MemoryFull) })
	byHost("disk_bytes", "Size of the disk that has the state folder.", func(h chip.HostUsage) uint64 { return h.Disk })
	byHost("disk_free_bytes", "What is free on it.", func(h chip.HostUsage) uint64 { return h.DiskFree })
	byHost("disk_full", "Whether it is too full for more files.", func(h chip.HostUsage) uint64 { return oneIf(h.DiskFull) })
	if s.Jobs != nil {
		beginGauge(w, "jobs", "Jobs that run or are queued, and those that wait to be collected.")
		fmt.Fprintf(w, "rookery_jobs{state=\"unfinished\"} %d\nrookery_jobs{state=\"finished\"} %d\n", s.Jobs.Unfinished, s.Jobs.Finished)
		beginGauge(w, "queued_jobs", "Jobs that wait, once for each host on which they do.")
		fmt.Fprintf(w, "rookery_queued_jobs{resource=\"cores\"} %d\nrookery_queued_jobs{resource=\"memory\"} %d\n", s.Queued.ForCores, s.Queued.ForMemory)
	}
	beginGauge(w, "warnings", "How many things are full.")
	fmt.Fprintln(w, "rookery_warnings", len(s.Warnings))
}

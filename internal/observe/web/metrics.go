package web

import (
	"fmt"
	"net/http"
	"strings"

	"rookery/internal/control/chip"
	"rookery/internal/replication/instance"
)

// writeMetrics writes Prometheus's text format. Counters are given for each kernel, and left out while it
// is being taken over, when the status has only the last that were seen.
func writeMetrics(w http.ResponseWriter, s chip.Status) {
	w.Header().Set("Content-Type", "text/plain; version=0.0.4")
	escape := strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)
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
		fmt.Fprintf(w, "# HELP rookery_%s %s\n# TYPE rookery_%[1]s gauge\n", name, help)
		for id := range count {
			value := 0
			if is(id) {
				value = 1
			}
			fmt.Fprintf(w, "rookery_%s{%s=\"%d\"} %d\n", name, label, id, value)
		}
	}
	gauge("kernel_running", "Whether the kernel runs, on any instance.", "kernel", len(s.Kernels), func(id int) bool { return s.Kernels[id].State == instance.Running })
	// Prometheus has its own label called instance.
	all := s.All()
	gauge("instance_up", "Whether all the instance's replicas vote.", "id", all[len(all)-1].ID+1, func(id int) bool { return s.Instance(id).State == instance.Up })
}

package config

import "cmp"

// Costs are what the kernels' work takes in the model behind a report. docs/chip-file.md is their reference.
type Costs struct {
	// These are cycles of the core that the thread is on. All but a fault's come on top of a call's.
	CallCycles       int64 `toml:"call_cycles" json:"call_cycles"`
	FaultCycles      int64 `toml:"fault_cycles" json:"fault_cycles"`
	ThreadCycles     int64 `toml:"thread_cycles" json:"thread_cycles"`
	ForkCycles       int64 `toml:"fork_cycles" json:"fork_cycles"`
	ExecCycles       int64 `toml:"exec_cycles" json:"exec_cycles"`
	CopyCyclesPerKiB int64 `toml:"copy_cycles_per_kib" json:"copy_cycles_per_kib"`
	// PageTransfer is how long a thread waits for a page that another core has. Zero stands for a round trip.
	PageTransfer Duration `toml:"page_transfer,omitzero" json:"page_transfer,omitempty"`
}

// defaultCosts are round guesses at a lean kernel. None was measured on a chip.
var defaultCosts = Costs{CallCycles: 200, FaultCycles: 1000, ThreadCycles: 10_000, ForkCycles: 100_000, ExecCycles: 200_000, CopyCyclesPerKiB: 64}

// maxCycles bounds each cost.
const maxCycles = 100_000_000

// ModelCosts is Costs, with the defaults filled in.
func (d Description) ModelCosts() Costs {
	costs := *cmp.Or(d.Costs, &defaultCosts)
	costs.PageTransfer = cmp.Or(costs.PageTransfer, Duration(2*d.MessageLatency()))
	return costs
}

func (c Costs) check() error {
	cost := func(key string, cycles int64) error { return inRange("costs."+key, cycles, 0, maxCycles) }
	return cmp.Or(cost("call_cycles", c.CallCycles), cost("fault_cycles", c.FaultCycles), cost("thread_cycles", c.ThreadCycles),
		cost("fork_cycles", c.ForkCycles), cost("exec_cycles", c.ExecCycles), cost("copy_cycles_per_kib", c.CopyCyclesPerKiB))
}

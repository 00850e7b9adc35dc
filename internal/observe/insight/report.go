package insight

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/debug"
)

// mostRows bounds each of a report's lists of the worst.
const mostRows = 15

// PageFault stands for the name of a call, where a thread waited for a page.
const PageFault = "(page fault)"

// sharedPages stands for one too, where the model has threads wait for pages that they share. Those waits are not counted.
const sharedPages = "(shared pages, estimated)"

// Report sums a job up. All its seconds are modelled, but for WallSeconds.
type Report struct {
	Command []string `json:"command"`
	// Status is the job's exit status. Releases before 0.4.0 did not record it.
	Status *int `json:"exit_status,omitempty"`
	// ModelledSeconds has threads where the model puts them. AsRunSeconds, like the loads and the waits by call, has them
	// where the kernels did.
	ModelledSeconds float64       `json:"modelled_seconds"`
	AsRunSeconds    float64       `json:"as_run_seconds"`
	LatencySeconds  float64       `json:"latency_seconds"`
	WallSeconds     float64       `json:"wall_seconds"`
	Counters        chip.Counters `json:"counters"`
	// Costs are those that the model used. KernelSeconds is the kernels' work, and PageSeconds an estimate of the waits for
	// pages. Both are added up over all threads. They and SharedPages have threads where the model puts them.
	Costs         *config.Costs `json:"costs,omitempty"`
	KernelSeconds float64       `json:"kernel_seconds"`
	PageSeconds   float64       `json:"page_wait_seconds"`
	SharedPages   []SharedPage  `json:"shared_pages"`
	// ChipWide names those of the Counters that are the whole chip's while the job ran.
	ChipWide []string `json:"chip_wide"`
	// Unsound is empty, unless ModelledSeconds may depend on the host by more than a tenth.
	Unsound []Doubt `json:"unsound,omitempty"`
	// Cycles is empty unless cores have a model, and Fabric is nil unless the chip has one. Releases before 0.4.0 had no CriticalPath.
	Cycles       []CoreCycles  `json:"cycles,omitempty"`
	Fabric       *FabricUse    `json:"fabric,omitempty"`
	CriticalPath *CriticalPath `json:"critical_path,omitempty"`
	// Types has a Use for each type of core, and Cores one for each core.
	Types []Use `json:"core_types"`
	Cores []Use `json:"cores"`
	// Programs are in the order of their time, and Calls in that of their waits. Pages were fetched most often.
	Programs []Program `json:"programs"`
	Calls    []Call    `json:"calls"`
	Pages    []Page    `json:"pages"`
	// Classes and Extensions each divide all the instructions, and Functions has those with the most.
	Classes    []Share `json:"instruction_classes"`
	Extensions []Share `json:"extensions"`
	Functions  []Share `json:"functions"`
	// UnlistedFunction is the most instructions that a function which is not in Functions can have.
	UnlistedFunction uint64 `json:"unlisted_function_instructions,omitempty"`
}

// Use tells how much of some equal cores the job used.
type Use struct {
	Type         string       `json:"type"`
	Clock        config.Hertz `json:"clock"`
	Count        int          `json:"count"`
	Used         int          `json:"used"`
	Instructions uint64       `json:"instructions"`
	// Load is the share of the job's time for which they were busy.
	Load float64 `json:"load"`
}

// Program is the time that cores spent on one program and on the kernels' work for it, with threads where the model puts them.
type Program struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
}

// Call sums up one kind of system call, or page faults.
type Call struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	// Crossed is how many waited for another kernel, and so caused messages.
	Crossed int     `json:"crossed"`
	Seconds float64 `json:"wait_seconds"`
}

// Page is an address of a program that threads had to fetch from other kernels.
type Page struct {
	Program string `json:"program"`
	Address uint64 `json:"address"`
	// Symbol says what is at the address that was wanted most.
	Symbol string `json:"symbol,omitempty"`
	// Beside names other variables that were wanted there.
	Beside  []string `json:"beside,omitempty"`
	Waits   int      `json:"waits"`
	Kernels int      `json:"kernels"`
}

// Report fills in all but the Cycles, a Profile's part, and what only the client knows: Command, Status, WallSeconds, Counters and ChipWide.
// read returns a reader of a program or library of the job's, or nil.
func (m *Model) Report(read func(path string) debug.Reader) Report {
	u := m.usage
	r := Report{
		ModelledSeconds: m.WellPlaced / 1e9, AsRunSeconds: m.AsRun / 1e9, LatencySeconds: float64(m.chip.MessageLatency()) / 1e9, Unsound: m.Unsound,
		Calls: worst(u.calls, len(u.calls), func(a, b *Call) int {
			return cmp.Or(cmp.Compare(a.Seconds, b.Seconds), a.Count-b.Count, cmp.Compare(b.Name, a.Name))
		}),
		Programs: worst(u.programs, len(u.programs), func(a, b *Program) int { return cmp.Or(cmp.Compare(a.Seconds, b.Seconds), cmp.Compare(b.Name, a.Name)) }),
	}
	r.Costs, r.KernelSeconds, r.PageSeconds, r.SharedPages = new(m.chip.ModelCosts()), u.bill.kernel/1e9, u.bill.stalled/1e9, u.bill.worstPages(read)
	if r.CriticalPath = m.path.finished(); m.chip.HasFabric() {
		u.traffic.describe(&r, m.chip, m.WellPlaced)
	}
	r.Programs = slices.DeleteFunc(r.Programs, func(p Program) bool { return p.Seconds == 0 })
	for _, t := range m.chip.Cores {
		all := Use{Type: t.Type, Clock: t.Clock, Count: t.Count}
		for range t.Count {
			core := len(r.Cores)
			one := Use{Type: t.Type, Clock: t.Clock, Count: 1, Instructions: u.instructions[core]}
			if u.busy[core] > 0 {
				one.Used, one.Load = 1, u.busy[core]/m.AsRun
			}
			all.Used, all.Instructions, all.Load = all.Used+one.Used, all.Instructions+one.Instructions, all.Load+one.Load/float64(t.Count)
			r.Cores = append(r.Cores, one)
		}
		r.Types = append(r.Types, all)
	}
	for _, p := range worst(u.pages, mostRows, lessWanted) {
		p.Kernels, p.Symbol = len(p.kernels), Describe(p.wanted, p.files, read)
		mostWanted := func(a, b uint64) int { return cmp.Or(p.addresses[b]-p.addresses[a], cmp.Compare(a, b)) }
		p.Beside = neighbours(p.Symbol, slices.SortedFunc(maps.Keys(p.addresses), mostWanted), p.files, read)
		r.Pages = append(r.Pages, p.Page)
	}
	return r
}

// TakeRun copies, from another report of the same run, what is the same on any chip.
func (r *Report) TakeRun(run *Report) {
	r.Command, r.Status, r.WallSeconds, r.Counters, r.ChipWide = run.Command, run.Status, run.WallSeconds, run.Counters, run.ChipWide
	r.Classes, r.Extensions, r.Functions, r.UnlistedFunction = run.Classes, run.Extensions, run.Functions, run.UnlistedFunction
}

func entry[K comparable, V any](m map[K]*V, key K, first V) *V {
	if m[key] == nil {
		v := first
		m[key] = &v
	}
	return m[key]
}

// worst returns so many of the greatest values, greatest first.
func worst[K comparable, V any](m map[K]*V, most int, compare func(a, b *V) int) (list []V) {
	sorted := slices.SortedFunc(maps.Values(m), func(a, b *V) int { return compare(b, a) })
	for _, v := range sorted[:min(len(sorted), most)] {
		list = append(list, *v)
	}
	return list
}

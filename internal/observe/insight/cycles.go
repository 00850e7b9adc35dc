package insight

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"rookery/internal/observe/pipeline"
)

// CoreCycles says what the job's instructions would take if all ran on some Types of core, which have one model and one clock.
type CoreCycles struct {
	Types []string `json:"types"`
	Model string   `json:"model"`
	Spent
	// Error is the standard error that sampling leaves in the Cycles, as a share of them.
	Samples int     `json:"samples"`
	Error   float64 `json:"sampling_error"`
	// Functions has those with the most cycles, among those that were sampled.
	Functions []FunctionCycles `json:"functions"`
	// Unsampled is how many instructions are in functions that no sample has met. They count as the others do.
	Unsampled uint64 `json:"unsampled_instructions"`
}

// Spent is some cycles, and how they divide among the causes.
type Spent struct {
	Cycles float64            `json:"cycles"`
	Causes map[string]float64 `json:"causes"`
}

// FunctionCycles is a function's exact count of instructions, at the cycles that the Sampled ones took.
type FunctionCycles struct {
	Share
	Spent
	Sampled uint64 `json:"sampled_instructions"`
}

// mostTimedFunctions keeps a report within what `compare` reads.
const mostTimedFunctions = 500

func spentOn(instructions uint64, sampled *pipeline.Cost) Spent {
	each := float64(instructions) / sampled.Instructions
	s := Spent{math.Round(sampled.Total() * each), map[string]float64{}}
	for cause, cycles := range sampled.Cycles {
		s.Causes[pipeline.CauseNames[cause]] = math.Round(cycles * each)
	}
	return s
}

// DescribeCycles adds them to a report that has its Counters and Functions.
func (m *Model) DescribeCycles(r *Report) {
	t := m.script.timer
	if t.samples == 0 {
		return
	}
	sampled := map[Share]*timedSite{}
	for at, timed := range t.functions { // a report has the whole path only where the file's name is not enough
		sampled[at.share()] = timed
	}
	for _, at := range slices.SortedFunc(maps.Keys(t.functions), compareSites) {
		short := at
		if short.file = path.Base(at.file); at.file != "" && sampled[short.share()] == nil {
			sampled[short.share()] = t.functions[at]
		}
	}
	for i, pace := range t.paces {
		c := CoreCycles{Model: pace.Model, Spent: spentOn(r.Counters.Instructions, &t.all[i]), Samples: t.samples, Error: math.Sqrt(t.variance[i]) / t.all[i].Total()}
		for _, cores := range m.chip.Cores {
			if m.chip.PaceOf(cores) == pace && !slices.Contains(c.Types, cores.Type) {
				c.Types = append(c.Types, cores.Type)
			}
		}
		for _, f := range r.Functions {
			name := f
			if name.Instructions = 0; sampled[name] != nil && sampled[name].sampled > 0 {
				c.Functions = append(c.Functions, FunctionCycles{f, spentOn(f.Instructions, &sampled[name].costs[i]), uint64(sampled[name].sampled)})
			} else {
				c.Unsampled += f.Instructions
			}
		}
		slices.SortStableFunc(c.Functions, func(a, b FunctionCycles) int { return cmp.Compare(b.Cycles, a.Cycles) })
		c.Functions = c.Functions[:min(len(c.Functions), mostTimedFunctions)]
		r.Cycles = append(r.Cycles, c)
	}
}

func (c *CoreCycles) name() string {
	return fmt.Sprintf("%s cores (%s)", strings.Join(c.Types, " and "), c.Model)
}

func (c *CoreCycles) table(r *Report) *table {
	t := &table{title: Printable(fmt.Sprintf("Cycles by cause, if all ran on %s, from %s samples, within about %s",
		c.name(), Grouped(c.Samples), percent(2*c.Error)))}
	heading := []any{"cycles", "each instruction"}
	causes := slices.DeleteFunc(slices.Clone(pipeline.CauseNames[:]), func(cause string) bool { return c.Causes[cause] == 0 })
	for _, cause := range causes {
		heading = append(heading, cause)
	}
	t.add(append(heading, "function")...)
	add := func(s Spent, instructions uint64, label string) {
		row := []any{Grouped(uint64(s.Cycles)), fmt.Sprintf("%.2f", s.Cycles/float64(instructions))}
		for _, cause := range causes {
			row = append(row, fmt.Sprintf("%.0f%%", 100*s.Causes[cause]/max(s.Cycles, 1)))
		}
		t.add(append(row, label)...)
	}
	add(c.Spent, r.Counters.Instructions, "(all)")
	overloaded := overloads(r.Functions)
	for _, f := range c.Functions[:min(len(c.Functions), mostRows)] {
		add(f.Spent, f.Instructions, f.label(overloaded[f.Name]))
	}
	if c.Unsampled > 0 {
		t.add(fmt.Sprintf("(%s of the instructions are in functions that no sample has met)", percent(float64(c.Unsampled)/float64(r.Counters.Instructions))))
	}
	return t
}

// cycleChanges compares the first type of core that has a model in each report, if both have one.
func cycleChanges(a, b *Report, identify func(Share) Share) []*table {
	if len(a.Cycles) == 0 || len(b.Cycles) == 0 {
		return nil
	}
	var causes, functions [2]column
	for i, c := range []CoreCycles{a.Cycles[0], b.Cycles[0]} {
		noise := 2 * c.Error * c.Cycles / 4 // which is spread over several rows
		causes[i], functions[i] = column{values: map[Share]float64{}, noise: noise}, column{values: map[Share]float64{}, noise: noise}
		for cause, cycles := range c.Causes {
			causes[i].values[Share{Name: cause}] = cycles
		}
		for _, f := range c.Functions {
			functions[i].values[identify(f.Share)] += f.Cycles
		}
		if len(c.Functions) == mostTimedFunctions {
			functions[i].unlisted = c.Functions[mostTimedFunctions-1].Cycles
		}
	}
	title := Printable(fmt.Sprintf("Cycles on %s and on %s, by ", a.Cycles[0].name(), b.Cycles[0].name()))
	whole := func(n float64) string { return Grouped(uint64(n)) }
	return []*table{changes(title+"cause", "cause", whole, causes[0], causes[1]), changes(title+"function", "function", whole, functions[0], functions[1])}
}

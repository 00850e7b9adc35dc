package bench

import (
	"fmt"
	"io"
	"math"
	"strconv"
	"text/tabwriter"
)

// Report is the result of one run.
type Report struct {
	Workload string   `json:"workload"`
	Kernels  int      `json:"kernels"`
	Seed     uint64   `json:"seed"`
	Scale    float64  `json:"scale"`
	Figures  []Figure `json:"figures"`
}

// Figure is one measured number.
type Figure struct {
	Phase string  `json:"phase"`
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit,omitempty"`
}

// number gives three significant digits, or the whole number.
func (f Figure) number() string {
	if math.Abs(f.Value) >= 100 {
		return strconv.FormatFloat(f.Value, 'f', 0, 64)
	}
	return strconv.FormatFloat(f.Value, 'g', 3, 64)
}

// WriteTable prints the report for people.
func (r Report) WriteTable(w io.Writer) error {
	fmt.Fprintf(w, "%s on %d kernels, seed %d, scale %g; all times are by the host's clock\n", r.Workload, r.Kernels, r.Seed, r.Scale)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for i, f := range r.Figures {
		phase := f.Phase
		if i > 0 && phase == r.Figures[i-1].Phase {
			phase = ""
		}
		fmt.Fprintf(table, "%s\t%s\t%10s %s\n", phase, f.Name, f.number(), f.Unit)
	}
	return table.Flush()
}

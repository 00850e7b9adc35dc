package bench

import (
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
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
	Phase string `json:"phase"`
	// Call is the kind of call, if the figure is about waits.
	Call  string  `json:"call,omitempty"`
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
	fmt.Fprintf(w, "%s on %d kernels, seed %d, scale %g; all times but modelled ones are by the host's clock\n", r.Workload, r.Kernels, r.Seed, r.Scale)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	var last Figure
	for _, f := range r.Figures {
		phase, value := f.Phase, strings.TrimSpace(f.number()+" "+f.Unit)
		if phase == last.Phase {
			phase = ""
		}
		switch {
		case f.Call == "":
			fmt.Fprintf(table, "\n%s\t%s\t%s", phase, f.Name, value)
		case f.Call != last.Call || phase != "":
			fmt.Fprintf(table, "\n%s\twait for %s\t%s %s", phase, f.Call, f.Name, value)
		default:
			fmt.Fprintf(table, ", %s %s", f.Name, value)
		}
		last = f
	}
	fmt.Fprintln(table)
	return table.Flush()
}

package insight

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// A Variant is the report of one job on one of several chips.
type Variant struct {
	Name string
	*Report
}

// Variants are set side by side.
type Variants []Variant

// waits adds up how long each kind of call has waited for messages.
func (v Variants) waits() map[string]float64 {
	sums := map[string]float64{}
	for _, one := range v {
		for i := 0; one.Fabric != nil && i < len(one.Fabric.Latencies); i++ {
			sums[one.Fabric.Latencies[i].Name] += one.Fabric.Latencies[i].Seconds
		}
	}
	return sums
}

// CheckCall refuses a name whose waits no variant has. An empty one stands for the call that waits longest.
func (v Variants) CheckCall(call string) error {
	switch waits := v.waits(); {
	case call == "" || waits[v.chosen(call)] > 0:
		return nil
	case len(waits) == 0:
		return fmt.Errorf("%q has no waits to show: that takes a chip with a [fabric], and a job that sends messages", call)
	default:
		return fmt.Errorf("no %q sent a message; these did: %s", call, strings.Join(slices.Sorted(maps.Keys(waits)), ", "))
	}
}

// chosen returns the name that a call has in a report. If none is given, it is the one that waits longest, or "".
func (v Variants) chosen(call string) string {
	waits := v.waits()
	if waits["("+call+")"] > 0 {
		return "(" + call + ")"
	} else if call != "" {
		return call
	}
	for _, name := range slices.Sorted(maps.Keys(waits)) {
		if waits[name] > waits[call] {
			call = name
		}
	}
	return call
}

// WriteTable gives each a row.
func (v Variants) WriteTable(w io.Writer, call string) error {
	t := &table{title: Printable("The job " + strings.Join(v[0].Command, " "))}
	heading := []any{"chip", "modelled time", "/ first"}
	if call = v.chosen(call); call != "" {
		heading = append(heading, "messages", "busiest link", call+": median", "99%")
	}
	t.add(heading...)
	tables := []*table{t}
	for _, one := range v {
		row := []any{one.Name, one.modelledTime(), ratio(v[0].ModelledSeconds, one.ModelledSeconds)}
		if f := one.Fabric; f != nil && call != "" {
			row = append(row, Grouped(f.Messages), percent(f.busiest()))
		}
		if l := one.Fabric.latencyOf(call); l != nil {
			row = append(row, seconds(l.percentile(50)), seconds(l.percentile(99)))
		}
		for len(row) < len(heading) {
			row = append(row, "-")
		}
		t.add(row...)
		tables = append(tables, one.doubts(Printable(one.Name)+"'s"))
	}
	return writeTables(w, tables)
}

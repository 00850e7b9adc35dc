package insight

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

// WriteComparison sets two reports side by side, and says where the difference lies.
func WriteComparison(w io.Writer, a, b *Report) error {
	t := &table{title: "The two jobs"}
	t.add("", "first", "second", "second / first")
	t.add("command", strings.Join(a.Command, " "), strings.Join(b.Command, " "), "")
	t.add("chip", a.mix(), b.mix(), "")
	second := b.figures()
	for i, f := range a.figures() {
		t.add(f.name, f.text, second[i].text, ratio(f.value, second[i].value))
	}
	instructions := func(n float64) string { return Grouped(uint64(n)) }
	time := func(s float64) string { return seconds(s).String() }
	return writeTables(w, []*table{
		t, a.doubts("the first"), b.doubts("the second"),
		changes("Time on cores, by program", "program", time, a.programTimes(), b.programTimes()),
		changes("Instructions, by type of core", "type", instructions, a.typeCounts(), b.typeCounts()),
		changes("Instructions, by class", "class", instructions, counts(a.Classes), counts(b.Classes)),
		changes("Instructions, by extension", "extension", instructions, counts(a.Extensions), counts(b.Extensions)),
		changes("Instructions, by function", "function", instructions, counts(a.Functions), counts(b.Functions)),
	})
}

func ratio(first, second float64) string {
	if first <= 0 {
		return ""
	}
	return fmt.Sprintf("%.2f", second/first)
}

// slightest is the least change that is shown, as a part of the whole. Less is the chance of sampling.
const slightest = 0.002

// changes lists what has changed most, first.
func changes(title, heading string, format func(float64) string, first, second map[string]float64) *table {
	both := maps.Clone(first)
	maps.Copy(both, second)
	change := func(name string) float64 { return second[name] - first[name] }
	names := slices.SortedFunc(maps.Keys(both), func(a, b string) int {
		return cmp.Or(cmp.Compare(math.Abs(change(b)), math.Abs(change(a))), cmp.Compare(a, b))
	})
	whole := 0.0
	for name := range both {
		whole += max(first[name], second[name])
	}
	names = slices.DeleteFunc(names, func(name string) bool { return math.Abs(change(name)) <= whole*slightest })
	t := &table{title: title}
	t.add("first", "second", "change", "second / first", heading)
	for _, name := range names[:min(len(names), mostRows)] {
		sign := "+"
		if change(name) < 0 {
			sign = "-"
		}
		t.add(format(first[name]), format(second[name]), sign+format(math.Abs(change(name))), ratio(first[name], second[name]), name)
	}
	return t
}

// counts leaves the files out, since two builds of a program may well have different names.
func counts(list []Share) map[string]float64 {
	m := map[string]float64{}
	for _, s := range list {
		m[Share{Name: s.Name}.label()] += float64(s.Instructions)
	}
	return m
}

func (r *Report) programTimes() map[string]float64 {
	m := map[string]float64{}
	for _, p := range r.Programs {
		m[p.Name] = p.Seconds
	}
	return m
}

func (r *Report) typeCounts() map[string]float64 {
	m := map[string]float64{}
	for _, u := range r.Types {
		m[u.Type] += float64(u.Instructions)
	}
	return m
}

func (r *Report) mix() string {
	var parts []string
	for _, u := range r.Types {
		parts = append(parts, fmt.Sprintf("%d %s at %v (load %s)", u.Count, u.Type, u.Clock, percent(u.Load)))
	}
	return strings.Join(parts, ", ")
}

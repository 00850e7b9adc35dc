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

// WriteComparison sets two reports side by side, and says where the difference lies. A job that failed may have done
// only a part of its work, so then nothing is shown as a ratio or a change.
func WriteComparison(w io.Writer, a, b *Report) error {
	t := &table{title: "The two jobs"}
	t.add("", "first", "second", "second / first")
	t.add("command", strings.Join(a.Command, " "), strings.Join(b.Command, " "), "")
	t.add("chip", a.mix(), b.mix(), "")
	t.add("exit status", a.exitStatus(), b.exitStatus(), "")
	second, failed := b.figures(), a.failed() || b.failed()
	for i, f := range a.figures() {
		factor := ""
		if !failed {
			factor = ratio(f.value, second[i].value)
		}
		if f.text == nil || second[i].text == nil {
			factor = ""
		}
		if f.text != nil || second[i].text != nil {
			t.add(f.name, cmp.Or(f.text, any("not modelled")), cmp.Or(second[i].text, any("not modelled")), factor)
		}
	}
	if failed {
		return writeTables(w, []*table{failures(a, b), t})
	}
	instructions := func(n float64) string { return Grouped(uint64(n)) }
	time := func(s float64) string { return seconds(s).String() }
	identify := matchFunctions(a, b)
	return writeTables(w, append([]*table{
		t, a.doubts("the first"), b.doubts("the second"),
		changes("Time on cores, by program", "program", time, a.programTimes(), b.programTimes()),
		changes("Instructions, by type of core"+asPlaced, "type", instructions, a.typeCounts(), b.typeCounts()),
		changes("Instructions, by class", "class", instructions, a.counts(a.Classes, byName), b.counts(b.Classes, byName)),
		changes("Instructions, by extension", "extension", instructions, a.counts(a.Extensions, byName), b.counts(b.Extensions, byName)),
		changes("Instructions, by function", "function", instructions, a.functionCounts(identify), b.functionCounts(identify)),
	}, cycleChanges(a, b, identify)...))
}

func failures(a, b *Report) *table {
	t := &table{title: "The jobs cannot be compared, since one that fails may not have done all its work"}
	t.add("failed", "exit status")
	for i, r := range []*Report{a, b} {
		if r.failed() {
			t.add([]string{"the first", "the second"}[i], r.exitStatus())
		}
	}
	return t
}

func ratio(first, second float64) string {
	if first <= 0 || math.IsNaN(second/first) {
		return ""
	}
	return fmt.Sprintf("%.2f", second/first)
}

// A column is one report's side of a table of changes. Its keys have no Instructions.
type column struct {
	values map[Share]float64
	// unlisted is the most that a missing value can be.
	unlisted float64
	// missed is how many instructions the report could not place. Any value may lack them.
	missed float64
	// noise is by how much any value may differ between runs of one job.
	noise float64
}

// bounds returns the least and the most that a value can truly be.
func (c column) bounds(name Share) (least, most float64) {
	least, listed := c.values[name]
	most = least
	if !listed {
		most = c.unlisted
	}
	return max(least-c.noise, 0), most + c.noise + c.missed
}

func (c column) isRough() bool { return c.missed > 0 }

// cell writes a value, with a mark if it is not exact.
func (c column) cell(name Share, format func(float64) string) string {
	value, listed := c.values[name]
	text := format(value)
	if !listed && c.unlisted > 0 {
		text = format(c.unlisted) + " or less"
	}
	if c.isRough() {
		return "~" + text
	}
	return text
}

// changes lists what has certainly changed, and most first.
func changes(title, heading string, format func(float64) string, first, second column) *table {
	both := maps.Clone(first.values)
	maps.Copy(both, second.values)
	// certain is the least by which each has changed, with the sign of the change.
	certain := map[Share]float64{}
	for name := range both {
		leastBefore, mostBefore := first.bounds(name)
		leastAfter, mostAfter := second.bounds(name)
		if change := max(leastAfter-mostBefore, 0) + min(mostAfter-leastBefore, 0); format(math.Abs(change)) != format(0) {
			certain[name] = change
		}
	}
	names := slices.SortedFunc(maps.Keys(certain), func(a, b Share) int {
		return cmp.Or(cmp.Compare(math.Abs(certain[b]), math.Abs(certain[a])), compareNames(a, b))
	})
	overloaded := overloads(slices.Collect(maps.Keys(both)))
	t := &table{title: title}
	t.add("first", "second", "change", "second / first", heading)
	for _, name := range names[:min(len(names), mostRows)] {
		sign := "+"
		if certain[name] < 0 {
			sign = "-"
		}
		before, inFirst := first.values[name]
		after, inSecond := second.values[name]
		change, factor := sign+format(math.Abs(after-before)), ratio(before, after)
		if !inFirst && first.unlisted > 0 || !inSecond && second.unlisted > 0 {
			change, factor = sign+format(math.Abs(certain[name]))+" at least", ""
		} else if first.isRough() || second.isRough() {
			change = "~" + change
		}
		t.add(first.cell(name, format), second.cell(name, format), change, factor, name.label(overloaded[name.Name]))
	}
	t.addMore(len(names) - mostRows)
	return t
}

func byName(s Share) Share { return Share{Name: s.Name} }

// matchFunctions returns what makes a function the same in two reports. Two builds of a program may well have different
// names, so the file counts only for a function that one report has in several.
func matchFunctions(a, b *Report) (identify func(Share) Share) {
	symbolOf := func(s Share) Share { return Share{Name: s.Name, Symbol: s.Symbol} }
	var files [2]namesakes[Share, string]
	var sourced [2]map[Share]bool
	for i, r := range []*Report{a, b} {
		sourced[i] = map[Share]bool{}
		for _, f := range r.Functions {
			files[i].note(symbolOf(f), f.File)
			sourced[i][symbolOf(f)] = sourced[i][symbolOf(f)] || f.Source != ""
		}
	}
	return func(s Share) Share {
		symbol := symbolOf(s)
		key := symbol
		if files[0].several[symbol] || files[1].several[symbol] {
			key.File = s.File
		}
		// If only one build has namesakes, it is not known which of them the other has, so they are added up.
		if sourced[0][symbol] && sourced[1][symbol] {
			key.Source = s.Source
		}
		return key
	}
}

func (r *Report) counts(list []Share, identify func(Share) Share) column {
	c := column{values: map[Share]float64{}}
	for _, s := range list {
		c.values[identify(s)] += float64(s.Instructions)
	}
	c.missed = c.values[Share{Name: notReceived}]
	return c
}

func (r *Report) functionCounts(identify func(Share) Share) column {
	c := r.counts(r.Functions, identify)
	c.unlisted = float64(r.UnlistedFunction)
	return c
}

func (r *Report) programTimes() column {
	c := column{values: map[Share]float64{}}
	for _, p := range r.Programs {
		c.values[Share{Name: p.Name}] = p.Seconds
		c.noise += p.Seconds / 1000 // placement moves some faults
	}
	return c
}

func (r *Report) typeCounts() column {
	c := column{values: map[Share]float64{}}
	for _, u := range r.Types {
		c.values[Share{Name: u.Type}] += float64(u.Instructions)
	}
	return c
}

func (r *Report) mix() string {
	var parts []string
	for _, u := range r.Types {
		parts = append(parts, fmt.Sprintf("%d %s at %v (load %s)", u.Count, u.Type, u.Clock, percent(u.Load)))
	}
	return strings.Join(parts, ", ")
}

package insight

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
)

// A Suite has what is compared of many reports, by the names of their files.
type Suite map[string]*Report

// Add keeps only what it needs of a report.
func (s Suite) Add(name string, r Report) {
	s[name] = &Report{Command: r.Command, Status: r.Status, ModelledSeconds: r.ModelledSeconds, Unsound: r.Unsound, Counters: r.Counters}
}

// byCommand returns the names of the reports whose command no other has, whatever folder its program is in.
func (s Suite) byCommand() map[string]string {
	var commands namesakes[string, string]
	for name, r := range s {
		if len(r.Command) > 0 {
			commands.note(strings.Join(append([]string{path.Base(r.Command[0])}, r.Command[1:]...), " "), name)
		}
	}
	maps.DeleteFunc(commands.last, func(command, _ string) bool { return commands.several[command] })
	return commands.last
}

// pairUp returns, for each name in a, that of the same job in b. That is the one with its command, or else with its name:
// a harness may have named the files by process.
func pairUp(a, b Suite) map[string]string {
	pairs, taken, theirs := map[string]string{}, map[string]bool{}, b.byCommand()
	for command, name := range a.byCommand() {
		if other := theirs[command]; other != "" {
			pairs[name], taken[other] = other, true
		}
	}
	for name := range a {
		if pairs[name] == "" && b[name] != nil && !taken[name] {
			pairs[name] = name
		}
	}
	return pairs
}

// WriteSuites sets two suites side by side, with the geometric means of the ratios of the jobs that succeeded in both.
func WriteSuites(w io.Writer, a, b Suite) error {
	pairs := pairUp(a, b)
	if len(pairs) == 0 {
		return errors.New("no two of their reports have the same command, or the same name")
	}
	t, left := &table{title: "The jobs of both folders"}, &table{title: "Left out of the means"}
	t.add("modelled: first", "second", "second / first", "instructions: first", "second", "second / first", "report")
	left.add("report", "why")
	var times, instructions, counted float64
	unpaired := maps.Clone(b)
	for _, name := range slices.Sorted(maps.Keys(a)) {
		first, second := a[name], b[pairs[name]]
		switch delete(unpaired, pairs[name]); {
		case second == nil:
			left.add(name, "it is only in the first folder")
		case first.failed() || second.failed():
			left.add(name, "a job failed: the exit statuses are "+first.exitStatus()+" and "+second.exitStatus())
		case min(first.ModelledSeconds, second.ModelledSeconds) <= 0 || min(first.Counters.Instructions, second.Counters.Instructions) == 0:
			left.add(name, "a job ran no instructions")
		default:
			before, after := first.Counters.Instructions, second.Counters.Instructions
			t.add(first.modelledTime(), second.modelledTime(), ratio(first.ModelledSeconds, second.ModelledSeconds),
				Grouped(before), Grouped(after), ratio(float64(before), float64(after)), name)
			times += math.Log(second.ModelledSeconds / first.ModelledSeconds)
			instructions += math.Log(float64(after) / float64(before))
			counted++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(unpaired)) {
		left.add(name, "it is only in the second folder")
	}
	if mean := func(logs float64) string { return fmt.Sprintf("%.3f", math.Exp(logs/counted)) }; counted > 0 {
		t.add("", "", mean(times), "", "", mean(instructions), fmt.Sprintf("(geometric mean of %s)", Grouped(int(counted))))
	}
	return writeTables(w, []*table{t, left})
}

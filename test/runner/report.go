package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// An event is a line of `go test -json`. One without a Test is about the whole package.
type event struct {
	Action, Package, Test, Output string
}

// A report counts tests and subtests alike.
type report struct {
	passed, failed, skipped int
	failures                []string // the names of the tests that failed
	text                    strings.Builder
	running                 map[string]*strings.Builder // the output of each test or package that has not ended
}

// summarize makes a report from a command's output and the way it ended.
func summarize(output []byte, ending error) *report {
	r := &report{running: map[string]*strings.Builder{}}
	sawEvents := false
	for line := range strings.Lines(string(output)) {
		var e event
		err := json.Unmarshal([]byte(line), &e)
		if err != nil || e.Action == "" {
			r.text.WriteString(line)
			continue
		}
		sawEvents = true
		r.add(e)
	}
	// A panic or a timeout leaves tests without an end, and its stacks are in the output of one of them.
	for _, name := range slices.Sorted(maps.Keys(r.running)) {
		fmt.Fprintf(&r.text, "UNFINISHED %s\n%s", name, r.running[name].String())
	}
	switch {
	case ending != nil && r.failed == 0:
		r.failed++
		fmt.Fprintln(&r.text, "FAIL", ending)
	case !sawEvents:
		r.passed++
	case r.passed+r.failed+r.skipped == 0:
		r.failed++
		fmt.Fprintln(&r.text, "FAIL no test has run")
	}
	return r
}

func (r *report) add(e event) {
	if e.Package == "" { // the compiler's
		r.text.WriteString(e.Output)
		return
	}
	name := strings.TrimSpace(strings.TrimPrefix(e.Package, "rookery/") + " " + e.Test)
	if r.running[name] == nil {
		r.running[name] = &strings.Builder{}
	}
	switch current := r.running[name]; e.Action {
	case "output":
		if !isFraming(e.Output) {
			current.WriteString(e.Output)
		}
	case "pass", "fail", "skip":
		delete(r.running, name)
		r.end(name, current, e)
	}
}

// label names a job and its first failures, so that the last lines of a run say what to run again.
func (r *report) label(name string) string {
	if len(r.failures) == 0 {
		return name
	}
	return name + ": " + strings.Join(r.failures[:min(len(r.failures), 5)], " ")
}

// isFraming reports whether a line only repeats what the events say.
func isFraming(line string) bool {
	prefixes := []string{"=== RUN", "=== PAUSE", "=== CONT", "=== NAME", "--- PASS:", "--- FAIL:", "--- SKIP:"}
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(strings.TrimSpace(line), prefix) })
}

func (r *report) end(name string, ended *strings.Builder, e event) {
	if e.Action == "fail" && (e.Test != "" || strings.TrimSpace(ended.String()) != "FAIL") {
		fmt.Fprintf(&r.text, "FAIL %s\n%s", name, ended.String())
	}
	if e.Test == "" {
		return
	}
	switch e.Action {
	case "pass":
		r.passed++
	case "fail":
		r.failed++
		r.failures = append(r.failures, e.Test)
	case "skip":
		r.skipped++
		if why := strings.TrimSpace(ended.String()); !strings.HasSuffix(why, ": runs real chips") { // as -short asks
			fmt.Fprintf(&r.text, "SKIP %s: %s\n", name, why)
		}
	}
}

package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// slow is the time from which a test is listed.
const slow = 20 * time.Second

// An event is a line of `go test -json`. One without a Test is about the whole package.
type event struct {
	Time                          time.Time
	Action, Package, Test, Output string
}

// A run is a test or a package that has not ended yet.
type run struct {
	start  time.Time // not counting the wait for its turn
	output strings.Builder
}

// A report counts tests and subtests alike.
type report struct {
	passed, failed, skipped int
	failures                []string // the names of the tests that failed
	text                    strings.Builder
	running                 map[string]*run
}

// summarize makes a report from a command's output and the way it ended.
func summarize(output []byte, ending error) *report {
	r := &report{running: map[string]*run{}}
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
		fmt.Fprintf(&r.text, "UNFINISHED %s\n%s", name, r.running[name].output.String())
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
		r.running[name] = &run{start: e.Time}
	}
	switch current := r.running[name]; e.Action {
	case "cont":
		current.start = e.Time
	case "output":
		if !isFraming(e.Output) {
			current.output.WriteString(e.Output)
		}
	case "pass", "fail", "skip":
		delete(r.running, name)
		r.end(name, current, e)
	}
}

// label names a step and its first failures, so that the last lines of a run say what to run again.
func (r *report) label(step string) string {
	if len(r.failures) == 0 {
		return step
	}
	return step + ": " + strings.Join(r.failures[:min(len(r.failures), 5)], " ")
}

// isFraming reports whether a line only repeats what the events say.
func isFraming(line string) bool {
	prefixes := []string{"=== RUN", "=== PAUSE", "=== CONT", "=== NAME", "--- PASS:", "--- FAIL:", "--- SKIP:"}
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(strings.TrimSpace(line), prefix) })
}

func (r *report) end(name string, ended *run, e event) {
	// The event's own figure leaves out the time of parallel subtests.
	took := e.Time.Sub(ended.start)
	if took >= slow && e.Test != "" && !strings.Contains(e.Test, "/") {
		fmt.Fprintf(&r.text, "%4.0f s %s\n", took.Seconds(), name)
	}
	if e.Action == "fail" {
		fmt.Fprintf(&r.text, "FAIL %s\n%s", name, ended.output.String())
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
		fmt.Fprintf(&r.text, "SKIP %s: %s\n", name, strings.TrimSpace(ended.output.String()))
	}
}

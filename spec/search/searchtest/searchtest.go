// Package searchtest turns the verdicts of models into tests.
package searchtest

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"rookery/spec/search"
)

// Holds fails a test if the model is violated.
func Holds(t *testing.T, r search.Result) {
	t.Helper()
	if t.Log(r); !r.Holds() {
		t.Fail()
	}
}

// Fails fails a test unless the model is violated.
func Fails(t *testing.T, r search.Result) {
	t.Helper()
	if t.Log(r); r.Holds() {
		t.Error("the model finds nothing wrong with it")
	}
}

// Commands gives a model's command each line of flags in turn, and has want judge what it says.
func Commands(t *testing.T, check func(args []string) search.Result, want func(*testing.T, search.Result), lines ...string) {
	if testing.Short() {
		t.Skip("the models take a minute of CPU")
	}
	for _, line := range lines {
		t.Run(line, func(t *testing.T) { want(t, check(strings.Fields(line))) })
	}
}

// Variants wants each of a model's wrong variants to fail. bounds lists them under the flags that they need.
func Variants(t *testing.T, check func(args []string) search.Result, variants map[string]string, bounds map[string][]string) {
	var lines []string
	untried := maps.Clone(variants)
	for flags, names := range bounds {
		for _, name := range names {
			lines = append(lines, "-variant "+name+" "+flags)
			delete(untried, name)
		}
	}
	for name := range untried {
		t.Errorf("variant %s has no bounds", name)
	}
	slices.Sort(lines)
	Commands(t, check, Fails, lines...)
}

// Package searchtest turns the verdicts of models into tests.
package searchtest

import (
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

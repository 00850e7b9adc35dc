// Package search is a small breadth-first model checker.
//
// A model says what can follow each state (model.go). Check visits every state on all cores (search.go). It
// keeps a fingerprint of each (seen.go), and the states themselves only until they have been stepped (block.go).
package search

import (
	"fmt"
	"slices"
	"strings"
)

// A Model is a state machine and its properties. S must be plain bytes, with no pointers and no padding.
// The functions are called from several goroutines at once.
type Model[S any] struct {
	Start S
	// Next gives x every step that can follow x.From.
	Next func(x *Stepper[S])
	// Settle, if there is one, ends every step. It may change the state, and names a property that it violates.
	Settle func(*S) (fault string)
	// Key, if there is one, is equal for states that need not be told apart.
	Key func(*S) Fingerprint
}

// A Step names an action: a format, up to three numbers for its %d verbs, and a word for its %s.
type Step struct {
	Format  string
	A, B, C uint8
	Word    string
}

func (s Step) String() string {
	format := strings.Replace(s.Format, "%s", s.Word, 1)
	return fmt.Sprintf(format, []any{s.A, s.B, s.C}[:strings.Count(format, "%")]...)
}

// A Stepper takes the successors of one state.
type Stepper[S any] struct {
	// From must not be changed. Each successor is built in To.
	From, To S
	// Steps counts those that have been emitted since From was set.
	Steps int

	model *Model[S]
	visit func(step Step, fault string)
}

// Begin starts a step, and returns the state that it is to change.
func (x *Stepper[S]) Begin() *S {
	x.To = x.From
	return &x.To
}

// Emit ends a step. A fault that is not empty is a violated property.
func (x *Stepper[S]) Emit(step Step, fault string) {
	if x.model.Settle != nil {
		if found := x.model.Settle(&x.To); fault == "" {
			fault = found
		}
	}
	x.Steps++
	x.visit(step, fault)
}

// Try is a whole step, whose faults are left for Settle to find.
func (x *Stepper[S]) Try(step Step, act func(*S)) {
	act(x.Begin())
	x.Emit(step, "")
}

// Stuck reports a state in which something waits for ever.
func (x *Stepper[S]) Stuck(fault string) {
	x.Begin()
	x.Emit(Step{Format: "nothing more is bound to happen"}, fault)
}

// Push adds a message to a queue, which is an array that ends in zeros. It panics if there is no room.
func Push[M comparable](queue []M, m M) {
	var free M
	queue[slices.Index(queue, free)] = m
}

// Take removes a message from such a queue.
func Take[M any](queue []M, place int) M {
	m := queue[place]
	_ = slices.Delete(queue, place, place+1)
	return m
}

// Package tuning has a switch and a counter for each short cut of the kernel, and for each rule by which a host shares its cores.
// Only speed depends on any of them. All are on, unless a chip is made without some, to measure what those are worth:
//
//	rookery bench workday --quick --without pairs,ration --uses
//
// To add one, give it a constant and a name in table.go, and guard its entrance with Board.Use. What has been begun needs no guard.
//
// Invariant: the switches are in the chip's description and never change, so all seats of a kernel have the same, and a replay is exact.
// The counts are a process's own, replays included, and nothing depends on them.
package tuning

import (
	"encoding/json"
	"fmt"
	"iter"
	"strings"
	"sync/atomic"
)

// A Switch names a short cut or a rule.
type Switch uint8

func (s Switch) String() string { return names[s] }

// A Set is some switches.
type Set [count]bool

// All has every switch.
var All = func() (set Set) {
	for s := range set {
		set[s] = true
	}
	return set
}()

// SetOf returns a set of switches.
func SetOf(switches ...Switch) (set Set) {
	for _, s := range switches {
		set[s] = true
	}
	return set
}

// Add adds the switches of another set.
func (set *Set) Add(more Set) {
	for s := range more.Each() {
		set[s] = true
	}
}

// Has reports whether s is in the set.
func (set Set) Has(s Switch) bool { return set[s] }

// Each yields its switches in the table's order.
func (set Set) Each() iter.Seq[Switch] {
	return func(yield func(Switch) bool) {
		for s := range count {
			if set.Has(s) && !yield(s) {
				return
			}
		}
	}
}

func (set Set) list() (list []string) {
	for s := range set.Each() {
		list = append(list, s.String())
	}
	return list
}

// named is empty if no switch has the name.
func named(name string) Set {
	for s := range All.Each() {
		if s.String() == name {
			return SetOf(s)
		}
	}
	return Set{}
}

func (set Set) String() string { return strings.Join(set.list(), ",") }

// Parse is the reverse of String.
func Parse(text string) (set Set, err error) {
	for name := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || r == ' ' }) {
		if named(name) == (Set{}) {
			return Set{}, fmt.Errorf("there is no switch %q; choose from %s", name, strings.Join(All.list(), ", "))
		}
		set.Add(named(name))
	}
	return set, nil
}

// MarshalJSON gives names, since the numbers differ between releases.
func (set Set) MarshalJSON() ([]byte, error) { return json.Marshal(set.list()) }

// UnmarshalJSON passes over a name that it does not know: that short cut has been deleted since the chip was stored.
func (set *Set) UnmarshalJSON(text []byte) error {
	var list []string
	err := json.Unmarshal(text, &list)
	*set = Set{}
	for _, name := range list {
		set.Add(named(name))
	}
	return err
}

// A Board is one process's switches and counts. One that is nil has all on, and counts nothing.
type Board struct {
	off  Set
	uses [count]atomic.Uint64
}

// Without returns a board on which some switches are off.
func Without(off Set) *Board { return &Board{off: off} }

// On reports whether a switch is on.
func (b *Board) On(s Switch) bool { return b == nil || !b.off[s] }

// Count notes one use.
func (b *Board) Count(s Switch) { b.Add(s, 1) }

// Add notes so many.
func (b *Board) Add(s Switch, uses uint64) {
	if b != nil {
		b.uses[s].Add(uses)
	}
}

// Use is On and then Count. It belongs last among the conditions for taking a short cut.
func (b *Board) Use(s Switch) bool {
	on := b.On(s)
	if on {
		b.Count(s)
	}
	return on
}

// Uses has the counts that are not zero, by name.
type Uses map[string]uint64

// Uses may be called from any goroutine.
func (b *Board) Uses() Uses {
	uses := Uses{}
	for s := range All.Each() {
		if b != nil && b.uses[s].Load() > 0 {
			uses[s.String()] = b.uses[s].Load()
		}
	}
	return uses
}

// Add adds another process's counts.
func (u Uses) Add(more Uses) {
	for name, times := range more {
		u[name] += times
	}
}

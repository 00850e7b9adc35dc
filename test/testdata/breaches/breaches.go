// Package breaches breaks each rule for kernel code once, so that the rules are seen to bite.
package breaches

import (
	"maps"
	_ "math/rand/v2" // breach
	"slices"
	_ "sync/atomic" // breach
	_ "time"        // breach

	"rookery/internal/kernel/shelf"
)

type table map[int]int

func _[M ~map[int]int](t table, m M) {
	go clear(t)   // breach
	for range t { // breach
	}
	for range m { // breach
	}
	for range maps.Values(t) { // breach
	}
	_ = slices.Collect(maps.Keys(t)) // breach
	for range slices.Sorted(maps.Keys(t)) {
	}
}

func _[R shelf.Record](m *shelf.Map[int, R]) {
	for range m.Unordered() { // breach
	}
}

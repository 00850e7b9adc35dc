package fs

import (
	"reflect"
	"slices"
	"testing"

	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/node"
)

// waysToTasks lists the fields of a record through which a task can be reached, and which its Settled must therefore look at.
func waysToTasks(of reflect.Type, path string, above []reflect.Type) (ways []string) {
	switch {
	case of == reflect.TypeFor[node.Task](), of == reflect.TypeFor[node.Queue](), of == reflect.TypeFor[coherence.Line]():
		return []string{path}
	case slices.Contains(above, of):
	case of.Kind() == reflect.Struct:
		for field := range of.Fields() {
			if field.Tag.Get("codec") != "-" {
				ways = append(ways, waysToTasks(field.Type, path+"."+field.Name, append(above, of))...)
			}
		}
	case slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map}, of.Kind()):
		return waysToTasks(of.Elem(), path, above)
	}
	return ways
}

// A record that is saved by itself while a task waits in it takes a copy of the whole kernel along.
func TestSettledKnowsEveryWaitInARecord(t *testing.T) {
	for _, record := range []struct {
		kind reflect.Type
		ways []string
	}{
		{reflect.TypeFor[inode](), []string{".line", ".live.pause.waiters", ".owners", ".ownersChanger"}},
		{reflect.TypeFor[slot](), []string{".line"}},
		{reflect.TypeFor[hostFile](), nil},
		{reflect.TypeFor[change](), nil},
		{reflect.TypeFor[packedListing](), nil},
	} {
		if ways := slices.Sorted(slices.Values(waysToTasks(record.kind, "", nil))); !slices.Equal(ways, record.ways) {
			t.Errorf("tasks can wait in these of a %v: %q. Its Settled knows of %q", record.kind, ways, record.ways)
		}
	}
}

package node

import (
	"reflect"
	"slices"
	"strings"
)

// count adds a message to the kernel's total, and to that of its cause: the package that about comes from.
// That is the message itself, or the request that it answers.
func (n *Node) count(about any) {
	t := reflect.TypeOf(about)
	i := slices.IndexFunc(n.causes, func(c cause) bool { return c.about == t })
	if i < 0 {
		i, n.causes = len(n.causes), append(n.causes, cause{t, n.totalOf(t)})
	}
	if total := n.causes[i].total; total != nil {
		*total++
		n.Counters.Messages++
	}
	if i > 0 {
		n.causes[i/2], n.causes[i] = n.causes[i], n.causes[i/2]
	}
}

// Uncounted is for embedding in a message that is sent only because a job is observed or the host is busy, and must not show in a report.
type Uncounted struct{}

func (Uncounted) uncounted() {}

// A cause is a result of totalOf. The commonest drift to the front of a list, which then takes fewer cache lines to
// search than a map would.
type cause struct {
	about reflect.Type
	total *uint64
}

func (n *Node) totalOf(t reflect.Type) *uint64 {
	c := &n.Counters.Causes
	if t == nil { // an interruption, which a signal makes
		return &c.Processes
	}
	if t.Implements(reflect.TypeFor[interface{ uncounted() }]()) {
		return nil
	}
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	_, path, _ := strings.Cut(t.PkgPath(), "/kernel/")
	switch subject, _, _ := strings.Cut(path, "/"); subject {
	case "vm":
		return &c.Memory
	case "fs":
		return &c.Files
	case "caps":
		return &c.Descriptors
	case "proc", "procfs":
		return &c.Processes
	case "sched":
		return &c.Placement
	case "ipc", "poll":
		return &c.Communication
	}
	return &c.Other
}

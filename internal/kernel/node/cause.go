package node

import (
	"reflect"
	"strings"
)

// count adds a message to the kernel's total, and to that of its cause: the package that about comes from.
// That is the message itself, or the request that it answers.
func (n *Node) count(about any) {
	t := reflect.TypeOf(about)
	total := n.causes[t]
	if total == nil {
		if total = n.totalOf(t); n.causes == nil {
			n.causes = map[reflect.Type]*uint64{}
		}
		n.causes[t] = total
	}
	*total++
	n.Counters.Messages++
}

func (n *Node) totalOf(t reflect.Type) *uint64 {
	c := &n.Counters.Causes
	if t == nil { // an interruption, which a signal makes
		return &c.Processes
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

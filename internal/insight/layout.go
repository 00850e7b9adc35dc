package insight

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

// A layout is which files a process has mapped, as far as its calls show. Its threads share it.
type layout struct {
	program *string
	opened  map[uint64]string // by descriptor
	files   []MappedFile      // is only appended to
}

// A fault is a wait for a page, with the files that were mapped then.
type fault struct {
	program string
	files   []MappedFile
	addr    uint64
	kernel  uint16
}

func newLayout(program string) *layout {
	return &layout{program: &program, opened: map[uint64]string{}, files: []MappedFile{{Path: program}}}
}

func (l *layout) fork() *layout {
	return &layout{l.program, maps.Clone(l.opened), slices.Clip(l.files)}
}

func (s *script) noteLayout(t *thread, e *event.Event) {
	switch l, name := t.layout, nameOf(e); {
	case e.Kind == event.Fault:
		s.faults = append(s.faults, fault{*l.program, l.files, e.Args[0], e.Kernel})
	case e.Errno != 0:
	case name == "execve" || name == "execveat":
		*l = *newLayout(e.Texts[0])
	case name == "openat":
		l.opened[e.Result] = e.Texts[0]
	case name == "close":
		delete(l.opened, e.Args[0])
	case name == "mmap" && e.Args[3]&abi.MAP_ANONYMOUS == 0 && e.Args[5] == 0 && l.opened[e.Args[4]] != "":
		l.files = append(l.files, MappedFile{l.opened[e.Args[4]], e.Result, e.Args[1]})
	}
}

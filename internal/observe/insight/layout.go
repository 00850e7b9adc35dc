package insight

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

// A layout is which files a process has open and mapped, as far as its calls show. Its threads share it.
type layout struct {
	path    string
	program *Program
	company *company
	opened  map[uint64]opened // by descriptor
	files   []MappedFile      // none is ever overwritten
}

type opened struct {
	path    string
	created bool
}

const mostMapped = 512

func (s *script) newLayout(program string) *layout {
	return &layout{program, s.usage.program(path.Base(program)), new(company), map[uint64]opened{}, []MappedFile{{Path: program}}}
}

func (l *layout) fork() *layout {
	return &layout{l.path, l.program, new(company), maps.Clone(l.opened), slices.Clip(l.files)}
}

func (s *script) noteLayout(t *thread, e *event.Event) {
	if l := t.layout; e.Errno == 0 && l.sharesMemory(e) {
		l.company = &s.sharers
	}
	switch l, name := t.layout, nameOf(e); {
	case e.Kind == event.Fault:
		s.usage.countFault(l, e)
	case e.Errno != 0:
	case name == "execve" || name == "execveat":
		*l, t.footprint, t.tempo, t.inPhases = *s.newLayout(programName(e)), nil, nil, false
		l.files[0].Path = cmp.Or(e.Program, l.path)
	case name == "openat":
		l.opened[e.Result] = opened{e.Texts[0], e.Args[2]&abi.O_CREAT != 0}
	case name == "close":
		if file := l.opened[e.Args[0]]; file.created {
			s.noteMade(t, file.path)
		}
		delete(l.opened, e.Args[0])
	case name == "renameat2" || name == "linkat":
		s.noteMade(t, e.Texts[1])
	case name == "mmap" && e.Args[3]&abi.MAP_ANONYMOUS == 0 && e.Args[5] == 0 && l.opened[e.Args[4]].path != "":
		l.files = append(lastOf(l.files, mostMapped), MappedFile{l.opened[e.Args[4]].path, e.Result, e.Args[1]})
	}
}

// programName is what an exec's caller called the program, unless that was only a link in /proc or a descriptor.
func programName(e *event.Event) string {
	name := e.Texts[0]
	if name == "" || strings.HasPrefix(name, "/proc/") || strings.HasPrefix(name, "/dev/fd/") {
		return e.Program
	}
	return name
}

// noteMade is for a file that is now complete. Whoever reads it has waited for that, by whatever means.
// Only an absolute path is sure to name the same file for both.
func (s *script) noteMade(t *thread, name string) {
	if path.IsAbs(name) {
		s.made.put(name, t.sofar())
	}
}

func (s *script) awaitMade(t *thread, name string) {
	if m := s.made.get(name); m.tally != &t.progress {
		s.await(t, m)
	}
}

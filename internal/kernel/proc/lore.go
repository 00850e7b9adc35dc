package proc

import (
	"cmp"
	"math"
	"path"
	"slices"
	"sort"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/storage/image"
)

// A file cannot be made from one that its job had not read (account.go). But `grep -r old .; sed -i s/old/new/ a.c` has read
// everything, and a.c is made from nothing else. So reads are also followed by thread, as long as that is simple.
//
// Invariant: if Tally.InputsOf knows a file's inputs, no byte of any other file of the job's folders has gone into it, and its
// writer was not started by a program that had looked at their times, as make does. What an exit status, a signal or
// an anonymous mapping can tell is not followed.

// lore is what a thread has learnt of its job's folders. A child begins with its parent's.
type lore struct {
	// names is never changed in place.
	names []image.Name
	// anything says that it may know all that the job has read, since bytes can reach it from other threads.
	anything bool
	// compares says that it has looked at the times of files, and builds that a thread which had done so has started it, as make starts a recipe.
	compares, builds bool
	// created says that it has made a file that it can read, and so may learn anything from a child.
	created bool
	// writes says that it may hold a file of the folders open for writing.
	writes bool
}

// mostLore keeps a thread small. An edit reads few files.
const mostLore = 16

// A lesson is something that a thread which writes has learnt, or knew when it opened a file. It may have gone into
// any file that was open then.
type lesson struct {
	at       int64
	name     image.Name
	anything bool
}

// mostLessons is how many one kernel notes of a job. The last then stands for anything, from then on.
const mostLessons = 4096

func (t *Thread) noteLesson(l lesson) {
	a := t.Process.Account
	if l.at = t.Process.table.node.Date(); t.lore.writes && len(a.lessons) < mostLessons {
		a.lessons = append(a.lessons, l)
	}
}

// LearnAnything is for a thread that has got a way to hear from others.
func (t *Thread) LearnAnything() {
	if !t.lore.anything {
		t.noteLesson(lesson{anything: true})
		t.lore.names, t.lore.anything = nil, true
	}
}

func (t *Thread) learn(name image.Name) {
	switch l := &t.lore; {
	case l.anything || slices.Contains(l.names, name):
	case len(l.names) == mostLore:
		t.LearnAnything()
	default:
		l.names = append(slices.Clip(l.names), name)
		t.noteLesson(lesson{name: name})
	}
}

// NoteOpen is for a file that the thread has opened with those flags.
func (t *Thread) NoteOpen(p *fs.Path, flags uint32) {
	a, n := t.Process.Account, t.Process.table.node
	name, inFolder := p.Read(flags)
	if inFolder {
		a.noteRead(n, name)
	}
	switch {
	case t.lore.anything || flags&abi.O_ACCMODE == abi.O_WRONLY || flags&abi.O_PATH != 0:
	case p.Created():
		t.lore.created = true
	case !p.Unwritten(n):
		t.LearnAnything()
	case inFolder:
		t.learn(name)
	}
	if flags&abi.O_ACCMODE == abi.O_RDONLY {
		return
	}
	if a.closes == nil {
		a.closes = new(fs.Closes)
	}
	if p.NoteClose(n, a.closes, t.lore.builds) {
		if t.lore.writes = true; t.lore.anything {
			t.noteLesson(lesson{anything: true})
		}
		for _, name := range t.lore.names {
			t.noteLesson(lesson{name: name})
		}
	}
}

// NoteStat is for a file whose times the thread has been told.
func (t *Thread) NoteStat(p *fs.Path) { t.lore.compares = t.lore.compares || p.NamesFileOfFolder() }

// noteRun is for a program that the thread has loaded.
func (t *Thread) noteRun(program *loaded) {
	v := program.exeFile.Volume
	if v.IsFolder() {
		t.Process.Account.noteRead(t.Process.table.node, image.NameOf(path.Base(program.exe)))
	}
	if v.IsFolder() || v.Kind != fs.Image {
		t.LearnAnything()
	}
}

// bequeath returns the lore of a child that is cloned with those flags. A recipe may be run because of a file that it does not read.
func (t *Thread) bequeath(flags uint64) lore {
	if t.lore.compares || t.lore.created || flags&(abi.CLONE_VM|abi.CLONE_VFORK) == abi.CLONE_VM {
		t.LearnAnything()
	}
	child := t.lore
	child.builds = child.builds || child.compares && flags&abi.CLONE_THREAD == 0
	return child
}

// addLessons takes in those of one kernel.
func (r *Tally) addLessons(more []lesson) {
	if len(more) == mostLessons {
		r.fullAt = min(cmp.Or(r.fullAt, math.MaxInt64), more[mostLessons-1].at)
	}
	r.lessons = append(r.lessons, more...)
	slices.SortStableFunc(r.lessons, func(a, b lesson) int { return cmp.Compare(a.at, b.at) })
	if len(r.lessons) > mostLessons {
		r.fullAt = min(cmp.Or(r.fullAt, math.MaxInt64), r.lessons[mostLessons].at)
		r.lessons = r.lessons[:mostLessons]
	}
}

// InputsOf returns all that can have gone into a file that was last changed or closed at that date, if that is known.
func (r *Tally) InputsOf(file fs.Ref, changed int64) (names []image.Name, known bool) {
	from, known := r.Closes.FirstOpen(file)
	if !known || r.fullAt != 0 && r.fullAt <= changed {
		return nil, false
	}
	for _, l := range r.lessons[sort.Search(len(r.lessons), func(i int) bool { return r.lessons[i].at >= from }):] {
		switch {
		case l.at > changed:
			return names, true
		case l.anything || len(names) > 2*mostLore:
			return nil, false
		case !slices.Contains(names, l.name):
			names = append(names, l.name)
		}
	}
	return names, true
}

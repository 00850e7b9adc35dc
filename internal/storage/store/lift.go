package store

import (
	"path"
	"path/filepath"
	"slices"

	"rookery/internal/storage/image"
)

// Not all that a job dates can be lowered, or is even known: its products in the chip's own /tmp, a directory that is a target,
// and the times that ninja writes into its log. Those are no later than the job's end, so what it has missed has to be later.
//
// Invariant: no product is lifted past its source, even where a later job has that from another folder's history.

// putAfterEnd shows what the job has missed as newer than its end. The folders' files are in order already.
func (e *ending) putAfterEnd(missed []*file, isOwn map[*file]bool) {
	lifted := e.mayDependOn(missed)
	if e.views.isAlone() {
		lifted = e.views[0].andAllLater(lifted, isOwn)
	} else {
		lifted = e.liftable(lifted)
	}
	image.RaiseTimes(timesOf(lifted), e.Ended)
	if e.views.raiseFloors(e.Ended); len(lifted) > 0 { // what a job that is still running has written must stay after them
		e.views.raiseFloors(slices.MaxFunc(lifted, byShown).shown)
	}
}

// mayDependOn returns those of the files from which the job may have made something.
func (e *ending) mayDependOn(files []*file) []*file {
	read := e.mayHaveRead()
	return slices.DeleteFunc(slices.Clone(files), func(f *file) bool {
		return !read(f.lastName()) && (f.is(directory) || !e.isEdit(f)) // a rule need not read what it depends on
	})
}

// noteMisses tells the folders what this job has missed, where its links lead now, and what other jobs have missed of its own files (missed.go).
func (e *ending) noteMisses(own, missed []*file) {
	before := map[*file]int64{}
	for _, f := range own {
		if f.is(output) && f.shown > e.outputs[filepath.Join(f.top, f.path)].Shown {
			before[f] = f.shown - 1
		}
	}
	linked, _ := e.views.atLinks(slices.DeleteFunc(slices.Clone(missed), func(f *file) bool { return !f.given }))
	for _, f := range slices.Concat(e.mayDependOn(missed), linked) {
		before[f] = e.Ended
	}
	for _, v := range e.views {
		v.noteMisses(before)
	}
}

// isEdit reports whether a file that the job has missed is new, and not an old output that was put back.
func (e *ending) isEdit(f *file) bool {
	if f.withheld != nil {
		return f.mayBeWithheldSource()
	}
	return !f.is(output) && (f.is(directory) || f.host >= e.Began-int64(coarseTick) || f.given && !f.is(written))
}

// isAlone reports whether there is one folder, and no job has had it beside another.
func (vs views) isAlone() bool { return len(vs) == 1 && len(vs[0].history.beside) <= 1 }

// andAllLater is for a folder that is alone. There anything can be lifted that takes along all which is newer.
func (v *view) andAllLater(files []*file, isOwn map[*file]bool) []*file {
	if len(files) == 0 {
		return nil
	}
	oldest, given := slices.MinFunc(files, byShown).shown, setOf(files)
	later := slices.DeleteFunc(slices.Clone(v.files), func(f *file) bool { return f.is(future) || f.shown < oldest })
	mayListNames := func(f *file) bool {
		if !f.is(output) {
			return f.isCompiled()
		}
		return !f.inputs.known() || f.is(built) && f.inputs.has(image.Listing)
	}
	if slices.ContainsFunc(later, mayListNames) {
		return later
	}
	// A directory that the job has changed may be a target, and nothing that goes is made from its names.
	return slices.DeleteFunc(later, func(f *file) bool { return f.is(directory) && isOwn[f] && !given[f] })
}

// liftable returns those of the files that can be lifted on their own: the host's edits, and the outputs of other jobs that are
// up to date, and made from nothing outside their folder.
func (e *ending) liftable(files []*file) []*file {
	if len(files) == 0 {
		return nil
	}
	named := map[image.Name][]*file{}
	for _, f := range e.views.files() {
		named[f.lastName()] = append(named[f.lastName()], f)
	}
	return slices.DeleteFunc(files, func(f *file) bool {
		if !f.is(output) {
			return !e.isEdit(f) || f.isProduct()
		}
		beside := func(input *file) bool { return input.top == f.top }
		newer := func(input *file) bool {
			return input.shown > f.shown && !(beside(input) && path.Clean(input.path) == path.Dir(f.path))
		}
		for name := range f.inputs.names() {
			if !slices.ContainsFunc(named[name], beside) || slices.ContainsFunc(named[name], newer) || name == image.Listing && !f.isCompiled() {
				return true
			}
		}
		return !f.inputs.known()
	})
}

func (vs views) raiseFloors(floor int64) {
	for _, v := range vs {
		v.history.floor = max(v.history.floor, floor)
	}
}

// isNinjaLog tells a folder where lowering an output may not be enough: for a restat rule ninja goes by the time in its log.
func isNinjaLog(f *file) bool { return path.Base(f.path) == ".ninja_log" }

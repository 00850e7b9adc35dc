package store

import (
	"cmp"
	"errors"
	"io"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/parallel"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A job works on a copy, so it dates its outputs after edits that it has not seen. When they are in place, all of its
// folders are therefore held against the trees that it was given, and whatever it has missed is put after all that it wrote.

// Output is a change that a job has made in a folder.
type Output struct {
	Path string
	// Type is 0 for a name that it removed.
	Type image.Mode
	Size int64
	// Host is the time that it has in the folder, and Shown the one that it had in the job.
	Host, Shown int64
	// Future says that the job dated it after its own clock.
	Future bool
	// Changed is when the job last changed it or had it open for writing, by its clock, and Moved says that it was given it under another name.
	Changed int64
	Moved   bool
	// Built says that a program like make had it written.
	Built bool
	// Late says that the job's Reads may not have all that went into it, and Traced that only Inputs did.
	Late, Traced bool
	Inputs       []image.Name
}

// Visit is what a job saw and did in one folder.
type Visit struct {
	Place
	Taken, Shown *image.Tree
	Outputs      []Output
}

// Job is a job that has ended.
type Job struct {
	// Visits has all of its folders, also those that it could only read.
	Visits []Visit
	// Began is when they were taken in, by the host's clock, and Ended is the date that the job's clock had reached.
	Began, Ended int64
	// Lasting says that later jobs may find what it has left in the chip's own files.
	Lasting bool
	// Watched says that Reads has what it read in its folders, in order.
	Watched bool
	Reads   []image.Read
}

// record is for an output whose name was born so.
func (o *Output) record(born int64) record {
	r := record{digest: uint64(o.Size), host: o.Host, shown: o.Shown, born: born, flags: output | written | unread, inputs: pending}
	if o.Future {
		r.flags |= future
	}
	if o.Built {
		r.flags |= built
	}
	return r
}

// grains are what file systems cut their times down to.
var grains = []time.Duration{time.Nanosecond, 100 * time.Nanosecond, time.Microsecond, time.Millisecond, 10 * time.Millisecond, time.Second, 2 * time.Second}

// isAt reports whether the output is what the folder holds. After a conflict that may be another job's, of the same size and nearly the same time.
func (o *Output) isAt(f *found) bool {
	sameTime := func(grain time.Duration) bool { return f.entry.Mtime == o.Host-o.Host%int64(grain) }
	return o.Type == f.entry.Mode.Type() && o.Size == sizeOf(f.entry) && slices.ContainsFunc(grains, sameTime)
}

// Expect notes a job's outputs before they take their places, so that they are known for outputs even if NoteJob never comes.
func (s Store) Expect(job Job) (failures error) {
	read := job.mayHaveRead()
	for _, visit := range job.Visits {
		visit.Outputs = nil // it may hold another of the job's folders, or be inside one
		for _, other := range job.Visits {
			for _, o := range other.Outputs {
				if name, within := strings.CutPrefix(filepath.Join(other.Dir, o.Path), visit.Dir+"/"); within {
					o.Path = name
					visit.Outputs = append(visit.Outputs, o)
				}
			}
		}
		if len(visit.Outputs) > 0 {
			failures = errors.Join(failures, s.changeHistory(visit.Dir, func(h *history) { visit.expect(h, job.Ended, read) }))
		}
	}
	return failures
}

func (visit *Visit) expect(h *history, ended int64, read func(image.Name) bool) {
	// If the job was begun through another store, the rest would pass for edits, and what the host has built be raised past the job's.
	for node := range image.Node(visit.Taken.Len()) {
		key := keyOf(visit.Taken.Path(node))
		if _, known := h.files[key]; !known && visit.Taken.Mode(node).Type() != image.Dir && visit.Shown.Mtime(node) <= ended {
			h.files[key] = recordAt(visit, node)
		}
	}
	asInHistory := visit.asInHistory(h)
	for _, o := range visit.Outputs {
		o = asInHistory(o)
		node, given := visit.Taken.Find(o.Path)
		old, known := h.files[keyOf(o.Path)]
		switch {
		case o.Type != image.Regular && o.Type != image.Symlink:
		case !known && given:
			h.files[keyOf(o.Path)] = o.record(bornOnHost(visit.Taken.Mtime(node)))
		case !known:
			h.files[keyOf(o.Path)] = o.record(o.Shown)
		case old.is(gone) || given && old.host == visit.Taken.Mtime(node): // otherwise there will be a conflict
			r := o.record(old.born)
			r.inputs, r.flags = r.inputs+old.inputs, r.flags|old.flags&built
			if !old.is(gone | directory) { // it stays if there is a conflict, or the client is cut off
				h.standby[keyOf(o.Path)], r.flags = old, r.flags|awaited
				if o.Type == image.Regular && !read(image.NameOf(path.Base(o.Path))) {
					r.flags |= unused
				}
			}
			h.files[keyOf(o.Path)] = r
		}
	}
}

// ending is a job whose outputs are in place, as far as they ever will be.
type ending struct {
	Job
	views views
	// outputs has those of all its folders, by real path: it may see one folder inside another.
	outputs map[string]*Output
	scanned time.Time
	// blind says that one of its folders cannot be looked at from here.
	blind bool
	// wroteIn has the views that are to be sealed, and redated says that some of their files have been changed since they were scanned.
	wroteIn views
	redated bool
}

// NoteJob adds to the histories of a job's folders what it wrote and what it missed, and seals those that it wrote in.
func (s Store) NoteJob(job Job, skip ...string) error {
	defer func() {
		for _, visit := range job.Visits {
			os.Remove(s.awayPath(job.Began, visit.Dir)) // it may have begun through another store
		}
	}()
	e := ending{Job: job, outputs: map[string]*Output{}}
	e.Visits = nil
	for _, visit := range job.Visits {
		top, err := hostfile.OpenReal(visit.Dir, unix.O_PATH|unix.O_DIRECTORY)
		if err != nil {
			e.blind = true
			continue
		}
		refresh(top, visit.Outputs)
		top.Close()
		e.Visits, e.views = append(e.Visits, visit), append(e.views, &view{dir: visit.Dir, guest: visit.Guest})
		for i, o := range visit.Outputs {
			e.outputs[filepath.Join(visit.Dir, o.Path)] = &visit.Outputs[i]
		}
	}
	if len(e.views) == 0 || len(e.outputs) == 0 && job.Watched && len(job.Reads) == 0 { // nothing can have been made from them
		return nil
	}
	look := func() error { return e.look(s, skip) }
	if err := s.review(e.views, look, e.note); err != nil || !e.redated {
		return err
	}
	// A seal must be from a scan that came after the job's last change, or it would take that for somebody else's.
	return s.review(e.views, look, func() {
		e.views.order(max(e.Ended, time.Now().UnixNano()))
		markOvertaken(e.views.files())
		e.seal()
	})
}

// refresh has Linux ask a FUSE file system about the outputs again. One that got its name by a link and an unlink is shown with
// its ctime from between the two for a while, and redate would take the later one for a change of the host's.
func refresh(top *os.File, outputs []Output) {
	var fs unix.Statfs_t
	if unix.Fstatfs(int(top.Fd()), &fs) != nil || fs.Type != unix.FUSE_SUPER_MAGIC {
		return
	}
	for _, o := range outputs {
		_ = unix.Statx(int(top.Fd()), o.Path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_FORCE_SYNC, unix.STATX_CTIME, new(unix.Statx_t)) // or it stays as it is
	}
}

func (e *ending) outputAt(v *view, name string) *Output { return e.outputs[filepath.Join(v.dir, name)] }

// largestGlance is the size up to which a file is read when a job ends. A larger one goes by its size and time until the next begins.
const largestGlance = 1 << 20

// look scans the folders, and keeps no copy of any file.
func (e *ending) look(s Store, skip []string) error {
	e.scanned = time.Now()
	for i, v := range e.views {
		v.scan = scan{}
		top, err := v.scan.list(v.dir, append(skip[:len(skip):len(skip)], string(s)))
		if err != nil {
			return err
		}
		unknown, taken := s.readStamps(v.dir).fill(s, v.scan.found), e.Visits[i].Taken
		_ = parallel.Each(len(unknown), copiers, func(i int) error {
			f := unknown[i]
			node, given := taken.Find(f.path)
			same := given && taken.Size(node) == f.entry.Size && taken.Mtime(node) == f.entry.Mtime
			if small := f.entry.Size <= largestGlance; same && (!small || f.stamp.ctime < e.Began-int64(coarseTick)) {
				f.entry.Content = taken.Content(node)
			} else if small {
				f.entry.Content = glanceAt(top, f.path)
			}
			return nil
		})
		top.Close()
	}
	return nil
}

// glanceAt returns the zero hash for a file that cannot be read, which then counts as unread.
func glanceAt(top *os.File, name string) (h image.Hash) {
	if f, err := hostfile.OpenBeneath(top, name, os.O_RDONLY|unix.O_NONBLOCK); err == nil {
		h, _, _ = Sum(io.LimitReader(f, largestGlance))
		f.Close()
	}
	return h
}

func (e *ending) note() {
	// First the histories catch up with all that is not the job's doing, as they would for a job that began now.
	own := make([][]*file, len(e.views))
	for i, v := range e.views {
		own[i] = e.takeOwn(v, &e.Visits[i])
	}
	e.views.order(max(e.Ended, time.Now().UnixNano()))
	var missed []*file
	for i, v := range e.views {
		missed = append(missed, e.missed(v, &e.Visits[i], own[i])...)
		v.files = append(v.files, own[i]...)
	}
	dropProducts(e.views.files())
	e.place(own, missed)
	forgetSlowClock(e.views.files())
	markOvertaken(e.views.files()) // first, since a history shows the outputs with the times that they had before redate
	e.redate(own, missed)
	if e.Lasting {
		e.noteMisses(slices.Concat(own...), missed)
	}
	// A store that knows such a name as the host's takes its new bytes for an edit, and may raise them past what the job missed.
	stale := e.madeFrom(slices.DeleteFunc(missed, func(f *file) bool { return f.is(directory) }))
	for _, f := range slices.Concat(own...) {
		if f.is(output) && f.born < 0 && stale(f) {
			f.flags |= overtaken
		}
	}
	for i, v := range e.views {
		if len(e.Visits[i].Outputs) > 0 && slices.ContainsFunc(own[i], func(f *file) bool { return f.is(output) }) {
			e.wroteIn = append(e.wroteIn, v)
		}
	}
	if !e.redated {
		e.seal()
	}
}

func (e *ending) seal() {
	for _, v := range e.wroteIn {
		if l, done := v.seal(e.views, e.scanned, e.blind); done {
			v.seals = append(v.seals, l)
		}
	}
}

// madeFrom returns a test of whether one of those files may have gone into one of the job's own, as far as its reads are known.
func (e *ending) madeFrom(files []*file) func(own *file) bool {
	names := map[image.Name]bool{}
	for _, f := range files {
		names[f.lastName()] = true
	}
	first := slices.IndexFunc(e.Reads, func(r image.Read) bool { return names[r.Name] })
	return func(own *file) bool {
		o := e.outputs[filepath.Join(own.top, own.path)]
		if o.Traced {
			return slices.ContainsFunc(o.Inputs, func(name image.Name) bool { return names[name] })
		}
		return first >= 0 && first < len(e.readBefore(o))
	}
}

// redate is for whoever has only the host's times to go by: the host's own make, and another store that is given a copy with no seal.
// It dates before the edits that were made while the job ran all that may be made from them. Where the file system holds
// no seal, or the job's reads are not known, that is all its outputs but those that may be sources.
func (e *ending) redate(own [][]*file, missed []*file) {
	var edits, datedBack []*file
	for _, f := range missed {
		switch since := e.Began - int64(coarseTick); {
		case f.is(output) && f.isProduct():
		case f.host >= since:
			edits = append(edits, f)
		case f.is(output) && f.shown >= since:
			datedBack = append(datedBack, f)
		}
	}
	mayBeEdit := e.mayBeEditBeneath(missed)
	e.dateBefore(edits, own, missed, mayBeEdit)
	// Another job's edit may have been dated back so. Only what is sure to be a product follows it, since a source could sink past its own.
	e.dateBefore(datedBack, own, missed, func(f *file) bool { return !f.isProduct() || mayBeEdit(f) })
}

// dateBefore does that for some edits. It spares the files that are to stay, unless no seal can make up for that.
func (e *ending) dateBefore(edits []*file, own [][]*file, missed []*file, stays func(*file) bool) {
	var late []*file
	oldestEdit := int64(math.MaxInt64)
	for _, f := range edits {
		oldestEdit = min(oldestEdit, f.host)
	}
	madeFromEdit := e.madeFrom(edits)
	for i, v := range e.views {
		_, err := readSeal(v.dir)
		for _, f := range own[i] {
			if !f.is(output) || f.is(future) || f.host < oldestEdit || err != unix.EOPNOTSUPP && stays(f) {
				continue
			}
			doubted := err == unix.EOPNOTSUPP || !e.Watched || e.outputAt(v, f.path).Late || len(e.Reads) == image.MostReads
			if madeFromEdit(f) || doubted && (f.born >= 0 || f.isCompiled()) {
				late = append(late, f)
			}
		}
	}
	late = append(late, slices.DeleteFunc(e.targetsAround(late, own, missed), func(f *file) bool { return f.host < oldestEdit })...)
	e.redated = e.redated || len(late) > 0
	times := make([]*int64, len(late))
	for i, f := range late {
		mtime := f.host
		times[i] = &mtime
	}
	// Two jobs may have missed one edit. A seal tells files apart by their times, so theirs should differ.
	image.LowerTimes(slices.Clone(times), oldestEdit-e.Ended%997)
	for i, f := range late {
		f.redate(*times[i])
	}
}

// targetsAround returns the job's own directories that may be the targets for which those files were built. A directory is also the source of
// whatever is made from its names, so that leaves out those whose names are no longer as the job was given them.
func (e *ending) targetsAround(files []*file, own [][]*file, missed []*file) (targets []*file) {
	holds, isMissed := map[string]bool{}, setOf(missed)
	for _, f := range files {
		for dir := filepath.Dir(filepath.Join(f.top, f.path)); f.is(built) && len(dir) > len(f.top); dir = filepath.Dir(dir) {
			holds[dir] = true
		}
	}
	for i, visit := range e.Visits {
		renamed := map[string]bool{}
		for name, o := range e.outputs {
			if rest, within := strings.CutPrefix(name, visit.Dir+"/"); within {
				if _, given := visit.Taken.Find(rest); !given || o.Type == 0 {
					renamed[filepath.Dir(name)] = true
				}
			}
		}
		for _, f := range own[i] {
			if dir := filepath.Join(f.top, f.path); holds[dir] && f.is(directory) && !f.is(future) && !isMissed[f] && !(f.given && renamed[dir]) {
				targets = append(targets, f)
			}
		}
	}
	return targets
}

// mayBeEditBeneath returns a test of whether one of the job's own files may be a source, of which one of those was made.
// It must not be dated before them then. What no recipe has written is cleared only by a trace, since a search reads the products too.
func (e *ending) mayBeEditBeneath(files []*file) func(own *file) bool {
	readAt, names := map[image.Name]int64{}, map[image.Name]bool{}
	for _, r := range e.Reads {
		readAt[r.Name] = r.At
	}
	files = slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.is(directory) })
	firstRead := int64(math.MaxInt64)
	for _, f := range files {
		if _, read := readAt[f.lastName()]; read {
			firstRead = min(firstRead, f.host)
		}
		names[f.lastName()] = true
	}
	// What has come after an edit may be of the host's make. That would have built the job's file too, if it were a product.
	// And a job that reads a product before it builds it has mostly searched all that it was given.
	hostMayHaveBuilt := slices.ContainsFunc(files, func(f *file) bool {
		_, read := readAt[f.lastName()]
		return f.isProduct() && (!read || !f.is(output)) || !read && f.given && !f.is(output) && f.host >= firstRead
	})
	// Only what was written meanwhile can be newer than a file that is dated back.
	noneIsNew := !slices.ContainsFunc(files, func(f *file) bool { return f.is(output) || f.host >= e.Began-int64(coarseTick) })
	madeFromOne := e.madeFrom(files)
	return func(own *file) bool {
		o := e.outputs[filepath.Join(own.top, own.path)]
		switch at, read := readAt[own.lastName()]; {
		case !own.given || noneIsNew || own.isCompiled():
			return false
		case own.is(built): // a recipe that edits reads the file first
			return read && at <= o.Changed && (hostMayHaveBuilt || !madeFromOne(own))
		}
		return !o.Traced || len(slices.DeleteFunc(slices.Clone(o.Inputs), func(name image.Name) bool { return !names[name] })) < len(names)
	}
}

// datesTargets is the type of the file systems that may give a link's time to what it leads to, as sshfs does. That could be the very edit.
var datesTargets int64 = unix.FUSE_SUPER_MAGIC

// mayDateTarget is for a link that has the job's time for it. Where that is finer than a second, it is no accident: the client has dated the link itself.
func mayDateTarget(dir *os.File, link *unix.Stat_t) bool {
	var fs unix.Statfs_t
	return link.Mtim.Nsec == 0 && (unix.Fstatfs(int(dir.Fd()), &fs) != nil || fs.Type == datesTargets)
}

// redate gives a file another time on the host, unless it has changed since it was scanned.
func (f *file) redate(mtime int64) {
	dir, name := filepath.Split(filepath.Join(f.top, f.path))
	parent, err := hostfile.OpenReal(filepath.Clean(dir), unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return
	}
	defer parent.Close()
	var st unix.Stat_t
	isThere := func() bool {
		return unix.Fstatat(int(parent.Fd()), name, &st, unix.AT_SYMLINK_NOFOLLOW) == nil && st.Ino == f.stamp.number
	}
	if isThere() && stampOf(&st).ctime == f.stamp.ctime && !(f.entry.Mode.Type() == image.Symlink && mayDateTarget(parent, &st)) {
		_ = hostfile.SetMtime(int(parent.Fd()), name, unix.NsecToTimespec(mtime)) // the history is still right
	}
	if isThere() && stampOf(&st).mtime <= mtime { // it may be rounded, or have been set by another of its names
		f.host = stampOf(&st).mtime
	}
}

// takeOwn takes out of a view what the job has left there, with the times that it saw. Of a job that was begun through
// another store, the history learns only now what it was shown.
func (e *ending) takeOwn(v *view, visit *Visit) (own []*file) {
	asInHistory := visit.asInHistory(v.history)
	v.files = slices.DeleteFunc(v.files, func(f *file) bool {
		node, given := visit.Taken.Find(f.path)
		f.given = given
		o := e.outputAt(v, f.path)
		slow := o != nil && o.Shown < o.Host-mostAgeing // nothing that has sunk was shown to the job so
		if o != nil {
			o = new(asInHistory(*o))
		}
		switch {
		case o != nil && o.Type == image.Dir && f.is(directory):
			if f.host == o.Host && !o.Future {
				f.shown = o.Shown
			} else if o.Future {
				f.flags |= future
			}
			if f.known && f.old.shown > f.old.host { // it has been raised above another job's outputs
				f.shown = max(f.shown, f.old.shown)
			}
		case o != nil && o.isAt(f.found):
			r := o.record(f.born)
			if r.host = f.host; !given && (!f.known || !f.old.is(written|gone)) {
				r.born = o.Shown
			}
			if !f.is(unread) {
				r.digest, r.flags = f.digest, r.flags&^unread
			}
			if given { // the history's own record has given way to Expect's
				f.old = recordAt(visit, node)
			}
			r.inputs = e.inputsOf(f, o, given && f.old.digest == f.digest)
			if r.flags |= f.flags & built; slow {
				r.flags |= slowClock
			}
			f.record = r
		default:
			if o != nil && f.withheld == nil && f.known && f.isAsIn(f.old) { // another job may have been the first to find it so
				if r, is := v.history.standby[f.key]; is && r.is(awaited) && r.host == o.Host {
					f.withheld = &r
				}
			}
			if given && !f.known && !f.is(directory) {
				f.known, f.old = true, recordAt(visit, node)
				f.born = f.old.born
				if f.old.shown > e.Ended {
					f.old.flags = future
				}
			}
			return false
		}
		own = append(own, f)
		return true
	})
	return own
}

// recordAt describes a file as the job was given it.
func recordAt(visit *Visit, node image.Node) record {
	t := visit.Taken
	digest := digestOf(image.Entry{Mode: t.Mode(node), Content: t.Content(node), Target: t.Target(node)})
	return record{digest: digest, host: t.Mtime(node), shown: visit.Shown.Mtime(node), born: bornOnHost(t.Mtime(node))}
}

// missed lists the files that have other bytes than the job was shown, and the directories with other names than it saw or left.
func (e *ending) missed(v *view, visit *Visit, own []*file) (missed []*file) {
	taken, listings, there := visit.Taken, map[string]bool{}, make([]bool, visit.Taken.Len())
	for _, f := range own {
		if node, given := taken.Find(f.path); given {
			there[node] = true
		}
	}
	for _, f := range v.files {
		node, given := taken.Find(f.path)
		if given {
			there[node] = true
		} else {
			listings[path.Dir(f.path)] = true
		}
		if !f.is(directory) && (!given || recordAt(visit, node).digest != f.digest || f.withheld != nil && !f.withheld.is(unused)) {
			missed = append(missed, f)
		}
	}
	for node := range image.Node(taken.Len()) {
		if !there[node] && there[taken.Parent(node)] && e.outputAt(v, taken.Path(node)) == nil {
			listings[path.Dir(taken.Path(node))] = true
		}
	}
	for _, f := range slices.Concat(v.files, own) {
		if f.is(directory) && listings[path.Clean(f.path)] {
			missed = append(missed, f)
		}
	}
	return slices.DeleteFunc(missed, func(f *file) bool { return f.is(future) })
}

// place puts the job's own files in order among the rest.
func (e *ending) place(ownByView [][]*file, missed []*file) {
	own := slices.Concat(ownByView...)
	start, floor := int64(math.MinInt64), int64(math.MinInt64)
	for i, visit := range e.Visits {
		for node := range image.Node(visit.Shown.Len()) {
			if shown := visit.Shown.Mtime(node); shown <= e.Ended {
				start = max(start, shown)
			}
		}
		floor = max(floor, e.views[i].history.floor)
	}
	isOwn := setOf(own)
	for _, f := range e.views.files() { // a job that had other folders has left no floor in these
		if f.is(output) && !f.is(future) && !isOwn[f] {
			floor = max(floor, f.shown)
		}
	}
	var wrote, byClock, backdated []*file
	var latest int64
	for _, f := range own {
		switch {
		case f.is(future):
			continue
		case f.shown > start:
			byClock = append(byClock, f)
		case f.is(output) && f.given && f.digest != f.old.digest:
			backdated, f.flags = append(backdated, f), f.flags|setBack
			latest = max(latest, f.stamp.ctime)
		}
		if f.is(output) {
			wrote = append(wrote, f)
		}
	}
	// Jobs that ended while this one ran have missed what it did, and their outputs may be in folders that it was not given.
	image.RaiseTimes(timesOf(byClock), floor)
	sinkBeneath(backdated, e.views.files())
	for _, v := range e.views { // these folders have now met them
		for _, other := range e.views {
			if n, met := v.history.beside[v.placeOf(other)]; met {
				n.setBack = max(n.setBack, latest)
				v.history.beside[v.placeOf(other)] = n
			}
		}
	}
	linked, toProducts := e.views.behind(slices.DeleteFunc(slices.Clone(missed), func(f *file) bool { return !f.given }))
	relinked, _ := e.views.behind(slices.DeleteFunc(slices.Clone(wrote), func(f *file) bool { return !f.given || f.digest == f.old.digest }))
	if len(wrote) > 0 {
		e.putAfter(missed, wrote)
	}
	sinkBeneathLinks(linked, e.views.files())
	if len(linked) > 0 { // one that the job was given would sink past what has yet to be made from its earlier names
		targets := slices.DeleteFunc(e.targetsAround(wrote, ownByView, missed), func(f *file) bool { return f.given })
		image.LowerTimes(timesOf(targets), slices.MinFunc(linked, byShown).shown)
	}
	sinkBeneathLinks(relinked, without(e.views.files(), own)) // or a make that changes a link would never be done
	if toProducts {
		remake(slices.DeleteFunc(wrote, func(f *file) bool { return !f.is(built) }), e.views.files())
	}
	e.putAfterEnd(missed, isOwn)
}

// putAfter shows what the job has missed as newer than all that it wrote.
func (e *ending) putAfter(missed, wrote []*file) {
	newest := slices.MaxFunc(wrote, byShown).shown
	var edits []*int64
	var rivals, unsure, withheld []*file
	// A new directory may be another job's target, which must not pass this job's edits unless they can be made from its names.
	listed := e.mayHaveRead()(image.Listing)
	mayList := slices.ContainsFunc(wrote, func(f *file) bool {
		o := e.outputs[filepath.Join(f.top, f.path)]
		return f.is(built) || listed && (!f.given || !o.Traced || slices.Contains(o.Inputs, image.Listing))
	})
	for _, f := range missed {
		switch {
		case f.is(directory) && !f.given && !mayList:
		case e.isEdit(f):
			edits = append(edits, &f.shown)
		case f.withheld != nil:
			withheld = append(withheld, f)
		case f.is(output):
			rivals = append(rivals, f)
		default: // it may be an old output, which has to stay old
			unsure = append(unsure, f)
		}
	}
	image.RaiseTimes(edits, newest)
	e.keepEditsAhead(wrote, missed)
	for _, f := range wrote {
		f.kept = true // from here on they are outputs like any other
	}
	remake(madeAfter(withheld, wrote), e.views.files())
	sinkBeneath(unsure, e.views.files())
	if len(rivals) > 0 {
		interleave(wrote, rivals, missed, e.views.files())
		remake(slices.Concat(inDoubt(wrote, rivals), inDoubt(rivals, wrote)), e.views.files())
	}
	e.views.raiseFloors(newest)
}

// inDoubt returns the programs and objects that make has built from who knows what, and that are shown as no older than one of the others.
func inDoubt(outputs, others []*file) []*file {
	oldest := slices.MinFunc(others, byShown).shown
	return slices.DeleteFunc(slices.Clone(outputs), func(f *file) bool {
		return !f.is(built) || f.inputs.known() || f.shown < oldest || !f.isCompiled()
	})
}

// madeAfter is for products that a job has built and that have not been replaced. They keep their places, and so are built again if
// they were out of date. It returns those of the files that make may have built from the job's, and the withheld that are sure to be built again.
func madeAfter(withheld, files []*file) (made []*file) {
	first, firstText := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, f := range withheld {
		if first = min(first, f.withheld.shown); !f.isCompiled() { // a recipe may have edited it
			firstText = min(firstText, f.withheld.shown)
		} else if f.withheld.is(built) {
			made = append(made, f)
		}
	}
	for _, f := range files {
		if f.is(output) && f.is(built) && !f.is(future) && f.withheld == nil && (f.shown >= firstText || f.shown >= first && f.isCompiled()) {
			made = append(made, f)
		}
	}
	return made
}

// remake shows products as older than all else. make then builds them again, and after them whatever is made from them, which is right whichever way they depend on the rest.
func remake(products, all []*file) {
	if rest := without(all, products); len(products) > 0 {
		sinkProducts(products, all, slices.MinFunc(rest, byShown).shown)
	}
}

// sinkProducts shows products as older than ceiling. But a recipe writes sources too, as for `make format`, and such a one must stay newer than what
// was made from it before. So what looks like an edit stays where it is, and with any other text that may be a source go all the products that are older.
func sinkProducts(products, all []*file, ceiling int64) {
	products = slices.DeleteFunc(slices.Clone(products), (*file).looksEdited)
	newestText := int64(math.MinInt64)
	for _, f := range products {
		mayBeSource := f.born < 0 || f.inputs.has(f.lastName())
		if mayBeSource && f.shown >= ceiling && f.shown > newestText && !f.isCompiled() {
			newestText = f.shown
		}
	}
	older := slices.DeleteFunc(without(all, products), func(f *file) bool {
		return f.shown >= newestText || f.is(future|directory) || !f.isProduct() || f.looksEdited()
	})
	image.LowerTimes(timesOf(append(products, older...)), ceiling)
}

// looksEdited reports whether it is a text of the host's that a job has read and then written.
func (f *file) looksEdited() bool { return f.born < 0 && f.inputs.has(f.lastName()) && !f.isCompiled() }

// keepEditsAhead is for a host, or another job, that has built while this one edited. It makes the edits newer than those products, on the host too.
// They count as outputs from now on, or a job that overlaps would raise them again. Other files that the job has missed stay newer:
// if a log did not, no job would leave make with nothing to do. What a recipe wrote is an edit only if the job had read it first.
func (e *ending) keepEditsAhead(wrote, missed []*file) {
	var products, others []*file
	for _, f := range missed {
		switch {
		case f.is(directory) || f.withheld != nil:
		case f.isProduct():
			products = append(products, f)
		default:
			others = append(others, f)
		}
	}
	if len(products) == 0 {
		return
	}
	stale := e.madeFrom(others)
	edits := slices.DeleteFunc(slices.Clone(wrote), func(f *file) bool {
		return !f.given || f.is(built) && !f.inputs.has(f.lastName()) || !f.inputs.known() || f.digest == f.old.digest || stale(f) ||
			slices.ContainsFunc(products, func(p *file) bool { return f.inputs.has(p.lastName()) }) || f.isCompiled()
	})
	if len(edits) == 0 {
		return
	}
	image.RaiseTimes(timesOf(edits), slices.MaxFunc(products, byShown).shown)
	newest := int64(math.MinInt64)
	for _, f := range products {
		newest, f.flags = max(newest, f.host), f.flags|output|written|overtaken
	}
	for _, f := range edits {
		if f.host <= newest && newest < e.scanned.UnixNano() {
			f.redate(e.scanned.UnixNano())
			e.redated = true
		}
	}
}

// interleave is for the outputs of two jobs that overlapped. Neither saw the other's, so each would have to be newer than
// the other, which no times can say. But a file can only be made from one that was born before it. So each is shown as
// older than those of the other job that were, and all that was born after it goes down with it.
// Where it is known what the files were made from, that goes before their births.
func interleave(ours, theirs, missed, all []*file) {
	const us, them, neither = 0, 1, 2
	// An old file is put first only if one of the others has read it, since it may take a source down past what the host has built from that.
	newestOfHost, wasMissed := int64(math.MinInt64), setOf(missed)
	for _, f := range all {
		if !f.is(output|future|directory) && !wasMissed[f] {
			newestOfHost = max(newestOfHost, f.shown)
		}
	}
	side := map[*file]int{}
	all = slices.DeleteFunc(all, func(f *file) bool { side[f] = neither; return !f.is(output) || f.is(future) })
	for i, files := range [...][]*file{us: ours, them: theirs} {
		for _, f := range files {
			side[f] = i
		}
	}
	// The host's names are born by their times, which put a product that was out of date before its source.
	births := map[*file]int64{}
	for _, f := range all {
		if births[f] = f.born; f.born < 0 && f.isCompiled() {
			births[f] = (f.born - hostBorn/2) / 4 // after the host's others, and before those of jobs
		}
	}
	byBirths := func(a, b *file) int { return cmp.Compare(births[a], births[b]) }
	slices.SortStableFunc(all, byBirths)
	read := readBy(slices.Concat(ours, theirs))
	tooOld := func(f *file) bool { return side[f] != neither && f.shown <= newestOfHost && !read[f.lastName()] }
	for i, f := range sourcesFirst(all, tooOld) {
		births[f] = math.MinInt64 + int64(i)
	}
	slices.SortStableFunc(all, byBirths)
	ceilings := [...]int64{math.MaxInt64, math.MaxInt64, math.MaxInt64}
	for _, f := range all {
		if ceiling := ceilings[side[f]]; f.shown >= ceiling {
			f.shown = ceiling - int64(time.Microsecond)
			for i := range ceilings {
				ceilings[i] = min(ceilings[i], f.shown)
			}
		} else if side[f] != neither {
			ceilings[us+them-side[f]] = min(ceilings[us+them-side[f]], f.shown)
		}
	}
}

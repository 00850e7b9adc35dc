package store

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"rookery/internal/storage/image"
)

// make decides by the order of times, and a folder's times come from several clocks: the chip's, the host's,
// and each of those before and after it was set. So a job is not always shown the host's times. The folder's
// history (history.go) tells what has changed since the last job, whatever the times say.
//
// Invariant: whatever has other bytes or names than a job was shown is newer, for every later job, than all that this job
// wrote, in any of its folders. What has not changed keeps its order, and all is older than the job's own clock. Where the
// clocks agree, the host's times mostly do that already, and are shown as they are.
//
// This file sees to what has changed between jobs, and outputs.go to what changes while one runs. A changed source is
// raised above the outputs. But a changed file that may itself be an output has to stay older than its sources, so there
// the outputs are lowered beneath it, and make builds them again.

const (
	// A file whose mtime is within setByClock of its ctime was dated by the clock, and not by a program.
	setByClock = int64(time.Second)
	// A time that is further than widestSkew past its ctime is meant to be in the future, and is left there. A nearer
	// one is taken to have been copied from a machine with a wrong clock, or the wrong time zone.
	widestSkew = int64(15 * time.Hour)
)

// Place is a folder of the host, by its real path, and the path at which a job sees it.
type Place struct{ Dir, Guest string }

// Folder names a folder as it was taken in for a job. The two trees differ only in times, and are usually one.
type Folder struct {
	// Taken has the host's times, and Shown those that the job is to see.
	Taken, Shown image.Hash
	// Newest is the latest time in Shown that is not meant for the future.
	Newest int64
	// Suspects counts the files that are in the future and that no job has seen so, and Suspect names one.
	// Their place in the order is a guess.
	Suspects int
	Suspect  string
	// Doubt says why an edit may look older than the outputs, if one may, and what was done about it.
	Doubt string
	// Renewed says why old files look new, if some do.
	Renewed string
	// Hidden lists what was left out for its name, and may be the user's own.
	Hidden []string
}

// TakeInForJob is TakeIn for all of a job's folders. date returns a time that the job's clock will have reached.
func (s ForFolders) TakeInForJob(places []Place, date func() (time.Time, error), skip ...string) ([]Folder, error) {
	folders, vs := make([]Folder, len(places)), make(views, len(places))
	for i, p := range places {
		vs[i] = &view{dir: p.Dir, guest: p.Guest}
	}
	var now, asked time.Time
	look := func() (err error) {
		for i, v := range vs {
			v.scan = scan{reserved: s.Reserved}
			if folders[i].Taken, err = s.takeIn(&v.scan, v.dir, skip); err != nil {
				return err
			}
		}
		if asked.IsZero() {
			now, err = date()
		} else { // date may wait for the chip, and this look may hold the locks
			now = now.Add(time.Since(asked))
		}
		asked = time.Now()
		return err
	}
	err := s.review(vs, look, func() {
		folders[0].Doubt = vs.order(now.UnixNano())
		for _, v := range vs {
			v.uniteLinks()
		}
		markOvertaken(vs.files())
	})
	if err != nil {
		return nil, err
	}
	all := slices.DeleteFunc(vs.files(), func(f *file) bool { return f.is(future) })
	if slices.ContainsFunc(all, func(f *file) bool { return f.shown >= now.UnixNano() }) { // order has waited, and by the host's clock
		if now, err = date(); err != nil {
			return nil, err
		}
		image.LowerTimes(timesOf(all), now.UnixNano())
	}
	s.noteMissedByAbsent(vs, now.UnixNano())
	raised := vs.showMisses(now.UnixNano())
	if len(folders) > 0 {
		var renewed bool
		if renewed, folders[0].Renewed = vs.showAges(now.UnixNano()); raised || renewed {
			vs.showVersionsApart(now.UnixNano())
		}
	}
	for i, v := range vs {
		f, retimed := &folders[i], false
		f.Hidden = v.scan.hidden
		f.survey(v.files, now.UnixNano())
		for _, file := range v.files {
			retimed, file.entry.Mtime = retimed || file.shown != file.host, file.shown
		}
		if f.Shown = f.Taken; retimed {
			if f.Shown, err = s.putFound(v.scan.found); err != nil {
				return nil, err
			}
		}
	}
	return folders, nil
}

// uniteLinks gives all the names of a file one time, though each has a history of its own: the oldest if one of them is an
// output, and otherwise the newest. Either way make does more, and not less.
func (v *view) uniteLinks() {
	files := map[uint64][]*file{}
	for _, f := range v.files {
		if f.entry.Inode != 0 {
			files[f.entry.Inode] = append(files[f.entry.Inode], f)
		}
	}
	byShown := func(a, b *file) int { return cmp.Compare(a.shown, b.shown) }
	for _, names := range files {
		shown := slices.MaxFunc(names, byShown).shown
		if slices.ContainsFunc(names, func(f *file) bool { return f.is(output) }) {
			shown = slices.MinFunc(names, byShown).shown
		}
		for _, f := range names {
			f.shown = shown
		}
	}
}

// survey fills in Newest and the suspects.
func (f *Folder) survey(files []*file, now int64) {
	for _, file := range files {
		if file.is(future) {
			continue
		}
		f.Newest = max(f.Newest, file.shown)
		// A source that was edited since the last job has a sure place, whatever its time.
		sure := file.known && !file.old.is(gone) && (file.old.host == file.host || !file.old.is(output))
		if !sure && file.host > now+setByClock && !file.is(directory) {
			f.Suspects++
			f.Suspect = cmp.Or(f.Suspect, file.name())
		}
	}
}

// ordering sorts files by what has become of them since their histories were written.
type ordering struct {
	now int64
	// altered are the files that have changed, and listings the directories whose names have. stirred are the directories that are new, or have only another time.
	altered, listings, stirred []*file
	// unsure are those of altered that may be edited sources, or old outputs that were put back.
	unsure []*file
	copies []copied
	// edits are those of altered that are sure to be new, and writes the known files that the clock has dated anew.
	edits, writes []*file
	// raised are the sources that have not changed, and yet are not what the outputs were made from. withheld are the products that are so.
	raised, withheld []*file
	// relinked are the links that have another target.
	relinked []*file
}

// order gives each file the time that a job is to see whose clock has reached now. It returns what the user is to be told, or "".
func (vs views) order(now int64) (doubt string) {
	o := ordering{now: now}
	newestOutput, newestKept := int64(math.MinInt64), int64(math.MinInt64)
	for _, v := range vs {
		moved := movedDirectories(v.scan.found)
		for _, f := range v.files {
			o.add(f, moved)
		}
		if v.history.floor != 0 {
			newestOutput = max(newestOutput, v.history.floor)
		}
	}
	backdate(o.copies)
	all := slices.DeleteFunc(vs.files(), func(f *file) bool { return f.is(future) })
	for _, f := range all {
		if f.is(output) {
			newestOutput = max(newestOutput, f.shown)
		}
		if f.kept && !f.is(directory) {
			newestKept = max(newestKept, f.shown)
		}
	}
	next := o.secondForVersions(newestOutput)
	if newestKept <= newestOutput { // or an old product that was put back would pass a source for this
		next = max(next, o.secondAfterUnseen(vs, newestOutput))
	}
	if next != math.MinInt64 {
		newestOutput, now = max(newestOutput, next), waitUntil(next+int64(time.Millisecond), now)
	}
	// What the host dates after an edit stays after it. One that the clock dated is newer than all that has not
	// changed, since any of that may be the output of a build that this store never saw.
	inPlace := vs.inPlace(all, now)
	oldestWrite := oldestBut(o.writes, inPlace)
	passed := vs.passedByOldCopies(o.edits, all)
	// Directories are raised in one order with the files, since one of those may be a product that was made from their earlier names.
	stirred := o.stirredSinceAnAlteration()
	later := datedFrom(min(oldestBut(o.edits, inPlace), oldestWrite), o.altered, passed, stirred)
	image.RaiseTimes(timesOf(append(later, o.listings...)), newestOutput)
	for _, f := range passed {
		newestKept = max(newestKept, f.shown)
	}
	image.RaiseTimes(timesOf(datedFrom(oldestWrite, o.altered, o.listings, stirred)), max(newestOutput, newestKept))
	image.RaiseTimes(timesOf(o.raised), newestOutput)
	linked, _ := vs.behind(o.relinked)
	sinkBeneathLinks(linked, all)
	remake(madeAfter(o.withheld, all), all)
	cause := sinkBeneath(o.unsure, all)
	doubt = cmp.Or(vs.heedSeals(), setBackDoubt(cause))
	for _, v := range vs {
		doubt = cmp.Or(v.meetNeighbours(vs), doubt)
	}
	if len(vs) > 1 {
		vs.agreeOnOutputs()
		sinkWithSources(all)
	}
	if doubt != "" && slices.ContainsFunc(all, isNinjaLog) {
		image.RaiseTimes(timesOf(all), now)
		vs.raiseFloors(now)
	}
	// make takes a time before 1970 for one in the far future.
	if slices.ContainsFunc(all, func(f *file) bool { return f.shown < 0 && f.host >= 0 }) {
		image.RaiseTimes(timesOf(all), 0)
	}
	lowerToPresent(all, now)
	return doubt
}

func (o *ordering) add(f *file, moved moves) {
	present := f.known && !f.old.is(gone)
	sameBytes := present && f.sameBytes()
	if f.kept = sameBytes && f.old.host == f.host; f.kept {
		digest, flags := f.digest, f.old.flags&^unread
		if f.is(unread) {
			digest, flags = f.old.digest, f.old.flags
		}
		f.record = f.old
		f.digest, f.flags = digest, flags
		switch {
		case f.withheld == nil || f.is(future):
		case f.mayBeWithheldSource():
			o.raised = append(o.raised, f)
		case !f.withheld.is(unused):
			o.withheld = append(o.withheld, f)
		}
		return
	}
	if present && !sameBytes && f.entry.Mode.Type() == image.Symlink {
		o.relinked = append(o.relinked, f)
	}
	// A source that has only been given a later time was not copied from a machine with a fast clock.
	touched := sameBytes && !f.old.is(output|directory)
	if f.host > max(o.now, f.stamp.ctime+widestSkew) || touched && f.host > max(o.now, f.stamp.ctime+setByClock) {
		f.flags |= future
		return
	}
	if f.is(directory) {
		// The host's time of a directory also moves when names come and go again, as those of a copy-back do.
		if present && (!sameBytes || f.old.shown > f.old.host) {
			f.shown = max(f.shown, f.old.shown)
		}
		if present && !sameBytes {
			o.listings = append(o.listings, f)
		} else {
			o.stirred = append(o.stirred, f)
		}
		return
	}
	// An old time that a program gave to a new file, or to an output that it put back, says how old that is.
	// What is compiled may be an output of the host's.
	source := present && !f.old.is(written) && (sameBytes || f.host == f.stamp.ctime || !f.isCompiled())
	byClock := f.host == f.stamp.ctime || source && max(f.host-f.stamp.ctime, f.stamp.ctime-f.host) < setByClock
	byClock = byClock && moved.arrival(f.found) == f.stamp.ctime
	if !source && f.host != f.stamp.ctime {
		o.copies = append(o.copies, copied{&f.shown, f.stamp.ctime})
	}
	switch {
	case byClock && present:
		o.writes = append(o.writes, f)
	case byClock || source && !sameBytes:
		o.edits = append(o.edits, f)
	case sameBytes && f.old.is(output):
		f.flags |= output
		return
	case f.known && !sameBytes:
		o.unsure, f.flags = append(o.unsure, f), f.flags|setBack
	}
	o.altered = append(o.altered, f)
}

// stirredSinceAnAlteration returns the directories that may have had other names when one of the altered files was made.
func (o *ordering) stirredSinceAnAlteration() []*file {
	var times []int64
	for _, f := range o.altered {
		times = append(times, f.host)
	}
	slices.Sort(times)
	return slices.DeleteFunc(slices.Clone(o.stirred), func(dir *file) bool {
		first := 0
		if dir.known && !dir.old.is(gone) {
			first, _ = slices.BinarySearch(times, dir.old.host)
		}
		return first == len(times) || times[first] >= dir.host
	})
}

// secondForVersions is for edits that are to be raised above floor. Python and rsync tell versions of a file apart by the whole second, so one
// must not come to lie in that of the last, unless it does on the host. It returns a time that they must pass for that, at most a second ahead, or the least.
// Whatever is raised beyond the present is lowered to it again, as when the guests' clock has a lead.
func (o *ordering) secondForVersions(floor int64) int64 {
	second := int64(math.MinInt64)
	for _, f := range slices.Concat(o.edits, o.writes) {
		if !f.known || f.old.is(gone) || f.sameBytes() || nextSecond(f.host) == nextSecond(f.old.host) {
			continue
		}
		if next := nextSecond(f.old.shown); next == nextSecond(min(max(f.host, floor, second), o.now)) && f.old.shown <= o.now {
			second = next
		}
	}
	return second
}

// secondAfterUnseen is secondForVersions for a folder that has been built behind the back of its history. That job may have been shown
// the last version in any second until its end, so one that has come since, and is to be raised above floor, goes to the next.
func (o *ordering) secondAfterUnseen(vs views, floor int64) int64 {
	ended := int64(math.MinInt64)
	for _, v := range vs {
		for _, l := range v.seals {
			if vs.isUnheeded(&l) && l.At <= o.now {
				ended = max(ended, l.At)
			}
		}
	}
	cameSince := func(f *file) bool { return f.known && !f.sameBytes() && f.host <= floor && f.stamp.ctime > ended }
	if ended == math.MinInt64 || nextSecond(ended) <= floor || !slices.ContainsFunc(o.edits, cameSince) {
		return math.MinInt64
	}
	return nextSecond(ended)
}

// passedByOldCopies is for a folder that only the host has built, whose edits are raised just for the sake of products on the chip. If its newest
// files have gone back in time, nothing had been made from them, and they may be products that were put back. It returns the files that
// are to stay newer than those, as on the host.
func (vs views) passedByOldCopies(edits, all []*file) []*file {
	wentBack := func(f *file) bool { return f.known && f.host < f.old.host }
	edits = slices.DeleteFunc(slices.Clone(edits), func(f *file) bool { return !wentBack(f) })
	if len(edits) == 0 || !vs.isAlone() || slices.ContainsFunc(all, func(f *file) bool { return f.is(output) }) {
		return nil
	}
	oldest := slices.MinFunc(edits, byShown).shown
	passed := slices.DeleteFunc(slices.Clone(all), func(f *file) bool { return !f.kept || f.is(directory) || f.host <= oldest })
	wasFirst := slices.MinFunc(edits, func(a, b *file) int { return cmp.Compare(a.old.shown, b.old.shown) }).old.shown
	if slices.ContainsFunc(passed, func(f *file) bool { return f.shown > wasFirst || f.isCompiled() }) {
		return nil
	}
	return passed
}

// inPlace returns a test of whether a changed file may stay where the host's clock has put it, though other folders have newer files.
// Jobs that were not given its folder have written those, and one may be its source: raised above that, it would pass for up to date.
func (vs views) inPlace(all []*file, now int64) func(*file) bool {
	if len(vs) == 1 {
		return func(*file) bool { return false }
	}
	floors := map[string]int64{}
	for _, v := range vs {
		floors[v.dir] = v.history.floor
	}
	raisedFrom, raisedTo := int64(math.MaxInt64), int64(math.MinInt64)
	for _, f := range all {
		if !f.kept || f.is(directory) {
			continue
		}
		if f.host > now { // the clock has been set back
			return func(*file) bool { return false }
		}
		if floors[f.top] = max(floors[f.top], f.shown); f.shown > f.host && (f.is(output) || f.isCompiled()) {
			raisedFrom, raisedTo = min(raisedFrom, f.host), max(raisedTo, f.shown)
		}
	}
	return func(f *file) bool {
		return f.host > floors[f.top] && f.stamp.ctime-f.host < setByClock && (f.host < raisedFrom || f.host > raisedTo)
	}
}

// oldestBut returns the host's time of the oldest file that is not spared.
func oldestBut(files []*file, spared func(*file) bool) int64 {
	oldest := int64(math.MaxInt64)
	for _, f := range files {
		if f.host < oldest && !spared(f) {
			oldest = f.host
		}
	}
	return oldest
}

func timesOf(files []*file) []*int64 {
	times := make([]*int64, len(files))
	for i, f := range files {
		times[i] = &f.shown
	}
	return times
}

func setOf(files []*file) map[*file]bool {
	set := make(map[*file]bool, len(files))
	for _, f := range files {
		set[f] = true
	}
	return set
}

// without returns a copy of the files that has none of the others.
func without(files, others []*file) []*file {
	is := setOf(others)
	return slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return is[f] })
}

// datedFrom returns those of the files that the host dates at or after oldest.
func datedFrom(oldest int64, files ...[]*file) []*file {
	return slices.DeleteFunc(slices.Concat(files...), func(f *file) bool { return f.host < oldest })
}

// sinkBeneath shows as older than the changed files the outputs that may have been made from what those held before: all born later,
// the compiled, and those whose jobs had read them. It spares those that are known to be only their sources, or to have nothing to do with them. It returns the oldest of the changed, unless that was so already.
func sinkBeneath(changed, all []*file) (cause *file) {
	if len(changed) == 0 {
		return nil
	}
	first, oldest := slices.MinFunc(changed, byBirth).born, slices.MinFunc(changed, byShown)
	// The birth of what a job has compiled tells what can be made from it. A source may have been added late, or edited before the first job.
	anyBirth := slices.ContainsFunc(changed, func(f *file) bool { return f.born < 0 || !f.isCompiled() })
	var made, rest []*file
	remake, isChanged := false, setOf(changed)
	products, sources := kinOf(changed, all)
	for f := range products {
		first = min(first, f.born-1) // what is made from that must stay older than it
	}
	for _, f := range all {
		switch candidate := f.kept && f.is(output); {
		case f.is(future|directory) || isChanged[f]:
		case sources[f]:
			rest = append(rest, f)
		case candidate && f.born > first:
			made = append(made, f)
		case candidate && anyBirth && f.shown >= oldest.shown && f.isCompiled():
			made, remake = append(made, f), true
		default:
			rest = append(rest, f)
		}
	}
	made, apart := splitByInputs(changed, nil, made)
	if !slices.ContainsFunc(made, func(f *file) bool { return f.shown >= oldest.shown }) {
		return nil
	}
	ceiling := oldest.shown
	if remake && len(rest) > 0 { // the changed may be made from such a one instead, and then are made again once it is
		ceiling = min(ceiling, slices.MinFunc(rest, byShown).shown)
	}
	var onHost []*file
	for before := -1; before < len(made); { // what is made from those of the host must not pass them
		before, onHost = len(made), append(onHost, madeOnHost(made, rest, ceiling)...)
		made, apart = splitByInputs(slices.Concat(changed, onHost), made, apart)
	}
	image.LowerTimes(timesOf(append(made, onHost...)), ceiling)
	return oldest
}

// madeOnHost is for outputs that are to sink beneath ceiling. One of those may be a source that a job has rewritten, and what
// the host built from it before must stay older. It returns those of the rest that may be so, which count as outputs from now on.
func madeOnHost(sinking, rest []*file, ceiling int64) (made []*file) {
	first, newest := int64(math.MaxInt64), int64(math.MinInt64)
	firstOfJobs, newestOfJobs := first, newest
	for _, f := range sinking {
		switch {
		case f.shown < ceiling || f.inputs == unwritten || f.isCompiled():
		case f.born < 0:
			first, newest = min(first, f.born), max(newest, f.shown)
		default: // most of these are products, so only what is compiled is taken to be made from them
			firstOfJobs, newestOfJobs = min(firstOfJobs, f.born), max(newestOfJobs, f.shown)
		}
	}
	for _, f := range rest {
		if !f.kept || f.is(output) {
			continue
		}
		// What sinks along may be a source too, so all that was compiled before goes with it.
		if f.born > first && f.shown < newest || (f.shown >= ceiling && f.shown < newest || f.shown > firstOfJobs && f.shown < newestOfJobs) && f.isCompiled() {
			made, f.flags = append(made, f), f.flags|output|written
		}
	}
	return made
}

// agreeOnOutputs is for a job that has one of its folders inside another. An output that was lowered in the history of
// the outer, by a job that had only that, is as old in the inner.
func (vs views) agreeOnOutputs() {
	for _, inner := range vs {
		for _, outer := range vs {
			prefix, within := strings.CutPrefix(inner.dir, outer.dir+"/")
			if !within {
				continue
			}
			for _, f := range inner.files {
				if r := outer.history.files[keyOf(prefix+f.path[1:])]; f.is(output) && r.is(output) && r.host == f.host {
					f.shown = min(f.shown, r.shown)
				}
			}
		}
	}
}

// sinkWithSources is for a source that a job rewrote, and that was lowered as an output by a job which was not given the
// folder with what is made from it. All that the host dates before it must go down with it.
func sinkWithSources(all []*file) {
	outputs := slices.DeleteFunc(slices.Clone(all), func(f *file) bool { return !f.is(output) })
	slices.SortFunc(outputs, func(a, b *file) int { return cmp.Compare(b.host, a.host) })
	var made []*int64
	oldestLater, ceiling := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, f := range outputs {
		switch {
		case f.born >= 0:
			if made = append(made, &f.shown); f.shown >= oldestLater {
				ceiling = oldestLater
			}
		case f.shown < f.host:
			oldestLater = min(oldestLater, f.shown)
		}
	}
	image.LowerTimes(made, ceiling)
}

func byShown(a, b *file) int { return cmp.Compare(a.shown, b.shown) }
func byBirth(a, b *file) int { return cmp.Compare(a.born, b.born) }

// meetNeighbours is for a job that sees other files at a path than the last did: because another folder is mounted there or beneath,
// or because a job without this folder has met a file that was set back. It lowers the view's outputs beneath those, and returns
// for the user what it did, or "".
func (v *view) meetNeighbours(vs views) (doubt string) {
	for _, other := range vs {
		if other != v && other.dir == v.dir {
			continue
		}
		key := v.placeOf(other)
		was, met := v.history.beside[key]
		now, oldest := neighbour{setBack: was.setBack}, int64(math.MaxInt64)
		var changed []*file
		for _, part := range vs {
			within, is := strings.CutPrefix(part.guest+"/", other.guest+"/")
			if !is {
				continue
			}
			if part.dir != v.dir {
				now.Dirs += xxh3.HashStringSeed(within+part.dir, part.scan.found[0].stamp.number)
			}
			for _, f := range part.files {
				if !f.is(directory) && (part.dir != v.dir || !f.is(output)) {
					oldest = min(oldest, f.shown)
				}
				if part.dir == v.dir {
					continue
				}
				if now.Sum += f.key ^ f.digest; f.is(setBack) && f.stamp.ctime > was.setBack {
					changed, now.setBack = append(changed, f), max(now.setBack, f.stamp.ctime)
				}
			}
		}
		if met && was.Dirs != now.Dirs && was.Sum != now.Sum {
			outputs := slices.DeleteFunc(slices.Clone(v.files), func(f *file) bool { return !f.is(output) || f.is(future) })
			if slices.ContainsFunc(outputs, func(f *file) bool { return f.shown >= oldest }) {
				doubt = other.guest + " has other folders than it had for the last job in " + v.dir + ", so this one sees the outputs there as out of date"
			}
			sources := slices.DeleteFunc(slices.Clone(v.files), func(f *file) bool { return f.is(output | future | directory) })
			image.LowerTimes(timesOf(append(outputs, madeOnHost(outputs, sources, oldest)...)), oldest)
		} else if met {
			doubt = cmp.Or(setBackDoubt(sinkBeneath(changed, v.files)), doubt)
		}
		v.history.beside[key] = now
	}
	return doubt
}

func setBackDoubt(cause *file) string {
	if cause == nil {
		return ""
	}
	return cause.name() + " has changed and has an old time, so the job sees the outputs that may be made from it as out of date"
}

// copied is the time of a file that a program dated, and the ctime at which it did so.
type copied struct {
	shown *int64
	at    int64
}

// backdate makes files no newer than their copying, and so older than all that has been written since.
// Among themselves they keep their order. Nothing moves unless one of them came from a clock that was ahead.
func backdate(files []copied) {
	if !slices.ContainsFunc(files, func(f copied) bool { return *f.shown > f.at+setByClock }) {
		return
	}
	slices.SortFunc(files, func(a, b copied) int {
		return cmp.Or(cmp.Compare(*b.shown, *a.shown), cmp.Compare(a.at, b.at))
	})
	was, ceiling := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, f := range files {
		if *f.shown != was {
			was, ceiling = *f.shown, min(*f.shown, min(ceiling, f.at)-int64(time.Microsecond))
		}
		*f.shown = ceiling
	}
}

// moves has, by path, the ctime of each directory that has been renamed since it was last written to.
type moves map[string]int64

func movedDirectories(files []found) moves {
	m := moves{}
	for _, f := range files {
		if f.entry.Mode.Type() == image.Dir && f.path != "." && f.stamp.ctime != f.stamp.mtime {
			m[f.path] = f.stamp.ctime
		}
	}
	return m
}

// arrival returns when a file may have come to its path: at its ctime, or later with a directory.
func (m moves) arrival(f *found) int64 {
	at := f.stamp.ctime
	for end := strings.LastIndexByte(f.path, '/'); end > 0; end = strings.LastIndexByte(f.path[:end], '/') {
		at = max(at, m[f.path[:end]])
	}
	return at
}

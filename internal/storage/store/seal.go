package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A history belongs to one store and one folder. Another store, and a job that is given a folder above or below, go by the seal:
// an extended attribute that each job with outputs leaves on its folder. That is too small to name files, so a file that
// has changed and has an old time may be an edited source or an old output that was put back, which need opposite times.
// But it can tell the outputs that are still in place, by their times.
// Those are then shown as older than all else, so that make builds them again, which is right in both cases. But one that may be a source
// has to stay newer than what the host has built, so it goes only beneath those of its inputs that have changed, if the seal has room for them.
//
// Invariant: a seal is heeded until all of a job's histories have, and before it is replaced. So a seal says all that those before it said.

const sealName = "user.rookery.job"

type seal struct {
	sealHead
	// outputs covers the times of all that jobs have written, in order.
	outputs []period
	// beside is that of the folder's history.
	beside []mountedAt
	// read has the inputs of the periods.
	read []sumOfName
}

// sumOfName stands for the paths and bytes of all files of one Name, in all of the job's folders.
type sumOfName struct {
	Name image.Name
	Sum  uint32
}

type mountedAt struct {
	Key     uint64
	Mounted mounted
}

type sealHead struct {
	Folder uint64 // its inode
	// At is when the job's folders were last looked at, by the host's clock. The seal allows for all changes until then.
	At int64
	// Sources is a sum of the names and bytes of the files that no period covers, and Directories of the names and inodes of those.
	Sources, Directories uint64
	// Overtaken says that a file, in any of the job's folders, is newer than an output, though the host dates it no later.
	Overtaken           bool
	Periods, Neighbours uint8
}

type period struct {
	span
	periodInputs
}

type span struct {
	First, Last int64
	// Mixed says that it covers a source too, as it must if a job has copied one with its time.
	Mixed bool
	// These say that its outputs may be sources of others: their names were the host's, or they have overtaken those.
	HostBorn, Ahead bool
}

type periodInputs struct {
	// Listed says that the inputs of its outputs are known. They are those of the seal's that have a bit in Inputs.
	Listed bool
	Inputs uint32
}

// mostPeriods keeps a seal well within the one block that ext4 has for all of a folder's attributes. The last takes in all that would follow.
const mostPeriods = 100

// mostNeighbours does so too. A folder that has had more is always doubted.
const mostNeighbours = 32

// mostNames is how many bits a period's Inputs has.
const mostNames = 32

func (l *seal) encode() []byte {
	l.Periods, l.Neighbours = uint8(len(l.outputs)), uint8(len(l.beside))
	spans, listed := make([]span, l.Periods), make([]periodInputs, l.Periods)
	for i, p := range l.outputs {
		spans[i], listed[i] = p.span, p.periodInputs
	}
	data, _ := binary.Append(nil, binary.LittleEndian, l.sealHead) // all sizes are fixed
	data, _ = binary.Append(data, binary.LittleEndian, spans)
	data, _ = binary.Append(data, binary.LittleEndian, l.beside)
	data, _ = binary.Append(data, binary.LittleEndian, listed)
	data, _ = binary.Append(data, binary.LittleEndian, l.read)
	return data
}

// decode reports false for what is no seal of this format.
func (l *seal) decode(data []byte) bool {
	in := bytes.NewReader(data)
	read := func(into any) bool { return binary.Read(in, binary.LittleEndian, into) == nil }
	if !read(&l.sealHead) {
		return false
	}
	spans, listed := make([]span, l.Periods), make([]periodInputs, l.Periods)
	if l.beside = make([]mountedAt, l.Neighbours); !read(spans) || !read(l.beside) || in.Len() > 0 && !read(listed) { // an earlier build's lists no inputs
		return false
	}
	for i := range spans {
		l.outputs = append(l.outputs, period{spans[i], listed[i]})
	}
	l.read = make([]sumOfName, in.Len()/binary.Size(sumOfName{}))
	return read(l.read) && in.Len() == 0 && l.Periods > 0
}

// readSeal is for a real path.
func readSeal(dir string) ([]byte, error) {
	folder, err := hostfile.OpenReal(dir, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	data := make([]byte, binary.Size(sealHead{})+mostPeriods*binary.Size(period{})+mostNeighbours*binary.Size(mountedAt{})+mostNames*binary.Size(sumOfName{}))
	size, err := unix.Fgetxattr(int(folder.Fd()), sealName, data)
	return data[:max(size, 0)], err
}

// placedSeal is a seal that a view has to do with.
type placedSeal struct {
	seal
	id uint64
	// dir is the real path of the folder that bears it.
	dir string
}

func (v *view) findSeals() (seals []placedSeal) {
	add := func(dir string, data []byte) {
		if l := (placedSeal{id: xxh3.Hash(data), dir: dir}); l.decode(data) {
			seals = append(seals, l)
		}
	}
	for dir := v.dir; dir != filepath.Dir(dir); {
		dir = filepath.Dir(dir)
		data, _ := readSeal(dir)
		add(dir, data)
	}
	for _, f := range v.scan.found {
		if f.seal != "" && f.entry.Mode.Type() == image.Dir {
			add(filepath.Join(v.dir, f.path), []byte(f.seal))
		}
	}
	return seals
}

// coarseTick is how far a file system's clock may be behind the host's.
const coarseTick = 10 * time.Millisecond

// seal seals the view's folder, which was scanned at that time. Without a seal, the next store takes it as Linux would.
func (v *view) seal(vs views, at time.Time, unsure bool) (_ placedSeal, done bool) {
	l := placedSeal{seal: seal{sealHead: sealHead{Folder: v.scan.found[0].stamp.number, At: at.UnixNano(), Overtaken: unsure}}, dir: v.dir}
	h := history{files: make(map[uint64]record, len(v.files))}
	for _, f := range v.files {
		h.files[f.key] = f.record
	}
	l.summarize(&h)
	l.sumInputs(v, vs)
	l.Directories = sumOfDirectories(v.scan.found)
	for _, key := range slices.Sorted(maps.Keys(v.history.beside)) {
		l.beside = append(l.beside, mountedAt{key, v.history.beside[key].mounted})
	}
	if len(l.beside) > mostNeighbours {
		l.beside, l.Overtaken = nil, true
	}
	data := l.encode()
	l.id = xxh3.Hash(data)
	folder, err := hostfile.OpenReal(v.dir, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return l, false
	}
	defer folder.Close()
	return l, unix.Fsetxattr(int(folder.Fd()), sealName, data, 0) == nil
}

// sumInputs gives each of the seal's Names the sum of its files, or a wrong one if an output is out of date with them.
func (l *placedSeal) sumInputs(v *view, vs views) {
	named := vs.named(l.read)
	for i, r := range l.read {
		newest := int64(math.MinInt64)
		for _, f := range named[r.Name] {
			if !f.is(directory) { // which is as new as the last name that a job has made in it
				newest = max(newest, f.shown)
			}
		}
		behind := func(f *file) bool {
			return f.is(output) && f.inputs.has(r.Name) && (f.shown < newest || r.Name == image.Listing && f.is(overtaken))
		}
		if l.read[i].Sum = l.sumOf(named[r.Name]); slices.ContainsFunc(v.files, behind) {
			l.read[i].Sum++
		}
	}
}

// named returns the files of those Names.
func (vs views) named(names []sumOfName) map[image.Name][]*file {
	named := map[image.Name][]*file{}
	if len(names) == 0 {
		return named
	}
	for _, n := range names {
		named[n.Name] = []*file{}
	}
	for _, f := range vs.files() {
		if files, wanted := named[f.lastName()]; wanted {
			named[f.lastName()] = append(files, f)
		}
	}
	return named
}

// sumOf is the same for a job that has the files in other folders, or in two.
func (l *placedSeal) sumOf(files []*file) (sum uint32) {
	counted := map[string]bool{}
	for _, f := range files {
		if name, _ := filepath.Rel(l.dir, filepath.Join(f.top, f.path)); !counted[name] {
			counted[name], sum = true, sum+uint32(xxh3.HashStringSeed(name, f.digest))
		}
	}
	return sum
}

func sumOfDirectories(files []found) (sum uint64) {
	for _, f := range files {
		if f.entry.Mode.Type() == image.Dir {
			sum += xxh3.HashStringSeed(f.path, f.stamp.number)
		}
	}
	return sum
}

// markOvertaken marks the outputs that the host's times would show as newer than they are to be seen, among the files of one job.
// Only a job that writes such an output anew takes the mark away, since the next may not be given the folder that was the cause.
func markOvertaken(all []*file) {
	if !slices.ContainsFunc(all, func(f *file) bool { return f.shown != f.host }) {
		return
	}
	all = slices.DeleteFunc(all, func(f *file) bool { return f.is(future) || f.is(directory) && f.shown <= f.host })
	slices.SortFunc(all, func(a, b *file) int { return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(b.shown, a.shown)) })
	newest := int64(math.MinInt64)
	for _, f := range all {
		if f.is(output) && f.shown < newest {
			f.flags |= overtaken
		}
		newest = max(newest, f.shown)
	}
	oldest := int64(math.MaxInt64)
	for _, f := range slices.Backward(all) {
		if f.is(output) {
			if f.shown > oldest && !f.is(overtaken) {
				f.flags |= ahead
			}
			oldest = min(oldest, f.shown)
		}
	}
}

// summarize fills in what the seal says of the files.
func (l *seal) summarize(h *history) {
	records := slices.SortedFunc(maps.Values(h.files), func(a, b record) int { return cmp.Compare(a.host, b.host) })
	records = slices.DeleteFunc(records, func(r record) bool { return r.is(directory | future) })
	sourceAt := map[int64]bool{}
	for _, r := range records {
		sourceAt[r.host] = sourceAt[r.host] || !r.is(output)
	}
	afterSource := true
	for _, r := range records {
		if !r.is(output) {
			afterSource = true
			continue
		}
		l.Overtaken = l.Overtaken || r.is(overtaken)
		next := period{span: span{r.host, r.host, sourceAt[r.host], r.born < 0, r.is(ahead)}}
		if r.born < 0 || r.inputs.count() <= 1 { // the room is for what may be a source: the host's, or made from itself at most
			next.Inputs, next.Listed = l.list(r.inputs)
		}
		l.cover(next, afterSource)
		afterSource = false
	}
	for key, r := range h.files {
		if !r.is(directory) && l.periodOf(r.host) == nil {
			l.Sources += key ^ r.digest
		}
	}
}

// list adds inputs to those of the seal and returns their bits, if they are known and there is room.
func (l *seal) list(in inputs) (bits uint32, listed bool) {
	if !in.known() || in.count() > mostNames {
		return 0, false
	}
	read := l.read
	for name := range in.names() {
		i := slices.Index(read, sumOfName{Name: name})
		if i < 0 {
			i, read = len(read), append(read, sumOfName{Name: name})
		}
		bits |= 1 << i
	}
	if len(read) > mostNames {
		return 0, false
	}
	l.read = read
	return bits, true
}

// cover adds the time of the next output, which a source may share, or may part from the one before.
func (l *seal) cover(next period, parted bool) {
	if n := len(l.outputs); n > 0 {
		last := &l.outputs[n-1]
		alike := last.Mixed == next.Mixed && last.HostBorn == next.HostBorn && last.Ahead == next.Ahead
		if n < mostPeriods/4 { // inputs must leave room for the rest
			alike = alike && last.Listed == next.Listed && last.Inputs == next.Inputs
		}
		if last.Last == next.Last || n == mostPeriods || !parted && alike {
			last.Listed, last.Inputs = last.Listed && next.Listed, last.Inputs|next.Inputs
			last.Last, last.Mixed = next.Last, last.Mixed || next.Mixed || parted
			last.HostBorn, last.Ahead = last.HostBorn || next.HostBorn, last.Ahead || next.Ahead
			return
		}
	}
	l.outputs = append(l.outputs, next)
}

// periodOf returns nil for a time that no output has.
func (l *seal) periodOf(mtime int64) *period {
	i, _ := slices.BinarySearchFunc(l.outputs, mtime, func(p period, t int64) int { return cmp.Compare(p.Last, t) })
	if i == len(l.outputs) || l.outputs[i].First > mtime {
		return nil
	}
	return &l.outputs[i]
}

const unseen = " a build that this store has not seen"

// heedSeals amends the records of folders that have been built behind the back of any of their histories, and returns for the user what it made of that, or "".
func (vs views) heedSeals() (doubt string) {
	covered := map[*file]bool{}
	for _, v := range vs {
		if _, err := readSeal(v.dir); err == unix.EOPNOTSUPP && len(v.history.files) == 0 {
			if name := strings.TrimPrefix(setBackPastAnother(v.scan.found), "./"); name != "" {
				doubt = name + " was changed after a newer file was written, perhaps by" + unseen + "; if make left something out, build afresh"
			}
		}
	}
	why := ""
	for _, v := range vs {
		for _, l := range v.seals {
			if vs.isUnheeded(&l) {
				why = cmp.Or(why, l.heed(v, vs, covered))
			}
		}
	}
	if why == "" {
		return doubt
	}
	sinkOutputs(vs.files(), covered, vs.spare(covered))
	return why + ", so the job sees all of that build's outputs as out of date"
}

func (vs views) isUnheeded(l *placedSeal) bool {
	return slices.ContainsFunc(vs, func(v *view) bool { return !slices.Contains(v.history.seals, vs.idOf(l)) })
}

// changedInputs has, for each output whose inputs a seal lists, those of them that may have changed since it was made.
func (vs views) changedInputs() map[*file][]*file {
	changed := map[*file][]*file{}
	for _, v := range vs {
		for _, l := range v.seals {
			named, copied := vs.named(l.read), l.isCopy()
			for _, r := range l.read {
				if l.sumOf(named[r.Name]) == r.Sum {
					delete(named, r.Name)
				}
			}
			for _, f := range v.files {
				in := l.periodOf(f.host)
				if in == nil || !in.Listed || in.Mixed || !f.is(output) || !l.holds(v, f) || !copied && f.stamp.ctime > l.At {
					continue
				}
				var files []*file
				for name := range l.inputsOf(in).names() {
					files = append(files, named[name]...)
				}
				files = slices.DeleteFunc(files, func(input *file) bool { return input == f })
				if byOther, is := changed[f]; !is || len(files) < len(byOther) {
					changed[f] = files
				}
			}
		}
	}
	return changed
}

// spare returns the outputs that need only be older than their changed inputs, since those stay where they are, and makes them so.
func (vs views) spare(covered map[*file]bool) map[*file]bool {
	spared, changed := map[*file]bool{}, vs.changedInputs()
	moves := func(f *file) bool {
		_, isCovered := covered[f]
		inputs, listed := changed[f]
		return (isCovered || f.is(output)) && (!listed || len(inputs) > 0)
	}
	for f, inputs := range changed {
		if spared[f] = !slices.ContainsFunc(inputs, moves); spared[f] && len(inputs) > 0 {
			image.LowerTimes([]*int64{&f.shown}, slices.MinFunc(inputs, byShown).shown)
		}
	}
	return spared
}

// sinkOutputs shows all outputs as older than all sources, among which it counts the spared. What may be a source goes between the sources and the sure outputs,
// and so does an output that has overtaken others.
func sinkOutputs(all []*file, covered, isSpared map[*file]bool) {
	var sources, spared, either, compiled, sure []*file
	oldestOther := int64(math.MaxInt64)
	for _, f := range all {
		switch changed, is := covered[f]; {
		case f.is(future):
		case isSpared[f]:
			spared = append(spared, f)
		case !is && !f.is(output):
			sources = append(sources, f)
		case !changed && !(f.is(output) && (f.born < 0 || f.is(ahead))):
			sure = append(sure, f)
		case f.isCompiled():
			compiled = append(compiled, f)
		default:
			either = append(either, f)
		}
	}
	// A source that a job has rewritten stays newer than what the host compiled from it, or has put back.
	var onHost []*file
	rewritten, anywhere := map[string]int64{}, int64(math.MinInt64)
	for _, f := range slices.Concat(either, spared) {
		if !isSpared[f] || f.born < 0 {
			rewritten[f.top] = max(rewritten[f.top], f.shown)
		}
		if !isSpared[f] { // that sinks beneath the files of all the folders
			anywhere = max(anywhere, f.shown)
		}
	}
	ceiling := int64(math.MaxInt64)
	if len(spared) > 0 {
		ceiling = slices.MinFunc(spared, byShown).shown
	}
	for _, f := range sources {
		switch newest, is := rewritten[f.top]; {
		case (is && f.shown < newest || f.shown < anywhere) && f.isCompiled():
			onHost, f.flags = append(onHost, f), f.flags|output|written
		case f.is(written):
			oldestOther = min(oldestOther, f.shown)
		default:
			ceiling = min(ceiling, f.shown)
		}
	}
	for _, files := range [][]*file{either, onHost, compiled} {
		if image.LowerTimes(timesOf(files), ceiling); len(files) > 0 {
			ceiling = slices.MinFunc(files, byShown).shown
		}
	}
	image.LowerTimes(timesOf(sure), min(ceiling, oldestOther))
}

// holds reports whether a file of a view is beneath the seal.
func (l *placedSeal) holds(v *view, f *file) bool {
	return hostfile.Within(v.dir+f.path[1:], l.dir)
}

func (l *placedSeal) isCopy() bool {
	var st unix.Stat_t
	return unix.Lstat(l.dir, &st) != nil || st.Ino != l.Folder
}

// heed marks the outputs that the seal tells of, and returns its doubt. It adds to covered each file that has an output's
// time, and whether that has changed since all the seals that say so.
func (l *placedSeal) heed(v *view, vs views, covered map[*file]bool) string {
	for _, at := range l.beside {
		if l.dir == v.dir {
			v.history.beside[at.Key] = neighbour{at.Mounted, v.history.beside[at.Key].setBack}
		}
	}
	copied, some := l.isCopy(), false
	for _, f := range v.files {
		in := l.periodOf(f.host)
		if in == nil || f.is(future|directory) || !l.holds(v, f) {
			continue
		}
		changed := !copied && f.stamp.ctime > l.At
		changedForOthers, is := covered[f]
		if some, covered[f] = true, changed && (changedForOthers || !is); !changed && !in.Mixed {
			f.becomeOutput(in, l.inputsOf(in))
		}
	}
	if !some {
		return ""
	}
	return l.doubt(v, vs, copied)
}

func (l *seal) inputsOf(p *period) inputs {
	if !p.Listed {
		return unlisted
	}
	in := noInputs
	for i, r := range l.read {
		if p.Inputs&(1<<i) != 0 {
			in = in.with(r.Name)
		}
	}
	return in
}

func (f *file) becomeOutput(in *period, from inputs) {
	if !f.kept || !f.is(output) {
		f.inputs = from
	}
	if !in.HostBorn && !f.is(written) {
		f.born = f.host
	}
	if in.Ahead || in.HostBorn && f.born >= 0 {
		f.flags |= ahead
	}
	f.flags |= output | written
}

// doubt says why the order of the host's times may hide an edit, or "". A copy's ctimes say nothing.
func (l *placedSeal) doubt(v *view, vs views, copied bool) string {
	var sources uint64
	var setBack, name string
	last := l.outputs[len(l.outputs)-1].Last
	for _, other := range vs {
		moved, summed := movedDirectories(other.scan.found), other == v && l.dir == v.dir
		for _, f := range other.scan.found {
			if f.seal != "" { // that has moved its ctime
				delete(moved, f.path)
			}
		}
		for _, f := range other.files {
			switch covered := l.periodOf(f.host) != nil && l.holds(other, f); {
			case f.is(directory):
			case summed && !covered:
				sources += f.key ^ f.digest
				if f.stamp.ctime > l.At-int64(coarseTick) && f.host < last {
					setBack = f.name()
				}
			case copied && l.holds(other, f):
			case covered && f.stamp.ctime > l.At, !covered && moved.arrival(f.found) > l.At && f.host <= last:
				name = f.name()
			}
		}
	}
	differ := l.dir == v.dir && sources != l.Sources
	if differ && !copied {
		name = cmp.Or(setBack, name)
	}
	switch clockSetBack := time.Now().UnixNano() < l.At; {
	case name != "":
		return name + " was changed after" + unseen + ", and has an old time"
	case differ && (copied || clockSetBack || sumOfDirectories(v.scan.found) != l.Directories):
		return "the sources have changed since" + unseen
	case l.Overtaken:
		return "an edit had an old time at" + unseen
	}
	return ""
}

// setBackPastAnother is for a file system that holds no seal. It names a file that has changed after another was
// written, and looks older than that.
func setBackPastAnother(files []found) string {
	var written []stamp
	for _, f := range files {
		if f.entry.Mode.Type() != image.Dir && f.stamp.ctime-f.stamp.mtime < setByClock {
			written = append(written, f.stamp)
		}
	}
	slices.SortFunc(written, func(a, b stamp) int { return cmp.Compare(a.mtime, b.mtime) })
	for _, f := range files {
		next, _ := slices.BinarySearchFunc(written, f.stamp.mtime+1, func(s stamp, t int64) int { return cmp.Compare(s.mtime, t) })
		if f.entry.Mode.Type() != image.Dir && f.stamp.ctime-f.stamp.mtime >= setByClock && next < len(written) && written[next].ctime < f.stamp.ctime {
			return f.path
		}
	}
	return ""
}

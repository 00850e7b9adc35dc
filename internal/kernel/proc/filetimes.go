package proc

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

// Files are dated by the chip's clock, or the host's, and a job that has a director reads another. A right test would find a file that it
// has just written to be years old. So the director notes what both clocks said at the job's calls, and shows a time that lies within
// the job by its own. For a file that the job has changed, that is the time of the call, in every run.

// A dateMap has those notes, in their order.
type dateMap []datePair

type datePair struct{ real, shown int64 }

// As on Linux, files' times have a grain. Once there are mostDatePairs, the older half get a coarser one.
const dateGrain, mostDatePairs = node.Millisecond, 1 << 14

// DateCall is for a thread with a Role, as its call begins.
func (t *Thread) DateCall() { t.Role.director.dates.note(t.Task.Node, t.Show(node.Realtime)) }

func (m *dateMap) note(n *node.Node, shown int64) {
	var last datePair
	if len(*m) > 0 {
		last = (*m)[len(*m)-1]
	}
	if shown < last.shown+dateGrain {
		return
	}
	if len(*m) >= mostDatePairs {
		for i := range mostDatePairs / 4 {
			(*m)[i] = (*m)[2*i]
		}
		*m = slices.Delete(*m, mostDatePairs/4, mostDatePairs/2)
	}
	*m = append(*m, datePair{max(n.ChangeTime(), last.real+1), shown})
}

func (m dateMap) show(n *node.Node, date int64) int64 {
	at, exact := slices.BinarySearchFunc(m, date, func(p datePair, date int64) int { return cmp.Compare(p.real, date) })
	if !exact {
		at--
	}
	if at < 0 || n.IsAhead(date) {
		return date
	}
	return m[at].shown
}

// ShowStat gives a file's numbers, owner and times as the thread is to see them.
func (t *Thread) ShowStat(st *abi.Stat) {
	if t.Credentials.Users().ShowStat(st); t.Role != nil {
		shown := t.Role.director.timesOf(st)
		st.Atime, st.Mtime, st.Ctime = shown.atime, shown.mtime, shown.ctime
		st.Dev, st.Ino = t.Process.ShowDevice(st.Dev), t.Process.ShowInode(st.Ino, st.Mode)
	}
}

// A fileID has a file's real numbers.
type fileID struct{ device, inode uint64 }

type fileTimes struct{ atime, mtime, ctime int64 }

// An ownFile is one that the job has changed. The host dates a directory by a coarse clock, and says so later, so its times are kept here.
type ownFile struct {
	shown fileTimes
	// changedAt is the real date at the end of the job's last change.
	changedAt int64
	mapped    bool
}

func (d *director) timesOf(st *abi.Stat) fileTimes {
	if f, own := d.ownFiles[fileID{st.Dev, st.Ino}]; own && !f.mapped && !d.changedByOthers(st) {
		return f.shown
	}
	return d.dates.showAll(d.table.node, st)
}

func (m dateMap) showAll(n *node.Node, st *abi.Stat) fileTimes {
	return fileTimes{m.show(n, st.Atime), m.show(n, st.Mtime), m.show(n, st.Ctime)}
}

// changedByOthers reports whether a file has changed since the job last changed it, or else since the job began.
func (d *director) changedByOthers(st *abi.Stat) bool {
	date, since := st.Ctime, d.dates[0].real
	f, own := d.ownFiles[fileID{st.Dev, st.Ino}]
	if own { // the host gets the job's bytes later, and can keep only their mtime
		date, since = min(st.Mtime, st.Ctime), f.changedAt
	}
	return date > since && !f.mapped && !d.table.node.IsAhead(date)
}

// NoteUse is for a thread with a Role, whose call has left a file so.
func (t *Thread) NoteUse(st *abi.Stat, use fs.Use) {
	d := t.Role.director
	switch isDir := st.Mode&abi.S_IFMT == abi.S_IFDIR; {
	case use >= fs.Alters:
		d.noteChange(st, use)
	case !d.changedByOthers(st):
	case !isDir:
		d.remark("it has used a file that another program changed while it ran")
	case use == fs.Reads:
		d.remark("it has listed a directory that another program changed while it ran")
	default: // as most do to /tmp, and few look at its times
		d.doubt = cmp.Or(d.doubt, "it has looked at a directory that another program changed while it ran")
	}
}

func (d *director) noteChange(st *abi.Stat, use fs.Use) {
	id, n, now := fileID{st.Dev, st.Ino}, d.table.node, d.dates[len(d.dates)-1].shown
	f, own := d.ownFiles[id]
	found := d.dates.showAll(n, st)
	if !own && len(d.ownFiles) >= mostLabels {
		d.remark("it has changed more than %d files", mostLabels)
		return
	} else if !own || use == fs.Alters && d.changedByOthers(st) {
		f.shown = found
	}
	switch use {
	case fs.Makes:
		f.shown.atime, f.shown.mtime = now, now
	case fs.Modifies:
		f.shown.mtime = now
	case fs.SetsAtime:
		f.shown.atime = found.atime
	case fs.SetsMtime:
		f.shown.mtime = found.mtime
	case fs.SetsTimes:
		f.shown = found
	}
	f.shown.ctime, f.changedAt, f.mapped = now, max(n.ChangeTime(), st.Ctime), f.mapped || use == fs.Maps
	d.ownFiles[id] = f
}

// NoteNoRoom is for a thread with a Role, whose call has failed for want of that.
func (t *Thread) NoteNoRoom() {
	d := t.Role.director
	d.doubt = cmp.Or(d.doubt, "it has found a disk or a device full")
}

// TakeFileTime undoes that for a time that the thread gives a file, or `cp -p` would date one on the host years ahead.
// The file then shows just that time.
func (t *Thread) TakeFileTime(given abi.Timespec) abi.Timespec {
	if t.Role == nil || !given.Valid() { // as UTIME_NOW is not
		return given
	}
	m, shown := &t.Role.director.dates, given.Nanoseconds()
	if shown < (*m)[0].shown-node.Second || shown > t.Show(node.Realtime) { // an archive keeps only whole seconds
		return given
	}
	at, known := slices.BinarySearchFunc(*m, shown, func(p datePair, shown int64) int { return cmp.Compare(p.shown, shown) })
	switch {
	case known:
	case at == len(*m):
		*m = append(*m, datePair{max(t.Task.Node.ChangeTime(), (*m)[at-1].real+1), shown})
	case len(*m) >= 2*mostDatePairs || at > 0 && (*m)[at-1].real+1 == (*m)[at].real:
		return given
	default:
		*m = slices.Insert(*m, at, datePair{(*m)[at].real - 1, shown})
	}
	return abi.NewTimespec((*m)[at].real)
}

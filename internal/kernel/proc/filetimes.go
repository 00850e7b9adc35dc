package proc

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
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
		st.Dev, st.Ino = t.Process.ShowDevice(st.Dev), t.Process.ShowInode(st.Ino, st.Mode)
		dates, n := t.Role.director.dates, t.Task.Node
		st.Atime, st.Mtime, st.Ctime = dates.show(n, st.Atime), dates.show(n, st.Mtime), dates.show(n, st.Ctime)
	}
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

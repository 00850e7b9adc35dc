package store

import (
	"cmp"
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A product in the chip's own files goes out of date only if its source is raised (lift.go). But a history is one store's, and it cannot
// raise a file that may be a product itself. So a folder also says, in an extended attribute, which of its files a job has missed and when that ended.
// Any store then shows those as newer than that end, and with them all that is newer, in all of the next job's folders.
//
// Invariant: that changes no order among a job's files, and no history keeps the times. So it cannot make one of them pass for up to date.

const missesName = "user.rookery.missed"

// A miss says that the files which the host dates from First to Last are to be shown as newer than Before.
type miss struct{ First, Last, Before int64 }

func (m miss) covers(f *file) bool { return m.First <= f.host && f.host <= m.Last && !f.is(future) }

// mostMisses fit in one block of ext4 beside a seal.
const mostMisses = 16

func decodeMisses(data string) []miss {
	misses := make([]miss, len(data)/binary.Size(miss{}))
	_, _ = binary.Decode([]byte(data), binary.LittleEndian, misses) // there are enough bytes
	return misses
}

func missesOn(folder *os.File) []miss {
	data := make([]byte, mostMisses*binary.Size(miss{}))
	size, _ := unix.Fgetxattr(int(folder.Fd()), missesName, data) // most have none
	return decodeMisses(string(data[:max(size, 0)]))
}

// findMisses returns those on the view's folder, above it and below it.
func (v *view) findMisses() (misses []miss) {
	for dir := v.dir; dir != filepath.Dir(dir); {
		dir = filepath.Dir(dir)
		if folder, err := hostfile.OpenReal(dir, unix.O_RDONLY|unix.O_DIRECTORY); err == nil {
			misses = append(misses, missesOn(folder)...)
			folder.Close()
		}
	}
	for _, f := range v.scan.found {
		if f.misses != "" && f.entry.Mode.Type() == image.Dir {
			misses = append(misses, decodeMisses(f.misses)...)
		}
	}
	return misses
}

// noteMisses adds to the folder's attribute those of its files that are to be newer than some time. Too many are joined, which only raises more.
func (v *view) noteMisses(before map[*file]int64) {
	var misses []miss
	for _, f := range v.files {
		if at, is := before[f]; is {
			misses = append(misses, miss{f.host, f.host, at})
		}
	}
	if len(misses) == 0 {
		return
	}
	folder, err := hostfile.OpenReal(v.dir, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return
	}
	defer folder.Close()
	misses = append(misses, slices.DeleteFunc(missesOn(folder), func(m miss) bool { return !slices.ContainsFunc(v.files, m.covers) })...)
	slices.SortFunc(misses, func(a, b miss) int { return cmp.Compare(a.First, b.First) })
	var data []byte
	for some := range slices.Chunk(misses, (len(misses)+mostMisses-1)/mostMisses) {
		joined := some[0]
		for _, m := range some {
			joined.Last, joined.Before = max(joined.Last, m.Last), max(joined.Before, m.Before)
		}
		data, _ = binary.Append(data, binary.LittleEndian, joined) // its size is fixed
	}
	v.scan.found[0].misses = string(data)
	_ = unix.Fsetxattr(int(folder.Fd()), missesName, data, 0) // without it, later jobs have only the history
}

// showMisses is for files that are in order, and in their histories already. The job's clock has reached now. It reports whether it has raised any.
func (vs views) showMisses(now int64) (raised bool) {
	var misses []miss
	for _, v := range vs {
		misses = append(misses, v.findMisses()...)
	}
	// A chip's clock never goes back, so a miss that is ahead of it is another chip's.
	if misses = slices.DeleteFunc(misses, func(m miss) bool { return m.Before > now }); len(misses) == 0 {
		return false
	}
	slices.SortFunc(misses, func(a, b miss) int { return cmp.Compare(a.Before, b.Before) })
	all := slices.DeleteFunc(vs.files(), func(f *file) bool { return f.is(future) })
	for _, m := range misses {
		oldest := int64(math.MaxInt64)
		for _, f := range all {
			if m.covers(f) {
				oldest = min(oldest, f.shown)
			}
		}
		if oldest <= m.Before {
			image.RaiseTimes(timesOf(slices.DeleteFunc(slices.Clone(all), func(f *file) bool { return f.shown < oldest })), m.Before)
			raised = true
		}
	}
	return raised
}

// asInHistory is for a job that hands back a time which it was shown, as by a chmod or a rename. It returns a function that gives such
// an output the time that the history has, or it would stay raised when the rest no longer is.
func (visit *Visit) asInHistory(h *history) func(Output) Output {
	times := map[int64]int64{}
	for node := range image.Node(visit.Taken.Len()) {
		if host, shown := visit.Taken.Mtime(node), visit.Shown.Mtime(node); shown != host {
			if r, known := h.files[keyOf(visit.Taken.Path(node))]; known && r.host == host && r.shown < shown {
				times[shown] = r.shown
			}
		}
	}
	return func(o Output) Output {
		if was, handedBack := times[o.Shown]; handedBack {
			o.Shown = was
		}
		return o
	}
}

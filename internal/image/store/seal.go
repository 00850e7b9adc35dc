package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"rookery/internal/image"
)

// A history belongs to one store. Another goes by the seal: an extended attribute that each job with outputs leaves on its
// folder. That is too small to name files, so a file that has changed and has an old time may be an edited source or an old
// output that was put back, which need opposite times. But it can tell the outputs that are still in place, by their times.
// Those are then shown as older than all else, so that make builds them again, which is right in both cases.

const sealName = "user.rookery.job"

type seal struct {
	sealHead
	// outputs covers the times of all that jobs have written, in order.
	outputs []period
}

type sealHead struct {
	Store, Folder uint64 // the store's identity, and the folder's inode
	// By the host's clock, the job was given its files at Taken, and its outputs took their places from Copying to Copied.
	Taken, Copying, Copied int64
	// Sources is a sum of the names and bytes of the files that no period covers.
	Sources uint64
	// Overtaken says that a source is newer than an output, though the host dates it earlier.
	Overtaken bool
	Periods   uint8
}

type period struct {
	First, Last int64
	// Mixed says that it covers a source too, as it must if a job has copied one with its time.
	Mixed bool
}

// mostPeriods keeps a seal well within the one block that ext4 has for all of a folder's attributes. The last takes in all that would follow.
const mostPeriods = 100

func (l *seal) encode() []byte {
	l.Periods = uint8(len(l.outputs))
	data, _ := binary.Append(nil, binary.LittleEndian, l.sealHead) // all sizes are fixed
	data, _ = binary.Append(data, binary.LittleEndian, l.outputs)
	return data
}

func readSeal(dir string) (l seal, err error) {
	data := make([]byte, binary.Size(l.sealHead)+mostPeriods*binary.Size(period{}))
	size, err := unix.Getxattr(dir, sealName, data)
	if err != nil {
		return l, err
	}
	head, err := binary.Decode(data[:size], binary.LittleEndian, &l.sealHead)
	if err != nil {
		return l, err
	}
	l.outputs = make([]period, l.Periods)
	_, err = binary.Decode(data[head:size], binary.LittleEndian, l.outputs)
	return l, err
}

// coarseTick is how far a file system's clock may be behind the host's.
const coarseTick = 10 * time.Millisecond

// identity tells a store from any other, and from an earlier one at its path.
func (s Store) identity() uint64 {
	var st unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, s.path("histories"), 0, unix.STATX_INO|unix.STATX_BTIME, &st) // it was made by Open
	return xxh3.HashString(fmt.Sprint(s, st.Ino, st.Btime))
}

// Seal notes on dir that a job which took it in at one time has been putting its outputs there since another.
// They must be in its history.
func (s Store) Seal(dir string, taken, copying time.Time) {
	var st unix.Stat_t
	if unix.Stat(dir, &st) != nil {
		return
	}
	l := seal{sealHead: sealHead{Store: s.identity(), Folder: st.Ino, Taken: taken.UnixNano(), Copying: copying.Add(-coarseTick).UnixNano(), Copied: time.Now().UnixNano()}}
	// Without a seal, the next store takes the folder as Linux would.
	_ = s.changeHistory(dir, func(h *history) {
		l.summarize(h)
		_ = unix.Setxattr(dir, sealName, l.encode(), 0)
	})
}

// summarize fills in what the seal says of the files.
func (l *seal) summarize(h *history) {
	directory := digestOf(image.Entry{Mode: image.Dir})
	passedOver := func(r record) bool { return r.digest == directory || r.is(future) }
	records := slices.SortedFunc(maps.Values(h.files), func(a, b record) int {
		return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.shown, b.shown))
	})
	records = slices.DeleteFunc(records, passedOver)
	sourceAt := map[int64]bool{}
	for _, r := range records {
		sourceAt[r.host] = sourceAt[r.host] || !r.is(output)
	}
	newestSource, afterSource := int64(math.MinInt64), true
	for _, r := range records {
		if !r.is(output) {
			newestSource, afterSource = max(newestSource, r.shown), true
			continue
		}
		l.Overtaken = l.Overtaken || newestSource > r.shown
		l.cover(r.host, sourceAt[r.host], afterSource)
		afterSource = false
	}
	for key, r := range h.files {
		if r.digest != directory && l.periodOf(r.host) == nil {
			l.Sources += key ^ r.digest
		}
	}
}

// cover adds the time of the next output, which a source may share, or may part from the one before.
func (l *seal) cover(mtime int64, shared, parted bool) {
	if n := len(l.outputs); n > 0 {
		last := &l.outputs[n-1]
		if last.Last == mtime || n == mostPeriods || !parted && last.Mixed == shared {
			last.Last, last.Mixed = mtime, last.Mixed || shared || parted
			return
		}
	}
	l.outputs = append(l.outputs, period{mtime, mtime, shared})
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

// heedSeal amends the records of a folder that was last built through another store, and returns for the user what
// it made of it, or "". known says that the store has a history of the folder, and familiar that an output in that is still there.
func (s Store) heedSeal(sc *scan, records []record, known, familiar bool) string {
	l, err := readSeal(sc.top)
	if err == unix.EOPNOTSUPP && !known {
		name := strings.TrimPrefix(setBackPastAnother(sc.found), "./")
		if name != "" {
			return name + " was changed after a newer file was written, perhaps by" + unseen + "; if make left something out, build afresh"
		}
	}
	copied := l.Folder != sc.found[0].stamp.number
	if err != nil || familiar && (copied || l.Store == s.identity()) {
		return ""
	}
	// A file with an output's time that has changed may be either, so it goes between the outputs and the sources.
	var intact, changed []*int64
	oldestSource := int64(math.MaxInt64)
	for i, f := range sc.found {
		r := &records[i]
		switch in := l.periodOf(r.host); {
		case f.entry.Mode.Type() == image.Dir || r.is(future):
		case in == nil:
			oldestSource = min(oldestSource, r.shown)
		case copied || !l.changedSince(f):
			if !in.Mixed {
				r.flags |= output
			}
			intact = append(intact, &r.shown)
		default:
			changed = append(changed, &r.shown)
		}
	}
	if len(intact)+len(changed) == 0 {
		return ""
	}
	why := l.doubt(sc.found, copied)
	if why == "" {
		return ""
	}
	image.LowerTimes(changed, oldestSource)
	for _, shown := range changed {
		oldestSource = min(oldestSource, *shown)
	}
	image.LowerTimes(intact, oldestSource)
	return why + ", so the job sees all of that build's outputs as out of date"
}

// doubt says why the order of the host's times may hide an edit, or "". A copy's ctimes say nothing.
func (l *seal) doubt(files []found, copied bool) string {
	var sources uint64
	var setBack, amongOutputs string
	for _, f := range files {
		switch {
		case f.entry.Mode.Type() == image.Dir:
		case l.periodOf(f.stamp.mtime) == nil:
			sources += keyOf(f.path) ^ digestOf(f.entry)
			if f.stamp.ctime > l.Taken-int64(coarseTick) && f.stamp.mtime < l.outputs[len(l.outputs)-1].Last {
				setBack = f.path
			}
		case l.changedSince(f):
			amongOutputs = f.path
		}
	}
	if sources == l.Sources {
		setBack = ""
	}
	clockSetBack := time.Now().UnixNano() < l.Copied
	switch name := cmp.Or(setBack, amongOutputs); {
	case name != "" && !copied:
		return strings.TrimPrefix(name, "./") + " was changed after" + unseen + ", and has an old time"
	case sources != l.Sources && (copied || clockSetBack):
		return "the sources have changed since" + unseen
	case l.Overtaken:
		return "an edit had an old time at" + unseen
	}
	return ""
}

// changedSince reports whether anything but the job's copying has changed a file since the job was given it.
func (l *seal) changedSince(f found) bool {
	byCopying := f.stamp.ctime >= l.Copying && f.stamp.ctime <= l.Copied && l.periodOf(f.stamp.mtime) != nil
	return f.stamp.ctime > l.Taken && !byCopying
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

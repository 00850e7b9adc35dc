package store

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"rookery/internal/image"
)

// make decides by the order of times, and a folder's times come from several clocks: the chip's, the host's,
// and each of those before and after it was set. So a job is not always shown the host's times. The folder's
// history (history.go) tells what has changed since the last job, whatever the times say.
//
// Invariant: a job sees files that have not changed in the order in which the last job left them, a changed source
// as newer than all that jobs have written, and all of them as older than its own clock. Where the clocks agree,
// the host's times do that already, and are shown as they are.

const (
	// A file whose mtime is within setByClock of its ctime was dated by the clock, and not by a program.
	setByClock = int64(time.Second)
	// A time that is further than widestSkew past its ctime is meant to be in the future, and is left there. A nearer
	// one is taken to have been copied from a machine with a wrong clock, or the wrong time zone.
	widestSkew = int64(15 * time.Hour)
)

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
	// Doubt says why an edit may look older than the outputs, if one may, and what was done about it (seal.go).
	Doubt string
}

// TakeInForJob is TakeIn for a job's folder. date returns a time that the job's clock will have reached.
func (s Store) TakeInForJob(dir string, date func() (time.Time, error), skip ...string) (f Folder, err error) {
	var sc scan
	if f.Taken, err = s.takeIn(&sc, dir, skip); err != nil {
		return f, err
	}
	now, err := date()
	if err != nil {
		return f, err
	}
	retimed := false
	err = s.changeHistory(sc.top, func(h *history) {
		known := len(h.files) > 0
		if !h.hasOutputAmong(sc.found) {
			s.inherit(h, sc.found)
		}
		records := h.order(sc.found, now.UnixNano())
		f.Doubt = s.heedSeal(&sc, records, known, h.hasOutputAmong(sc.found))
		f.survey(h, sc.found, records, now.UnixNano())
		h.tree, h.files = f.Taken, make(map[uint64]record, len(records))
		for i, r := range records {
			file := &sc.found[i]
			h.files[keyOf(file.path)] = r
			retimed, file.entry.Mtime = retimed || r.shown != r.host, r.shown
		}
	})
	if f.Shown = f.Taken; err == nil && retimed {
		f.Shown, err = s.putFound(sc.found)
	}
	return f, err
}

// survey fills in Newest and the suspects. h is the history as the last job left it.
func (f *Folder) survey(h *history, files []found, records []record, now int64) {
	for i, r := range records {
		if r.is(future) {
			continue
		}
		f.Newest = max(f.Newest, r.shown)
		// A source that was edited since the last job has a sure place, whatever its time.
		old, known := h.files[keyOf(files[i].path)]
		sure := known && (old.host == r.host || !old.is(output))
		if !sure && r.host > now+setByClock && files[i].entry.Mode.Type() != image.Dir {
			f.Suspects++
			f.Suspect = cmp.Or(f.Suspect, strings.TrimPrefix(files[i].path, "./"))
		}
	}
}

// order returns a record for each file, with the time that a job is to see whose clock has reached now.
func (h *history) order(files []found, now int64) []record {
	records := make([]record, len(files))
	var altered []*record
	var copies []copied
	newestOutput, newestKept := int64(math.MinInt64), int64(math.MinInt64)
	oldestEdit, oldestWrite := int64(math.MaxInt64), int64(math.MaxInt64)
	moved := movedDirectories(files)
	for i, f := range files {
		r := &records[i]
		*r = record{digest: digestOf(f.entry), host: f.entry.Mtime, shown: f.entry.Mtime}
		old, known := h.files[keyOf(f.path)]
		sameBytes := known && (old.digest == r.digest || old.is(unread) && old.host == r.host && old.digest == uint64(sizeOf(f.entry)))
		if sameBytes && old.host == r.host {
			r.shown, r.flags = old.shown, old.flags&^unread
			if !r.is(future) && f.entry.Mode.Type() != image.Dir {
				newestKept = max(newestKept, r.shown)
			}
			continue
		}
		// A source that has only been given a later time was not copied from a machine with a fast clock.
		touched := sameBytes && !old.is(output) && f.entry.Mode.Type() != image.Dir
		if r.host > max(now, f.stamp.ctime+widestSkew) || touched && r.host > max(now, f.stamp.ctime+setByClock) {
			r.flags = future
			continue
		}
		if f.entry.Mode.Type() == image.Dir {
			continue
		}
		// An old time that a program gave to a new file, or to an output that it put back, says how old that is.
		source := known && !old.is(output)
		byClock := r.host == f.stamp.ctime || source && max(r.host-f.stamp.ctime, f.stamp.ctime-r.host) < setByClock
		byClock = byClock && !moved.brought(f)
		if !source && r.host != f.stamp.ctime {
			copies = append(copies, copied{&r.shown, f.stamp.ctime})
		}
		switch {
		case byClock && known:
			oldestWrite = min(oldestWrite, r.host)
		case byClock || source && !sameBytes:
			oldestEdit = min(oldestEdit, r.host)
		case sameBytes && old.is(output):
			r.flags = output
			continue
		}
		altered = append(altered, r)
	}
	backdate(copies)
	for i := range records {
		if r := &records[i]; r.flags == output {
			newestOutput = max(newestOutput, r.shown)
		}
	}
	// What the host dates after an edit stays after it. One that the clock dated is newer than all that has not
	// changed, since any of that may be the output of a build that this store never saw.
	raiseFrom(altered, min(oldestEdit, oldestWrite), newestOutput)
	raiseFrom(altered, oldestWrite, max(newestOutput, newestKept))
	var all []*int64
	for i := range records {
		if r := &records[i]; !r.is(future) {
			all = append(all, &r.shown)
		}
	}
	image.LowerTimes(all, now)
	return records
}

// raiseFrom shows the records that the host dates at or after oldest as newer than floor.
func raiseFrom(records []*record, oldest, floor int64) {
	var times []*int64
	for _, r := range records {
		if r.host >= oldest {
			times = append(times, &r.shown)
		}
	}
	image.RaiseTimes(times, floor)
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

// brought reports whether a file may have come with its directory. Then its ctime does not say that it is new.
func (m moves) brought(f found) bool {
	for end := strings.LastIndexByte(f.path, '/'); end > 0; end = strings.LastIndexByte(f.path[:end], '/') {
		if m[f.path[:end]] > f.stamp.ctime {
			return true
		}
	}
	return false
}

// Output is a file or link that a job has left in its folder.
type Output struct {
	Path string
	Size int64
	// Host is the time that it has in the folder, and Shown the one that it had in the job.
	Host, Shown int64
	// Future says that the job dated it after its own clock.
	Future bool
}

// NoteOutputs adds to the history of dir what a job wrote, which had been given the tree that is named taken.
func (s Store) NoteOutputs(dir string, taken image.Hash, tree *image.Tree, outputs []Output) error {
	return s.changeHistory(dir, func(h *history) {
		if h.tree != taken {
			h.doubtEditsSince(tree)
		}
		for _, o := range outputs {
			r := record{digest: uint64(o.Size), host: o.Host, shown: o.Shown, flags: output | unread}
			if o.Future {
				r.flags |= future
			}
			h.files[keyOf(o.Path)] = r
		}
	})
}

// doubtEditsSince is for a job that ends after another has begun. A source that was edited in between has been
// seen once, but not by this job, so it must count as edited again. And where the job was begun through another store,
// this one learns only now what it saw.
func (h *history) doubtEditsSince(tree *image.Tree) {
	for node := range image.Node(tree.Len()) {
		key := keyOf(tree.Path(node))
		digest := digestOf(image.Entry{Mode: tree.Mode(node), Content: tree.Content(node), Target: tree.Target(node)})
		if r, known := h.files[key]; !known {
			h.files[key] = record{digest: digest, host: tree.Mtime(node), shown: tree.Mtime(node)}
		} else if !r.is(output) && r.digest != digest {
			r.digest = 0
			h.files[key] = r
		}
	}
}

func digestOf(e image.Entry) uint64 {
	return xxh3.HashStringSeed(e.Target, uint64(e.Mode.Type())) ^ binary.LittleEndian.Uint64(e.Content[:])
}

// sizeOf is what stat gives for a file or a link.
func sizeOf(e image.Entry) int64 { return max(e.Size, int64(len(e.Target))) }

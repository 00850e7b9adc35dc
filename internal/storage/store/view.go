package store

import (
	"bytes"
	"encoding/binary"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// view is one of a job's folders as it is now, beside its history.
type view struct {
	dir   string // its real path
	guest string
	scan  scan
	// seals are those on it, above it and below it.
	seals   []placedSeal
	history *history
	files   []*file
}

// file is one name in a view, with the record that it is to have.
type file struct {
	*found
	record
	key uint64
	top string // the real path of its view
	// old is its record in the history, if it is known. It is kept if its bytes and time are the same.
	old         record
	known, kept bool
	// given says that the job which has just ended was given something of this name.
	given bool
	// withheld is the output that was to replace it and has not. Its job's other outputs may be made from that.
	withheld *record
}

// mayBeWithheldSource reports whether a file whose replacement is withheld is more likely a source than a product.
func (f *file) mayBeWithheldSource() bool {
	return !f.withheld.is(unused) && !f.withheld.is(built) && !f.isProduct()
}

// isProduct reports whether it is known to be made from other files.
func (f *file) isProduct() bool { return f.is(built) || f.isCompiled() }

func (f *file) name() string { return strings.TrimPrefix(f.path, "./") }

// isCompiled reports whether it is an object file, a program or a library. Where no history tells a source from what is made
// of it, this does. It reads the file, and so is only for cases of doubt.
func (f *file) isCompiled() bool {
	if f.entry.Mode.Type() != image.Regular {
		return false
	}
	in, err := hostfile.OpenReal(filepath.Join(f.top, f.path), unix.O_RDONLY|unix.O_NONBLOCK)
	if err != nil {
		return false
	}
	defer in.Close()
	return IsCompiled(in)
}

// IsCompiled reports whether a file begins as an ELF file or a library does.
func IsCompiled(in io.ReaderAt) bool {
	var head [8]byte
	_, _ = in.ReadAt(head[:], 0) // a short file is none
	return string(head[:4]) == "\x7fELF" || string(head[:]) == "!<arch>\n" || string(head[:]) == "!<thin>\n"
}

// views are all the folders of one job. make compares times across them, so they are put in order together.
type views []*view

func (vs views) files() (all []*file) {
	for _, v := range vs {
		all = append(all, v.files...)
	}
	return all
}

// idOf stands for a seal as these folders have heeded it. What was made of it may be spread over all of their histories.
func (vs views) idOf(l *placedSeal) uint64 {
	id := l.id
	for _, v := range vs {
		id += keyOf(v.dir)
	}
	return id
}

// unlockedTries is how often folders are scanned while others may change their histories, before those are made to wait.
const unlockedTries = 2

// review calls look to scan the folders, and then change, whose changes to their histories are kept. No history and no
// seal has changed from the start of the one to that of the other: a scan must not undo what a job has noted since.
func (s Store) review(vs views, look func() error, change func()) error {
	var dirs []string
	for _, v := range vs {
		dirs = append(dirs, v.dir)
	}
	for range unlockedTries {
		before, unread := s.traces(dirs)
		if err := look(); err != nil {
			return err
		}
		unlock, err := s.lockHistories(dirs...)
		if err != nil {
			return err
		}
		if after, err := s.traces(dirs); unread == nil && err == nil && bytes.Equal(before, after) {
			defer unlock()
			return s.changeHistories(vs, change)
		}
		unlock()
	}
	unlock, err := s.lockHistories(dirs...)
	if err != nil {
		return err
	}
	defer unlock()
	if err := look(); err != nil {
		return err
	}
	return s.changeHistories(vs, change)
}

// traces stands for all that jobs have noted of the folders.
func (s Store) traces(dirs []string) (sums []byte, _ error) {
	for _, dir := range dirs {
		seal, _ := readSeal(dir)
		file, err := s.readHistory(historyName(dir))
		if err != nil {
			return nil, err
		}
		sums = binary.LittleEndian.AppendUint64(sums, xxh3.Hash(file)^xxh3.Hash(seal))
	}
	return sums, nil
}

func (s Store) changeHistories(vs views, change func()) error {
	was, now := map[string]*history{}, map[string]*history{}
	for _, v := range vs {
		if now[v.dir] == nil { // a job may be given a folder twice
			h, err := s.historyOf(v.dir)
			if err != nil {
				return err
			}
			if was[v.dir], now[v.dir] = h, h.clone(); !h.hasOutputAmong(v.scan.found) {
				if err := s.inherit(now[v.dir], v.scan.found); err != nil {
					return err
				}
			}
		}
		v.history = now[v.dir]
		v.describe()
	}
	change()
	for _, v := range vs {
		v.remember(vs)
	}
	for dir, h := range now {
		if err := s.writeHistory(dir, was[dir], h); err != nil {
			return err
		}
	}
	return nil
}

// describe gives each file a record that has the host's time.
func (v *view) describe() {
	files, directories := make([]file, len(v.scan.found)), map[string]*file{}
	v.files = make([]*file, len(files))
	for i := range files {
		f, e := &files[i], &v.scan.found[i].entry
		f.found, f.key, f.top, v.files[i] = &v.scan.found[i], keyOf(v.scan.found[i].path), v.dir, f
		f.record = record{digest: digestOf(*e), host: e.Mtime, shown: e.Mtime, born: bornOnHost(e.Mtime)}
		switch {
		case e.Mode.Type() == image.Dir:
			f.flags, directories[f.path] = directory, f
		case e.Mode.Type() == image.Regular && e.Size > 0 && e.Content == image.Hash{}:
			f.digest, f.flags = uint64(e.Size), f.flags|unread
		}
		if end := strings.LastIndexByte(f.path, '/'); end > 0 {
			directories[f.path[:end]].digest += f.key
		}
	}
	twinOf := v.history.twins()
	for _, f := range v.files {
		v.history.settle(f)
		f.old, f.known = v.history.files[f.key]
		if twin, is := twinOf(f); is && (f.known || f.is(directory)) {
			f.shown = twin.shown
		} else if is {
			f.old, f.known = twin, true
		}
		if f.known {
			f.born, f.inputs = f.old.born, f.old.inputs
			if !f.is(directory) {
				f.flags |= f.old.flags & (written | built)
			}
		} else if len(v.history.files) > 0 { // it came after all that is known, however it is dated
			f.born = bornOnHost(f.stamp.ctime)
		}
	}
	v.seals = v.findSeals()
}

// settle is for a file that an output was to replace. It makes the history's record of it the one that holds, and keeps the other while the output may still come.
func (h *history) settle(f *file) {
	other, is := h.standby[f.key]
	if !is {
		return
	}
	first := h.files[f.key]
	if !f.isAsIn(first) && f.isAsIn(other) {
		if first, other = other, first; other.is(awaited) {
			f.withheld = &other
		}
	}
	if h.standby[f.key] = other; !other.is(awaited) || !f.isAsIn(first) {
		delete(h.standby, f.key)
	}
	first.flags &^= awaited | unused
	h.files[f.key] = first
}

// twins returns a search for the record that a new name had before it was renamed or copied, if that knows more than the host's time.
// It goes by the bytes and the time. A directory's digest changes with its path, so there the time has to do.
func (h *history) twins() func(*file) (record, bool) {
	var byTime map[int64][]record
	return func(f *file) (twin record, found bool) {
		if r, known := h.files[f.key]; known && !r.is(gone) || f.is(directory) && f.host == f.stamp.ctime {
			return twin, false
		}
		if byTime == nil {
			byTime = map[int64][]record{}
			for _, r := range h.files {
				if !r.is(gone|awaited) && (r.is(output) || r.shown != r.host) {
					byTime[r.host] = append(byTime[r.host], r)
				}
			}
		}
		for _, r := range byTime[f.host] {
			if r.is(directory) == f.is(directory) && (r.is(directory) || f.isAsIn(r)) && (!found || r.shown > twin.shown) {
				twin, found = r, true
			}
		}
		return twin, found
	}
}

// These bound how many names a history keeps of files that are no longer there, and how many seals from before its last job.
const mostGone, mostSeals = 1 << 16, 256

// remember puts the files in the history. One that has gone is remembered too: jobs that never saw it may be out of date if it comes back.
func (v *view) remember(vs views) {
	h := v.history
	for key, r := range h.files {
		r.flags = r.flags&(written|built) | gone
		h.files[key] = r
	}
	for _, f := range v.files {
		h.files[f.key] = f.record
	}
	maps.DeleteFunc(h.standby, func(key uint64, _ record) bool { return h.files[key].is(gone) })
	if len(h.files) > len(v.files)+mostGone {
		maps.DeleteFunc(h.files, func(_ uint64, r record) bool { return r.is(gone) })
	}
	var present []uint64
	for _, other := range vs {
		for _, l := range other.seals {
			present = append(present, vs.idOf(&l))
		}
	}
	earlier := slices.DeleteFunc(h.seals, func(id uint64) bool { return slices.Contains(present, id) })
	h.seals = append(earlier[max(0, len(earlier)-mostSeals):], present...)
}

// sameBytes reports whether a known file holds what it held. If either record is unread, its time has to tell.
func (f *file) sameBytes() bool {
	return f.old.digest == f.digest && !f.is(unread) || f.isAsIn(f.old)
}

// isAsIn reports whether it has the time and, as far as can be told, the bytes of a record.
func (f *file) isAsIn(r record) bool {
	switch {
	case r.host != f.host:
		return false
	case r.is(unread):
		return r.digest == uint64(sizeOf(f.entry)) || r.digest == f.digest
	}
	return f.is(unread) || r.digest == f.digest
}

func digestOf(e image.Entry) uint64 {
	return xxh3.HashStringSeed(e.Target, uint64(e.Mode.Type())) ^ binary.LittleEndian.Uint64(e.Content[:])
}

// sizeOf is what stat gives for a file or a link.
func sizeOf(e image.Entry) int64 { return max(e.Size, int64(len(e.Target))) }

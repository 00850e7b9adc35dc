package folder

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// A job and a program on the host may write different parts of one file, as databases do. A job that stores through a mapping
// also sends whole pages, with old bytes of the host's in them. Versions cannot tell any of that from a conflict. So the server
// follows what the chip takes such a file to hold, and compares three ways.
//
// Invariant: a view has just the bytes that the chip has, or there is none. The chip can come by other bytes only between two of its
// changes, and the second then tells of that in its Target. So every change, of whatever kind, goes through alignView first.

// A view is the bytes that the chip has of a file: those that it fetched, and its own changes since.
type view struct {
	handle  foldermsg.Handle
	base    base
	size    int64
	changes []foldermsg.Change
	cost    int
	// last is the number of the file's last change. needed says that the host may change the file with no sign.
	last   uint64
	needed bool
	// conflicted says that the user has been told of a conflict in this file.
	conflicted bool
	// inPlace says that a job has written among bytes of the host's. The others are as in view_record.go.
	inPlace, recorded, inherited bool
}

// These bound all views together. A file with none is judged by its version alone.
const mostViewBytes, mostViews = 64 << 20, 256

// alignViews comes before each change. One of bytes takes its view, and only keepView gives that back.
func (a *attempt) alignViews() {
	if v := a.alignView(a.File); v != nil && a.Op.IsOfBytes() {
		a.view = v
	} else {
		a.storeView(a.expected(a.File).ID, v)
	}
	a.storeView(a.expected(a.To).ID, a.alignView(a.To))
}

// alignView takes away the view of a Target's file, and returns the one that is true now, or nil.
func (a *attempt) alignView(t foldermsg.Target) *view {
	expected := a.expected(t)
	v := a.views[expected.ID]
	delete(a.views, expected.ID)
	switch {
	case !t.Follows && t.Content != (image.Hash{}):
		return &view{handle: t.Handle, base: baseOf(t), size: t.Seen.Version.Size, conflicted: v != nil && v.conflicted}
	case expected.Version != (foldermsg.Version{}) && expected.Version.Size == 0:
		return &view{handle: t.Handle}
	case v == nil, v.handle != t.Handle, t.Elsewhere, t.Overtaken:
		return nil
	case expected != a.ledger.left[t.Handle]: // the chip has taken a version of the host's, and not its bytes
		return nil
	}
	return v
}

// keepView adds the change to its view.
func (a *attempt) keepView(f file) {
	v := a.view
	if a.emptiesFile() {
		v = &view{handle: a.File.Handle}
	} else if v != nil {
		v.add(a.Change)
		v.inPlace = v.inPlace || a.Op == foldermsg.Write && (a.merged || v.base != base{})
	} else {
		return
	}
	v.needed = a.shared || a.copies[f.id].doubtful
	a.storeView(a.chipID(f.status), v)
}

func (v *view) add(c foldermsg.Change) {
	const overhead, lookBack = 512, 64
	// A file that is shared mostly has the same few pages written again and again.
	for i := len(v.changes) - 1; i >= max(0, len(v.changes)-lookBack) && c.Op == foldermsg.Write; i-- {
		if old := v.changes[i]; len(old.Data) > 0 && c.Offset <= old.Offset && old.Offset+int64(len(old.Data)) <= c.Offset+int64(len(c.Data)) {
			v.changes, v.cost = slices.Delete(v.changes, i, i+1), v.cost-overhead-len(old.Data)
		}
	}
	v.changes, v.cost, v.size = append(v.changes, c), v.cost+overhead+len(c.Data), sizeAfter(c, v.size)
}

// storeView makes room by dropping the oldest views, first of those that are not needed.
func (a *attempt) storeView(id foldermsg.FileID, v *view) {
	if v == nil {
		return
	}
	if v.last, a.views[id] = a.Number, v; v.cost > mostViewBytes {
		a.dropView(id)
	}
	for {
		var least *view
		cost := 0
		for other, w := range a.views {
			if cost += w.cost; least == nil || least.needed && !w.needed || least.needed == w.needed && w.last < least.last {
				id, least = other, w
			}
		}
		if len(a.views) <= mostViews && cost <= mostViewBytes {
			return
		}
		a.dropView(id)
	}
}

// dropView keeps the hash of a view that is needed, with which the file can still be compared.
func (s *server) dropView(id foldermsg.FileID) {
	v, c := s.views[id], s.copies[id]
	delete(s.views, id)
	if c.doubtful && c.content == (image.Hash{}) && c.version.Size == v.size {
		all := io.NewSectionReader(viewReader{v, s.config.Contents}, 0, v.size)
		c.content, _, _ = store.Sum(bufio.NewReaderSize(all, int(min(v.size, 1<<20)))) // or else it is taken to differ
		s.copies[id] = c
	}
}

func (s *server) dropViews() {
	for id := range s.views {
		s.dropView(id)
	}
}

type viewReader struct {
	*view
	from Contents
}

func (r viewReader) ReadAt(buf []byte, offset int64) (int, error) {
	return len(buf), r.read(r.from, buf, offset)
}

// read fills buf with the view's bytes at an offset, and with zeros beyond its end.
func (v *view) read(from Contents, buf []byte, offset int64) error {
	clear(buf)
	if err := v.base.read(from, buf, offset); err != nil {
		return err
	}
	within := func(at int64) int64 { return max(0, min(at-offset, int64(len(buf)))) }
	for _, c := range v.changes {
		switch c.Op {
		case foldermsg.Truncate:
			clear(buf[within(c.Size):])
		case foldermsg.Punch:
			clear(buf[within(c.Offset):within(c.Offset+c.Size)])
		default:
			copy(buf[within(c.Offset):], c.Data[max(0, min(offset-c.Offset, int64(len(c.Data)))):])
		}
	}
	return nil
}

// matches reports whether a part of an open file has just the view's bytes. A view that cannot be read matches nothing.
func (v *view) matches(from Contents, r *os.File, start, end int64) (bool, error) {
	const piece = 1 << 20
	ours, theirs := make([]byte, min(end-start, piece)), make([]byte, min(end-start, piece))
	for offset := start; offset < end; offset += piece {
		size := min(end-offset, piece)
		_, err := r.ReadAt(theirs[:size], offset)
		if err != nil && err != io.EOF {
			return false, err
		} else if err != nil || v.read(from, ours[:size], offset) != nil || !bytes.Equal(ours[:size], theirs[:size]) {
			return false, nil
		}
	}
	return true, nil
}

// A span is a part of a change's Data.
type span struct{ start, end int }

// merge compares a Write with the view that it was made to, and with what the host has there now. It returns the parts
// to write, and reports whether any of those would replace another change of the host's.
// onlyChanged leaves out the bytes that are as they were in the view.
func merge(job, base, host []byte, onlyChanged bool) (parts []span, clash bool) {
	for i := range job {
		if onlyChanged && i < len(host) && job[i] == base[i] {
			continue
		}
		clash = clash || i < len(host) && host[i] != base[i] && host[i] != job[i]
		if last := len(parts) - 1; last >= 0 && parts[last].end == i {
			parts[last].end++
		} else {
			parts = append(parts, span{i, i + 1})
		}
	}
	return parts, clash
}

// hasOtherWriter reports whether a program on the host is known to have a file open or mapped for writing.
func hasOtherWriter(f file) bool {
	r, err := f.reopen(unix.O_RDONLY)
	if err != nil {
		return false
	}
	defer r.Close()
	return hostfile.AskWriters(int(r.Fd())) == hostfile.SomeWriter
}

// A rivalry is what is known of a file's other writers while the server has it open for writing itself, and Linux can no longer tell.
// Whoever opens it after that moves its times with the first write or store.
type rivalry struct {
	// shared says that a program on the host had it open for writing before, or has written it since. written says that a job has.
	shared, written bool
	// found is the version that it had then, or zero.
	found foldermsg.Version
}

// isShared is hasOtherWriter, also for such a file.
func (a *attempt) isShared(f file) bool {
	r := a.rivalryOf(a.File.Handle, f)
	if open := a.dirty.files[f.inode()]; r == nil && open != nil && accessOf(open) == unix.O_RDONLY { // another open would be an event to look at
		return hostfile.AskWriters(int(open.Fd())) == hostfile.SomeWriter
	} else if r == nil {
		return hasOtherWriter(f)
	}
	if left, written := a.ledger.left[a.File.Handle]; r.written {
		r.shared = r.shared || written && !sameWrites(left.Version, f.version)
	} else if r.found != (foldermsg.Version{}) {
		r.shared = r.shared || !sameWrites(r.found, f.version) && !sameWrites(left.Version, f.version)
	}
	r.written = true
	return r.shared
}

// rivalryOf is nil unless the server has a file open for writing, for its locks or as a program.
func (s *server) rivalryOf(handle foldermsg.Handle, f file) *rivalry {
	if held := s.handles.open[handle]; held != nil && held.writer != nil && held.id == f.id {
		return &held.writer.rivalry
	} else if l := s.locks[handle]; l != nil && l.writable {
		return &l.rivalry
	}
	return nil
}

// mayBeShared is isShared for a file that is not being changed.
func (s *server) mayBeShared(handle foldermsg.Handle, f file) bool {
	if r := s.rivalryOf(handle, f); r != nil {
		return r.shared
	}
	return hasOtherWriter(f)
}

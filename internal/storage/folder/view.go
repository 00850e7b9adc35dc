package folder

import (
	"bytes"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A job and a program on the host may write different parts of one file, as databases do. A job that stores through a mapping
// also sends whole pages, with old bytes of the host's in them. Versions cannot tell any of that from a conflict. So the server
// follows what the chip takes such a file to hold, and compares three ways.

// A view is the bytes that the chip has of a file: those that it fetched, and its own changes since.
type view struct {
	base    image.Hash
	size    int64
	changes []foldermsg.Change
	cost    int
	// conflicted says that the user has been told of a conflict in this file.
	conflicted bool
}

// These bound one view, and how many there are. A file with none is judged by its version alone.
const mostViewBytes, mostViews = 16 << 20, 16

// viewBefore returns the view that a change was made to, or nil.
func (a *attempt) viewBefore(f file) *view {
	t, v := a.File, a.views[f.id]
	switch {
	case !a.isExpected(t, f.status):
		v = nil
	case !t.Follows && t.Content != (image.Hash{}):
		v = &view{base: t.Content, size: t.Seen.Version.Size, conflicted: v != nil && v.conflicted}
	case a.expected(t).Version != (foldermsg.Version{}) && a.expected(t).Version.Size == 0 && a.Op != foldermsg.Append:
		v = new(view)
	case a.expected(t) != a.ledger.left[t.Handle]: // the chip has taken a version of the host's, and not its bytes
		v = nil
	}
	delete(a.views, f.id)
	return v
}

// keepView adds the change to its view.
func (a *attempt) keepView(f file, v *view) {
	const overhead = 512
	if v == nil || a.emptiesFile() {
		return
	}
	v.changes, v.cost, v.size = append(v.changes, a.Change), v.cost+overhead+len(a.Data), a.sizeAfter(v.size)
	for id := range a.views {
		if len(a.views) >= mostViews {
			delete(a.views, id)
		}
	}
	if v.cost <= mostViewBytes {
		a.views[f.id] = v
	}
}

// read fills buf with the view's bytes at an offset, and with zeros beyond its end.
func (v *view) read(from Contents, buf []byte, offset int64) error {
	clear(buf)
	if v.base != (image.Hash{}) {
		base, err := from.OpenCopy(v.base)
		if err != nil {
			return err
		}
		defer base.Close()
		_, err = base.ReadAt(buf, offset)
		if err != nil && err != io.EOF {
			return err
		}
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

// matches reports whether an open file has just the view's bytes. A view that cannot be read matches nothing.
func (v *view) matches(from Contents, r *os.File) (bool, error) {
	const piece = 1 << 20
	ours, theirs := make([]byte, min(v.size, piece)), make([]byte, min(v.size, piece))
	for offset := int64(0); offset < v.size; offset += piece {
		size := min(v.size-offset, piece)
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
	return hostfile.Lease(int(r.Fd())) == hostfile.SomeWriter
}

// isShared is hasOtherWriter, also for a file that the server has open for its locks, of which Linux can no longer tell.
func (a *attempt) isShared(f file) bool {
	l := a.locks[a.File.Handle]
	if l == nil || !l.writable {
		return hasOtherWriter(f)
	}
	if left, written := a.ledger.left[a.File.Handle]; written && l.written && !sameWrites(left.Version, f.version) {
		l.shared = true
	}
	l.written = true
	return l.shared
}

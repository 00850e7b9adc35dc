package backup

import (
	"cmp"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/image"
)

// A folderWriter is the Sink for a folder of the host. It passes Change records on as they are, and turns entries into changes.
//
// Invariant: the changes depend on the records alone, never on the host. So a second client numbers them as the first did.
type folderWriter struct {
	replay *replay
	// key tells its drafts from those of other jobs.
	key string
	// completes says that it takes Wholes, and whole is the one whose Data comes.
	completes bool
	whole     *archive.Whole

	lastHandle foldermsg.Handle
	handles    map[string]foldermsg.Handle // of the files that have been made, by path
	open       *archive.Entry              // the file whose Data comes
	dirs       []foldermsg.Change          // that set the attributes of directories, once all is in them
}

func (w *folderWriter) Put(record proto.Message) error {
	switch r := record.(type) {
	case *archive.Change:
		w.replay.add(liveChange(r))
	case *archive.Data:
		write := w.write()
		write.Offset = r.Offset
		for piece := range slices.Chunk(r.Bytes, foldermsg.MostData) {
			write.Data = piece
			w.replay.add(write)
			write.Offset += int64(len(piece))
		}
	case *archive.Entry:
		w.finishFile()
		w.begin(r)
	}
	return w.replay.failure()
}

// write is a Write of the file whose Data comes.
func (w *folderWriter) write() foldermsg.Change {
	if w.completes {
		return w.changeOfWhole(foldermsg.Write)
	}
	return foldermsg.Change{Op: foldermsg.Write, File: w.draft(w.open), Mtime: w.open.Mtime}
}

func (w *folderWriter) newHandle() foldermsg.Handle {
	w.lastHandle++
	return w.lastHandle
}

// draft is an entry's new file, beside its place, until it is whole. Each has a name of its own, since it stays if the host refuses to move it.
func (w *folderWriter) draft(e *archive.Entry) foldermsg.Target {
	name := ".rookery-new-" + image.Sum(append([]byte(w.key), e.Path...)).String()[:12]
	return foldermsg.Target{Path: path.Join(path.Dir(string(e.Path)), name), Handle: w.handles[string(e.Path)], Follows: true}
}

// seen is what the job found at an entry's place.
func (w *folderWriter) seen(e *archive.Entry) foldermsg.Target {
	t := liveTarget(&archive.Target{Path: e.Path, Handle: uint64(w.newHandle()), Seen: e.Seen})
	if e.Seen.Type() == abi.S_IFLNK {
		t.Seen.Version.Size = int64(len(e.Seen.Target))
	}
	return t
}

func (w *folderWriter) begin(e *archive.Entry) {
	switch e.Type() {
	case 0:
		w.replay.add(foldermsg.Change{Op: foldermsg.Remove, File: w.seen(e), Mode: e.Seen.GetMode()})
		return
	case abi.S_IFDIR:
		w.beginDirectory(e)
		return
	}
	w.open, w.handles[string(e.Path)] = e, cmp.Or(w.handles[string(e.Link)], w.newHandle())
	switch {
	case len(e.Link) > 0:
		first := foldermsg.Target{Path: string(e.Link), Handle: w.handles[string(e.Link)], Follows: true}
		w.replay.add(foldermsg.Change{Op: foldermsg.Link, File: first, To: foldermsg.Target{Path: w.draft(e).Path}, Mode: e.Mode})
	default:
		w.replay.add(foldermsg.Change{Op: foldermsg.Create, File: w.draft(e), Mode: e.Type() | 0o600, Mtime: e.Mtime, LinkTarget: string(e.Target)})
	}
}

// finishFile gives a file its name by a rename, so that nobody sees it half written.
func (w *folderWriter) finishFile() {
	e := w.open
	if e == nil {
		return
	}
	w.open = nil
	if e.Type() == abi.S_IFREG && len(e.Link) == 0 {
		w.replay.add(foldermsg.Change{Op: foldermsg.Truncate, File: w.draft(e), Size: e.Size, Mtime: e.Mtime})
		w.replay.add(setAttributes(w.draft(e), e, foldermsg.SetsMode|foldermsg.SetsMtime))
	}
	w.replay.add(foldermsg.Change{Op: foldermsg.Rename, File: w.draft(e), To: w.seen(e), Mode: e.Mode})
}

// beginDirectory leaves one that the job was given its time, and its mode unless the job has changed that.
func (w *folderWriter) beginDirectory(e *archive.Entry) {
	dir := foldermsg.Target{Path: cmp.Or(string(e.Path), "."), Handle: w.newHandle(), Follows: true}
	if dir.Path != "." { // the host may have removed it
		w.replay.add(foldermsg.Change{Op: foldermsg.Create, File: dir, Mode: e.Mode | 0o700, Mtime: e.Mtime})
	}
	var sets foldermsg.Attributes
	if e.Seen == nil {
		sets = foldermsg.SetsMtime
	}
	if e.Seen.GetMode() != e.Mode {
		sets |= foldermsg.SetsMode
	}
	if change := setAttributes(dir, e, sets); change.Sets != 0 {
		w.dirs = append(w.dirs, change)
	}
}

func setAttributes(t foldermsg.Target, e *archive.Entry, sets foldermsg.Attributes) foldermsg.Change {
	if len(e.Xattrs) > 0 {
		sets |= foldermsg.SetsXattrs
	}
	return foldermsg.Change{Op: foldermsg.SetAttributes, File: t, Sets: sets, Mode: e.Mode, Mtime: e.Mtime, Xattrs: xattrsOf(e.Xattrs)}
}

// commit returns when all changes are on the host's disk.
func (w *folderWriter) commit() error {
	w.finishWhole()
	w.finishFile()
	for _, change := range slices.Backward(w.dirs) {
		w.replay.add(change)
	}
	return w.replay.finish()
}

package backup

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/archive"
)

// A write in place that meets a conflict leaves the server with only a part of the job's version, and it asks the chip for the rest.
// So an archive has the whole of each file that is written in place, for the client that plays the chip's part.

// inPlace finds those files in a journal.
type inPlace struct {
	// needsWhole is false for a file of which the journal has all bytes.
	needsWhole map[foldermsg.Handle]bool
}

func (p *inPlace) note(c foldermsg.Change) {
	_, known := p.needsWhole[c.File.Handle]
	switch {
	case known:
	case c.Op == foldermsg.Create || c.Op == foldermsg.Truncate && c.Size == 0:
		p.needsWhole[c.File.Handle] = false
	case c.Op == foldermsg.Write || c.Op == foldermsg.Truncate || c.Op == foldermsg.Punch:
		p.needsWhole[c.File.Handle] = true
	}
}

// read gives a sink those of the files that still have a name.
func (p *inPlace) read(ctx context.Context, l link, f foldermsg.Folder, sink archive.Sink) error {
	for _, handle := range slices.Sorted(maps.Keys(p.needsWhole)) {
		if !p.needsWhole[handle] {
			continue
		}
		if err := readWhole(ctx, l, foldermsg.GetPart{Folder: f, File: handle}, sink); err != nil {
			return err
		}
	}
	return nil
}

func readWhole(ctx context.Context, l link, next foldermsg.GetPart, sink archive.Sink) error {
	var whole *archive.Whole
	for {
		l.send(ctx, next)
		part, err := expect[foldermsg.Part](ctx, l)
		switch {
		case err != nil, whole == nil && part.Path == "":
			return err
		case whole == nil:
			whole = &archive.Whole{Path: []byte(part.Path), Handle: uint64(next.File), Mode: part.Mode, Size: part.Size, Mtime: part.Mtime}
			err = sink.Put(whole)
		case part.Path == "" || part.Size != whole.Size || part.Mtime != whole.Mtime:
			return Refusal(fmt.Sprintf("a process is changing %q", whole.Path))
		}
		if err != nil || len(part.Data) == 0 {
			return err
		}
		if err := sink.Put(&archive.Data{Offset: part.Offset, Bytes: part.Data}); err != nil {
			return err
		}
		next.Offset = part.Offset + int64(len(part.Data))
	}
}

// A partialFile is one that a replay has left with only the bytes that the job wrote.
type partialFile struct {
	Path  []byte
	State foldermsg.State
}

// beginWhole ends the replay of the journal, and has a second one complete the file if it is partial.
// The first one's progress has those files, so the second's changes are the same for every client.
func (c *collector) beginWhole(whole *archive.Whole) (err error) {
	if c.current != nil && !c.current.completes {
		if err := c.endReplay(); err != nil {
			return err
		}
	}
	file, isPartial := c.partial[foldermsg.Handle(whole.Handle)]
	if c.skipping = !isPartial; c.skipping {
		return nil
	}
	delete(c.partial, foldermsg.Handle(whole.Handle))
	if c.current == nil {
		if c.current, err = c.openFolder(true); err != nil {
			return err
		}
	}
	c.current.beginWhole(whole, file.State)
	return c.current.replay.failure()
}

// endWholes names the partial files that are left.
func (c *collector) endWholes() {
	for _, handle := range slices.Sorted(maps.Keys(c.partial)) {
		name := path.Join(string(c.folders[len(c.folders)-1].HostPath), string(c.partial[handle].Path))
		c.notes = withNote(c.notes, fmt.Sprintf("the job's version of %q may have only the bytes that the job wrote", name))
	}
	c.partial, c.skipping = nil, false
}

func (w *folderWriter) beginWhole(whole *archive.Whole, now foldermsg.State) {
	w.finishWhole()
	w.whole = whole
	empty := w.changeOfWhole(foldermsg.Truncate)
	empty.File.Seen, empty.File.Follows, empty.File.Held = now, false, true // no other file that has its name may be completed
	w.replay.add(empty)
}

func (w *folderWriter) changeOfWhole(op foldermsg.Op) foldermsg.Change {
	file := foldermsg.Target{Path: string(w.whole.Path), Handle: foldermsg.Handle(w.whole.Handle), Follows: true}
	return foldermsg.Change{Op: op, File: file, Mode: w.whole.Mode, Mtime: w.whole.Mtime}
}

func (w *folderWriter) finishWhole() {
	if w.whole != nil {
		grow := w.changeOfWhole(foldermsg.Truncate)
		grow.Size = w.whole.Size
		w.replay.add(grow)
	}
}

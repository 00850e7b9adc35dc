package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*reserveRoom)(nil), (*askRoom)(nil)) }

// reserveRoom comes before an Allocate, at the file's home. It flushes first, since a cut that followed would free the room again.
type reserveRoom struct {
	Room askRoom

	flush, ask node.Ask
}

func (r *reserveRoom) Serve(t *node.Task) (any, error) {
	if err := r.flush.Do(t, t.Node.ID, &flushFile{File: r.Room.File.Inode}); err != nil {
		return nil, err
	}
	room := r.Room
	return nil, r.ask.Do(t, room.File.Volume.Anchor, &room)
}

// askRoom is reserveRoom at the gateway. It fails if the host has no room.
type askRoom struct {
	File         Ref
	Offset, Size int64

	change changeRef
}

func (r *askRoom) Serve(t *node.Task) (any, error) {
	g := gatewayPart.Of(t.Node)
	if r.change == (changeRef{}) {
		f := g.folderOf(r.File)
		if file := g.files.Look(r.File.Inode); f == nil || file == nil || file.released {
			return nil, nil
		}
		if !g.recordAttributes(t.Node, f, r.File, foldermsg.Change{Sets: foldermsg.SetsRoom, Offset: r.Offset, Size: r.Size}) {
			return nil, g.changed.Wait(t)
		}
		r.change = changeRef{f.number, f.journal.last}
	}
	if f := g.folder(r.change.folder); g.unanswered(r.change) && f.reachable() {
		return nil, g.changed.Wait(t)
	} else if g.unanswered(r.change) {
		return nil, g.awaitServer(t, f, &r.File.Volume)
	}
	if file := g.files.Look(r.File.Inode); file != nil && file.noRoomAt.folder == r.change.folder && file.noRoomAt.number >= r.change.number {
		return nil, file.noRoom
	}
	return nil, nil
}

// recordAttributes sends a SetAttributes that comes from no flush, for a file that has a record. It reports false while that has no path.
func (g *gateway) recordAttributes(n *node.Node, f *folder, file Ref, m foldermsg.Change) bool {
	target, err := g.target(f, file.Inode)
	if err != nil {
		return false
	}
	m.Op, m.File = foldermsg.SetAttributes, target
	g.record(n, f, &change{message: m, mount: file.Volume.Mount, files: [2]node.Name{file.Inode}, dispensable: g.files.Look(file.Inode).removed})
	g.send(n, f)
	return true
}

// joinSync makes sure that a folder's next sync takes in a file, although only the host, or a job of another folder, may have written it.
// It reports false while the file has no path.
func (g *gateway) joinSync(n *node.Node, f *folder, file Ref) bool {
	record := g.files.Look(file.Inode)
	if record == nil || record.released || record.removed {
		return true
	}
	if last := record.lastChange; last.folder == f.number && last.number > f.journal.synced && f.journal.changes.Look(last.number).message.Op.IsOfBytes() {
		return true
	}
	return g.recordAttributes(n, f, file, foldermsg.Change{})
}

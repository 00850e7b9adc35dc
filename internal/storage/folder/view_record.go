package folder

import (
	"cmp"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// Without its view, the next server would take each write to a file that the host also writes for a conflict. So the ledger has the
// views of the files that jobs change in place, unless its disk is short of room. A build's outputs are none of those.
//
// Invariant: a view in the ledger is as its file's last Result left it. The record of a Result either renews the view or ends it.

// smallView is the cost up to which a view is always recorded.
const smallView = 1 << 20

// mayRecord leaves out any other unless the disk has much room, since a ledger that fills it holds up every job.
func (l *ledger) mayRecord(v *view) bool {
	if v.cost <= smallView {
		return true
	}
	var disk unix.Statfs_t
	return unix.Fstatfs(int(l.log.Fd()), &disk) == nil && hostfile.BytesIn(&disk, disk.Bavail) >= l.muchRoom
}

// A viewRecord is a view, or only what one change adds to it.
type viewRecord struct {
	Adds       bool `json:",omitempty"`
	Last       uint64
	Content    image.Hash     `json:",omitzero"`
	Pack       foldermsg.Pack `json:",omitzero"`
	Size       int64
	Edits      []viewEdit `json:",omitempty"`
	Conflicted bool       `json:",omitempty"`
}

// A viewEdit is as much of a Change as a view needs.
type viewEdit struct {
	Op           foldermsg.Op
	Offset, Size int64
	Data         []byte
}

func (v *view) record(changes ...foldermsg.Change) *viewRecord {
	r := &viewRecord{Last: v.last, Content: v.base.content, Pack: v.base.pack, Size: v.size, Conflicted: v.conflicted}
	for _, c := range changes {
		r.Edits = append(r.Edits, viewEdit{c.Op, c.Offset, c.Size, c.Data})
	}
	return r
}

// viewRecords go with a change's Result. Nil ends a view.
func (a *attempt) viewRecords() map[foldermsg.Handle]*viewRecord {
	l, records := a.ledger, map[foldermsg.Handle]*viewRecord{}
	for _, t := range []foldermsg.Target{a.File, a.To} {
		v := a.views[a.expected(t).ID]
		switch {
		case t.Handle == 0 || l.log == nil:
		case a.result.Errno != 0: // its record has no Left
			records[t.Handle] = nil
		case v == nil || v.handle != t.Handle || !v.inPlace || !l.mayRecord(v):
		case v.recorded && l.views[t.Handle] != nil:
			if records[t.Handle] = v.record(); a.Op.IsOfBytes() {
				records[t.Handle] = v.record(a.Change)
			}
			records[t.Handle].Adds = true
		default:
			records[t.Handle], v.recorded = v.record(v.changes...), true
		}
	}
	return records
}

// applyViews is part of apply.
func (l *ledger) applyViews(r record) {
	for handle := range r.Left {
		if r.Views[handle] == nil {
			delete(l.views, handle)
		}
	}
	for handle, recorded := range r.Views {
		v := l.views[handle]
		if recorded == nil || recorded.Adds && v == nil {
			delete(l.views, handle)
			continue
		} else if !recorded.Adds {
			v = &view{handle: handle, base: base{recorded.Content, recorded.Pack}}
		}
		for _, e := range recorded.Edits {
			v.add(foldermsg.Change{Op: e.Op, Offset: e.Offset, Size: e.Size, Data: e.Data})
		}
		v.last, v.size, v.conflicted, l.views[handle] = recorded.Last, recorded.Size, recorded.Conflicted, v
	}
	for len(r.Views) > 0 && (len(l.views) > mostViews || l.viewBytes() > mostViewBytes) {
		oldest := slices.MinFunc(slices.Collect(maps.Values(l.views)), func(a, b *view) int { return cmp.Compare(a.last, b.last) })
		delete(l.views, oldest.handle)
	}
}

func (l *ledger) viewBytes() (cost int) {
	for _, v := range l.views {
		cost += v.cost
	}
	return cost
}

// inheritViews begins a term.
func (s *server) inheritViews() {
	for handle, recorded := range s.ledger.views {
		v := *recorded
		v.changes, v.inPlace, v.recorded, v.inherited = slices.Clone(v.changes), true, true, true
		s.views[s.ledger.left[handle].ID] = &v
	}
}

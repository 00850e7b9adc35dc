package vm

import (
	"slices"

	"rookery/internal/machine"
)

// The last checkpoint has every page of every file that has not changed since. So a page that nobody has used for a
// while is shed: its frame gives its memory back, and reads the block again when it is next wanted. That is a cache like any
// other. A shed page still counts against the allowance, since when checkpoints are taken must decide nothing.
//
// Invariant: a frame that has no Bytes is saved, belongs to a file, and is in no TLB. Every other frame of a file is in Memory.resident.

var shedsAtOnce bool

// ShedAtOnce is for tests. It has every checkpoint shed all that it can.
func ShedAtOnce() { shedsAtOnce = true }

// page returns the bytes of a frame that may be a file's.
func (f *frame) page() *[PageSize]byte {
	if f.file != nil {
		if f.recent = true; f.core.Bytes == nil {
			f.file.memory.bringBack(f)
		}
	}
	return f.core.Bytes
}

func (m *Memory) bringBack(f *frame) {
	m.node.Core.Alloc(&f.core, false)
	m.archive.Read(machine.Place{Key: f.key, Into: f.core.Bytes[:]})
	m.list(f)
}

func (m *Memory) list(f *frame) {
	if f.recent = true; !f.listed {
		f.listed, m.resident = true, append(m.resident, f)
	}
}

// Shed follows a checkpoint, whose blocks archive reads. It sheds the pages that have not been used since the one before.
func (m *Memory) Shed(archive machine.Archive) {
	m.archive = archive
	if m.shedUnused(); shedsAtOnce {
		m.shedUnused()
	}
}

// ShedAll is for a kernel that has been idle.
func (m *Memory) ShedAll() {
	if m.archive != nil {
		m.shedUnused()
		m.shedUnused()
	}
}

func (m *Memory) shedUnused() {
	m.resident = slices.DeleteFunc(m.resident, func(f *frame) bool {
		if f.file != nil && (f.recent || !f.saved || f.refs > 1 || len(m.viewers[f.file.id]) > 0) {
			f.recent = false
			return false
		}
		if f.listed = false; f.file != nil {
			m.node.Core.Free(&f.core)
		}
		return true
	})
}

// adoptFrames completes a file that has been loaded.
func (o *Object) adoptFrames() {
	for _, p := range o.pages.each(everything) {
		if f := p.frame; f != nil {
			if f.file = o; f.core.Bytes != nil {
				o.memory.list(f)
			}
		}
	}
}

package vm

import (
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/storage/chunkfile"
)

// The last checkpoint has every page of every file that has not changed since. So a page that nobody has used for a
// while is shed: its frame gives its memory back, and reads the block again when it is next wanted. That is a cache like any
// other. A shed page still counts against the allowance, since when checkpoints are taken must decide nothing.
//
// Invariant: a frame that has no Bytes is saved, belongs to a file, and is in no TLB. Every other frame of a file is in Memory.resident.

// A sweep sheds the pages that have not been used since the one before. Checkpoints may be milliseconds apart, so it waits
// until sweepEvery has passed, or until sweepGrowth pages have been added, as when a large tree is copied.
const (
	sweepEvery  = 10 * node.Second
	sweepGrowth = 512 << 20 / PageSize
)

var shedsAtOnce bool

// ShedAtOnce is for tests. It has every checkpoint shed all that it can.
func ShedAtOnce() { shedsAtOnce = true }

// page returns the bytes of a frame that may be a file's, or sealed.
func (f *frame) page() *[PageSize]byte {
	if f.file != nil || f.core.Sealed() {
		f.use()
	}
	return f.core.Bytes
}

func (f *frame) use() {
	if f.core.Sealed() {
		f.core.Unseal()
	}
	if f.file != nil {
		if f.recent = true; f.core.Bytes == nil {
			f.file.memory.bringBack(f)
		}
	}
}

func (m *Memory) bringBack(f *frame) {
	m.node.Core.Alloc(&f.core, false)
	m.archive.Read(machine.Place{Key: f.key, Into: f.core.Bytes[:]})
	if failpoint.On(failpoint.LoseShedPage) {
		clear(f.core.Bytes[:])
	}
	m.list(f)
}

func (m *Memory) list(f *frame) {
	if f.recent = true; !f.listed {
		f.listed, m.resident = true, append(m.resident, f)
	}
}

// Shed follows a checkpoint, whose blocks archive reads.
func (m *Memory) Shed(archive machine.Archive) {
	m.archive = archive
	m.ShedUnused()
}

// ShedUnused sweeps, if that is due.
func (m *Memory) ShedUnused() {
	m.stored.builder = chunkfile.Builder{}
	due := m.node.Now() >= m.sweptAt+sweepEvery || len(m.resident) >= m.leftBySweep+sweepGrowth
	if shedsAtOnce {
		m.ShedAll()
	} else if due && m.archive != nil {
		m.sweep()
	}
}

// ShedAll is for a kernel that has long been idle, so that its clock stands still.
func (m *Memory) ShedAll() {
	if m.archive != nil {
		m.sweep()
		m.sweep()
	}
}

func (m *Memory) sweep() {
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
	m.sweptAt, m.leftBySweep = m.node.Now(), len(m.resident)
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

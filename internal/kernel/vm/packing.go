package vm

import "rookery/internal/machine"

// Where the disk is small, pages of files that have been written over are compressed soon afterwards, only to learn what they will take. Otherwise they would
// count in full until a checkpoint, which for that very reason might not be thought to fit. This changes only the kernel's hints.
//
// Invariant: a frame whose packsBy is not zero is unsaved, and is as it was when it was measured.
type packing struct {
	unmeasured []*frame
	// gain is the bytes that all packsBy stand for.
	gain int64
}

const packUnit = PageSize / 256

func (p *packing) forget(f *frame) {
	p.gain, f.packsBy = p.gain-int64(f.packsBy)*packUnit, 0
}

func (p *packing) add(f *frame) {
	p.forget(f)
	p.unmeasured = append(p.unmeasured, f)
}

// measureRewrites lets some pages gather, unless writes are waiting.
func (m *Memory) measureRewrites() {
	const batch = 64
	p := &m.packing
	if len(p.unmeasured) == 0 || len(p.unmeasured) < batch && m.writes == machine.DiskSlowsWrites {
		return
	}
	packer, can := m.archive.(machine.Packer)
	for _, f := range p.unmeasured {
		if can && f.file != nil && f.key != 0 && !f.saved && f.packsBy == 0 {
			f.packsBy = uint8(max(0, PageSize-packer.PackedSize(f.page()[:])) / packUnit)
			p.gain += int64(f.packsBy) * packUnit
		}
	}
	p.unmeasured = nil
	m.node.Core.ProtectAll()
}

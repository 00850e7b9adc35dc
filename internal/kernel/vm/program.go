package vm

import (
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// The core runs a program that has just been built several times faster if it has every page of it. So once
// faults have brought a good part, the kernel fetches the rest. That at most multiplies what it has paid.

const (
	sweepAfter = 8   // faults must have brought one page in so many
	sweepRun   = 256 // pages that are asked for at once
)

// A sweep fetches a range of a file's pages, once each and in order.
type sweep struct {
	faults uint64 // of instructions, since the last sweep
	rest   span
	// Each sweep doubles the faults that the next needs. Its pages are not pinned, so with no faults
	// between them a writer could keep a thread from ever running.
	count uint8
}

// isProgram reports whether m is code in a file that can change, as a loader maps it.
func (m *Mapping) isProgram() bool {
	return m.Prot&riscv.Execute != 0 && !m.written && !m.Shared && m.Source != nil && m.Source.Object != (ObjectID{})
}

// hasRoomForProgram reports whether all the pages of such a mapping may be brought at once, though no access needs them.
func (m *Memory) hasRoomForProgram(code *Mapping) bool {
	return m.Used()+code.End-code.Start < min(m.Allowance(), m.node.Self().Memory)/2
}

// fetchProgram comes before the fault of an instruction. It returns ErrWait while a sweep goes on.
func (x *Accessor) fetchProgram(addr uint64) error {
	a, memory := x.Space.arenaAt(addr), x.Space.memory
	if a == nil {
		return nil
	}
	m := a.find(addr)
	if m == nil || !m.isProgram() || x.Space.permit(nil, m, riscv.Execute) != nil {
		return nil
	}
	key, size := m.sourcePage(addr), m.End-m.Start
	o := memory.files.Get(key.Object)
	if o == nil || o.atHome() {
		return nil
	}
	s := &o.sweep
	if s.rest.First == s.rest.End && !memory.has(key, shared) {
		s.faults++
		enough := max(size>>pageShift/(fileReadAhead*sweepAfter), 1) << s.count
		if s.faults >= enough && memory.hasRoomForProgram(m) {
			*s = sweep{rest: spanOf(m.Offset, m.Offset+size), count: min(s.count+1, 16)}
		}
	}
	return s.step(x.task, o)
}

// step asks for the next run of pages, and returns nil if there is none.
func (s *sweep) step(t *node.Task, o *Object) error {
	var missing []uint64
	for ; s.rest.First < s.rest.End && len(missing) < sweepRun; s.rest.First++ {
		if !o.memory.has(pageKey{o.id, s.rest.First}, shared) {
			missing = append(missing, s.rest.First)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	var run batch
	last := len(missing) - 1
	for _, index := range missing[:last] {
		run.add(o.id.home, acquire{Page: pageKey{o.id, index}, Guess: true})
	}
	run.start(t.Node)
	if t.Fetch(o.id.home, acquire{Page: pageKey{o.id, missing[last]}, Guess: true}) == node.ErrWait {
		return node.ErrWait
	}
	return nil // the file has shrunk
}

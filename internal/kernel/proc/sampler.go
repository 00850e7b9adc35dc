package proc

import (
	"slices"

	"github.com/zeebo/xxh3"

	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// Generated code stops only at backward branches and indirect jumps, so where it has stopped is a poor guide to where it
// spends its time. A sampled thread is therefore interpreted now and then for a burst of instructions. All of those count in
// the mix, and one from the later half counts in the profile.
//
// Invariant: sampling depends on the thread's ticks alone, and takes no decision from the scheduler.

func init() { codec.Register(vm.ObjectID{}) }

// The gap between bursts is a part of the thread's life so far, so that a short one has enough and a long one pays little.
const (
	gapsInLife        = 64
	leastGap, mostGap = 4 * event.Burst, 1 << 19
	// mostNamedFiles bounds the written files whose symbols a thread remembers having sent.
	mostNamedFiles = 16
)

// A Sampler is part of the context of a thread whose job is profiled.
type Sampler struct {
	program string
	// began is Ticks when the last burst did, and due when the next may.
	began, due uint64
	// left is how much of a burst is to come, and weight how many instructions it stands for, until it has been tended.
	left, weight uint64
	named        []namedFile
	naming       *naming
}

type namedFile struct {
	object vm.ObjectID
	table  uint64
}

// inherit returns the sampler of a child.
func (s *Sampler) inherit() *Sampler {
	if s == nil {
		return nil
	}
	return &Sampler{program: s.program, named: slices.Clone(s.named)}
}

// exec begins a burst at once, so that little of one program counts for the next.
func (s *Sampler) exec(program string, ticks uint64) {
	if s != nil {
		*s = Sampler{program: program, began: ticks, due: ticks}
	}
}

// RunSampled is Core.RunWithVectors for a thread that has a Sampler. It may stop before the budget is used up.
func (t *Thread) RunSampled(budget uint64) (executed uint64, trap riscv.Trap) {
	s, core, view := t.Sampler, t.Task.Node.Core, t.Process.Space.View()
	if s.left == 0 && t.Ticks < s.due {
		return core.RunWithVectors(view, &t.Registers, t.Vectors, min(budget, s.due-t.Ticks))
	}
	if s.left == 0 {
		gap := min(max(t.Ticks/gapsInLife, leastGap), mostGap)
		s.weight = max(t.Ticks-s.began, 1)
		s.left, s.began, s.due = event.Burst, t.Ticks, t.Ticks+gap/2+scramble(t.Ticks)%gap
	}
	d, chosen := t.diary(), 1+scramble(^s.began)%(event.Burst/2)
	return core.Trace(view, &t.Registers, t.Vectors, min(budget, s.left), func(pc uint64, op riscv.Op, length int) {
		if s.left == 0 {
			return
		}
		d.count(event.Instruction{Op: op, Length: uint8(length)}, s.weight)
		if s.left == chosen {
			t.sample(pc)
		}
		s.left--
	})
}

// TendSamples follows RunSampled, once the clock has moved on. It acts only at the end of a burst, since
// it may be chance that the core has stopped anywhere else.
func (t *Thread) TendSamples() {
	if s := t.Sampler; s.left == 0 && s.weight != 0 {
		s.weight, t.Attention = 0, t.Attention || s.naming != nil
		t.tendDiary()
		t.Task.Node.Drain()
	}
}

// scramble keeps samples out of step with a program's loops.
func scramble(x uint64) uint64 { return x * 0x9e3779b97f4a7c15 >> 32 }

// sample only notes: it is called from inside the core.
func (t *Thread) sample(pc uint64) {
	s := t.Sampler
	place := event.Place{Program: s.program}
	source, offset := t.Process.Space.CodeAt(pc)
	if source != nil {
		place.Path, place.Content = source.Path, source.Content
	}
	if source != nil && source.Object != (vm.ObjectID{}) {
		i := slices.IndexFunc(s.named, func(f namedFile) bool { return f.object == source.Object })
		if i < 0 {
			s.naming = &naming{pc: pc, object: source.Object, place: place, offset: offset, weight: s.weight}
			return
		}
		place.Table = s.named[i].table
	}
	t.diary().sample(place, offset, s.weight)
}

// A naming sends the symbols of a file that the job has written, and then the sample that fell in it.
type naming struct {
	pc             uint64
	object         vm.ObjectID
	place          event.Place
	offset, weight uint64
	symbols        debug.Symbols
}

func (m *naming) step(t *Thread) error {
	if m.sendSymbols(t) == node.ErrWait {
		return node.ErrWait
	}
	s := t.Sampler
	s.named = append(s.named[max(0, len(s.named)+1-mostNamedFiles):], namedFile{m.object, m.place.Table})
	s.naming = nil
	t.diary().sample(m.place, m.offset, m.weight)
	return nil
}

func (m *naming) sendSymbols(t *Thread) error {
	source, _, err := t.Mem.SourceAt(m.pc)
	if err != nil || source.Object != m.object {
		return err
	}
	read := readerOf(t, source)
	if err := m.symbols.ReadSections(read); err != nil {
		return err
	}
	// A file that is written again in place keeps its name, but hardly the sizes of all its sections.
	id := xxh3.Hash(codec.Append(slices.Clip(m.symbols.Sections), m.object))
	if d := t.diary(); !slices.Contains(d.tables, id) {
		if err := m.symbols.ReadAll(read); err != nil {
			return err
		}
		d.sendTable(t.Task.Node, event.SymbolTable{ID: id, Symbols: m.symbols})
	}
	m.place.Table = id
	return nil
}

func readerOf(t *Thread, source *vm.Source) debug.Reader {
	return func(buf []byte, offset int64) (int, error) { return source.Peek(t.Task, buf, offset) }
}

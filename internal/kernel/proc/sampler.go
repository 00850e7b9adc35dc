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
// spends its time. A sampled thread is therefore stopped a little early, and interpreted up to the very instruction that was
// drawn. That one counts in the profile, and a burst from there on counts in the mix.
//
// Invariant: sampling depends on the thread's ticks alone, and takes no decision from the scheduler.

func init() { codec.Register(vm.ObjectID{}) }

// The gap between bursts is a part of the thread's life so far, so that a short one has enough and a long one pays little.
const (
	gapsInLife        = 64
	leastGap, mostGap = 4 * event.Burst, 1 << 19
	// It is stopped as early as it has lately overrun, twice over.
	leastRunUp, mostRunUp = 32, 8192
	// mostNamedFiles bounds the written files whose symbols a thread remembers having sent.
	mostNamedFiles = 16
)

// A Sampler is part of the context of a thread whose job is profiled.
type Sampler struct {
	program string
	// drawn is Ticks at the next sample, last at the one before, and stop where generated code is to give way.
	drawn, last, stop uint64
	runUp             uint64
	// left is how much is still to be interpreted, and weight how many instructions the sample stands for, until it has been tended.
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
		*s = Sampler{program: program, drawn: ticks, last: ticks, stop: ticks}
	}
}

// runSampled interprets, or runs up to the next burst.
func (t *Thread) runSampled(budget uint64) (executed uint64, trap riscv.Trap) {
	s, core, view := t.Sampler, t.Task.Node.Core, t.Process.Space.View()
	if s == nil {
		return core.RunWithVectors(view, &t.Registers, t.Vectors, budget)
	}
	if s.left == 0 && t.Ticks < s.stop {
		return core.RunWithVectors(view, &t.Registers, t.Vectors, min(budget, s.stop-t.Ticks))
	}
	if s.left == 0 {
		s.approach(t.Ticks)
	}
	d := t.diary()
	return core.Trace(view, &t.Registers, t.Vectors, min(budget, s.left), func(pc uint64, op riscv.Op, length int) {
		if s.left == event.Burst {
			t.sample(pc)
		}
		if 0 < s.left && s.left <= event.Burst {
			d.count(event.Instruction{Op: op, Length: uint8(length)}, s.weight)
		}
		s.left -= min(s.left, 1)
	})
}

// approach begins to interpret towards one sample, and draws the next.
func (s *Sampler) approach(ticks uint64) {
	at, gap := max(ticks, s.drawn), min(max(ticks/gapsInLife, leastGap), mostGap)
	s.left, s.weight = at-ticks+event.Burst, max(at-s.last, 1)
	s.runUp = min(max(2*(ticks-s.stop), s.runUp-s.runUp/8, leastRunUp), mostRunUp)
	s.last, s.drawn = at, at+gap/2+scramble(at)%gap
	s.stop = max(s.drawn-min(s.drawn, s.runUp), at+event.Burst)
}

// scramble keeps samples out of step with a program's loops.
func scramble(x uint64) uint64 { return xxh3.Hash(le.AppendUint64(make([]byte, 0, 8), x)) }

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

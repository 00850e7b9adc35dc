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

// The core counts the blocks that a profiled thread executes (riscv/count.go). Before it returns, they are added to the job's
// diary by file and offset. That is a part of the kernel's state, so counts survive a take-over as all else does, and none
// travels with a thread.
//
// Invariant: the counts that have been sent, and those in the diary, add up to the Account's instructions.

func init() { codec.Register(vm.ObjectID{}) }

// mostVersions bounds the files that can change whose versions a thread remembers.
const mostVersions = 256

// A Profiler is part of the context of a thread whose job is profiled.
type Profiler struct {
	program  string
	versions []fileVersion
	// unnamed are those whose symbols are still to be sent.
	unnamed []naming
}

// A fileVersion is the event.Place's Version for a file that can change.
type fileVersion struct {
	object  vm.ObjectID
	version uint64
}

// inherit returns the profiler of a child.
func (p *Profiler) inherit() *Profiler {
	if p == nil {
		return nil
	}
	return &Profiler{program: p.program, versions: slices.Clone(p.versions)}
}

func (p *Profiler) exec(program string) {
	if p != nil {
		*p = Profiler{program: program}
	}
}

// ForgetFiles is for a thread that maps code. The file may have been written again since the thread last ran it.
func (p *Profiler) ForgetFiles() {
	if p != nil {
		p.versions = nil
	}
}

// A codeRegion is a mapping, with where its blocks are counted.
type codeRegion struct {
	vm.Region
	counts *blockCounts
	place  uint32
}

// CountBlocks adds blocks that a profiled thread has just executed. It sends nothing: it is called from inside the core.
func (t *Thread) CountBlocks(blocks []riscv.Block) {
	if t.Profiler == nil {
		return
	}
	regions, polled := make([]codeRegion, 0, 8), uint64(0)
	for _, b := range blocks {
		for b.Instructions > 0 {
			i := 0
			for i < len(regions) && (b.Start < regions[i].Start || b.Start >= regions[i].End) {
				i++
			}
			if i == len(regions) {
				regions = append(regions, t.codeRegionAt(b.Start))
			}
			b = regions[i].counts.add(t.Process.Space, &regions[i], b, &polled)
		}
	}
	if polled > 0 && t.Stride != nil && t.canShare() {
		t.Stride.polls.all += polled
	}
}

func (t *Thread) placeAt(pc uint64) (vm.Region, event.Place) {
	region, place := t.Process.Space.RegionAt(pc), event.Place{Program: t.Profiler.program}
	if source := region.Source; source == nil {
		region.Offset = region.Start // which keeps anonymous regions apart
	} else if source.Object == (vm.ObjectID{}) {
		place.Path, place.Content = source.Path, source.Content
	} else {
		place.Path, place.Version = source.Path, t.versionOf(source.Object, pc)
	}
	return region, place
}

func (t *Thread) codeRegionAt(pc uint64) codeRegion {
	region, place := t.placeAt(pc)
	counts := &t.diary().mutableCode
	if region.Immutable {
		counts = &t.diary().immutableCode
	}
	return codeRegion{region, counts, counts.number(place)}
}

// versionOf returns the version of a file that is mapped at pc.
func (t *Thread) versionOf(object vm.ObjectID, pc uint64) uint64 {
	p := t.Profiler
	if i := slices.IndexFunc(p.versions, func(f fileVersion) bool { return f.object == object }); i >= 0 {
		return p.versions[i].version
	}
	file := fileVersion{object, newToken(t.Task.Node)}
	p.versions = append(p.versions[max(0, len(p.versions)+1-mostVersions):], file)
	p.unnamed = append(p.unnamed, naming{fileVersion: file, pc: pc})
	return file.version
}

// A naming sends the symbols of a file that can change.
type naming struct {
	fileVersion
	pc      uint64
	table   uint64
	symbols debug.Symbols
}

func (p *Profiler) hasUnnamed() bool { return p != nil && len(p.unnamed) > 0 }

// NameCode sends the symbols of the files that the thread has begun to run. It must come before a call, which may unmap them.
// It returns ErrWait or nil: a file whose symbols cannot be read has none.
func (t *Thread) NameCode() error {
	for p := t.Profiler; p.hasUnnamed(); p.unnamed = p.unnamed[1:] {
		m := &p.unnamed[0]
		err := m.sendSymbols(t)
		if err == node.ErrWait {
			return err
		}
		d := t.diary()
		d.batch.Namings = append(d.batch.Namings, event.Naming{Version: m.version, Table: m.table})
		*m = naming{} // frees the symbols
		t.tendDiary()
	}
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
	m.table = id
	return nil
}

func readerOf(t *Thread, source *vm.Source) debug.Reader {
	return func(buf []byte, offset int64) (int, error) { return source.Peek(t.Task, buf, offset) }
}

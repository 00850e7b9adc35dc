package vm

import (
	"strings"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(listMappings{}, []Listed(nil)) }

// Map adds a mapping to a space that no thread has used yet, in place of whatever is there. It takes
// a reference of its own. The range must lie in one arena.
func (s *Space) Map(m Mapping) {
	n := s.memory.node
	a := s.learnArena(arenaNumber(m.Start), n.ID)
	(&edit{Action: Replace}).apply(a, m.retain(n))
}

// Fill writes to private anonymous memory of such a space, whatever its protection.
func (s *Space) Fill(addr uint64, data []byte) {
	for len(data) > 0 {
		a := s.arenaAt(addr)
		a.find(addr).written = true
		n := copy(s.memory.modify(a.pages.own(addr>>pageShift, nil))[addr%PageSize:], data)
		data, addr = data[n:], addr+uint64(n)
	}
}

// OneArena reports whether a range can be given to Map.
func OneArena(start, end uint64) bool {
	return Bottom <= start && start < end && end <= Top && arenaNumber(start) == arenaNumber(end-1)
}

// Size is how many bytes are mapped, as far as this kernel knows.
func (s *Space) Size() (bytes uint64) {
	for _, a := range s.arenas {
		for _, m := range a.mappings {
			bytes += m.End - m.Start
		}
	}
	return bytes
}

// A Listed is a mapping as /proc and a core file need it.
type Listed struct {
	Mapping
	// Resident is how many of its bytes are in memory, with those of a file that have been touched.
	Resident uint64
	// Anonymous is the part of that which is in no file, and Inherited what of that a fork has left shared with other processes.
	// Proportional is Anonymous with each page divided among its sharers.
	Anonymous, Inherited, Proportional uint64
	// ShownStart is Start, but for the first thread's stack: see Totals.
	ShownStart uint64
}

// Blank reports that it is known to hold only zeros.
func (m *Listed) Blank() bool { return m.anonymous() && m.Resident == 0 }

// Own reports whether its bytes may be found in no file.
func (m *Listed) Own() bool {
	return m.Source == nil || m.Source.builtin || m.written || m.Shared && m.Source.unnamed()
}

func (s *Source) unnamed() bool { return strings.HasSuffix(s.Path, " (deleted)") }

// List lists every mapping, at the root. It may return ErrWait.
func (s *Space) List(t *node.Task, round *node.Round) ([]Listed, error) {
	if round.Len() == 0 {
		for _, a := range s.arenas {
			round.Ask(t, a.home(), listMappings{a.pages.id})
		}
	}
	if err := round.Wait(); err != nil {
		return nil, err
	}
	var all []Listed
	for i := range round.Len() {
		answer, _ := round.Answer(i)
		some, _ := answer.([]Listed)
		all = append(all, some...)
	}
	return all, nil
}

// Mappings is List, without the counts.
func (s *Space) Mappings(t *node.Task, round *node.Round) (all []Mapping, _ error) {
	listed, err := s.List(t, round)
	for _, m := range listed {
		all = append(all, m.Mapping)
	}
	return all, err
}

type listMappings struct{ Arena ObjectID }

func (r listMappings) Serve(t *node.Task) (any, error) {
	var all []Listed
	if a := Of(t.Node).arena(r.Arena); a != nil {
		if err := a.callIn(t, everything); err != nil {
			return nil, err
		}
		for _, m := range a.mappings {
			all = append(all, a.listed(m))
		}
	}
	return all, nil
}

func (a *arena) listed(m *Mapping) Listed {
	l := Listed{Mapping: *m.part(m.Start, m.End), ShownStart: a.shownStart(m)}
	for _, p := range a.pages.pages.each(spanOf(m.Start, m.End)) {
		if !p.filled() {
			continue
		}
		sharers := uint64(1)
		if p.frame != nil && p.frame.refs > 1 {
			sharers = uint64(p.frame.refs)
			l.Inherited += PageSize
		}
		l.Anonymous, l.Proportional = l.Anonymous+PageSize, l.Proportional+PageSize/sharers
	}
	l.Resident = l.Anonymous + uint64(a.touched.countIn(spanOf(m.Start, m.End)))*PageSize
	if m.entered && m.isCode() || m.populated() {
		l.Resident = m.End - m.Start
	}
	if m.anonymous() { // locked pages count before they are made
		l.Anonymous, l.Proportional = l.Resident, l.Proportional+l.Resident-l.Anonymous
	}
	return l
}

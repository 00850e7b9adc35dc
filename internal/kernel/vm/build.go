package vm

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(listMappings{}, []Mapping(nil)) }

// Map adds a mapping to a space that no thread has used yet, in place of whatever is there. It takes
// a reference of its own. The range must lie in one arena.
func (s *Space) Map(m Mapping) {
	n := s.memory.node
	a := s.learnArena(m.Start>>arenaShift, n.ID)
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
	return Bottom <= start && start < end && end <= Top && start>>arenaShift == (end-1)>>arenaShift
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

// Mappings lists every mapping, at the root, for /proc. It may return ErrWait.
func (s *Space) Mappings(t *node.Task, round *node.Round) ([]Mapping, error) {
	if round.Len() == 0 {
		for _, a := range s.arenas {
			round.Ask(t, a.home(), listMappings{a.pages.id})
		}
	}
	if err := round.Wait(); err != nil {
		return nil, err
	}
	var all []Mapping
	for i := range round.Len() {
		answer, _ := round.Answer(i)
		some, _ := answer.([]Mapping)
		all = append(all, some...)
	}
	return all, nil
}

type listMappings struct{ Arena ObjectID }

func (r listMappings) Serve(t *node.Task) (any, error) {
	var all []Mapping
	if a := Of(t.Node).arena(r.Arena); a != nil {
		if err := a.callIn(t, everything); err != nil {
			return nil, err
		}
		for _, m := range a.mappings {
			all = append(all, *m.part(m.Start, m.End))
		}
	}
	return all, nil
}

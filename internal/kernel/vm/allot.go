package vm

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A kernel that has no room for a mapping gets new arenas from the root. An arena keeps its home for good, so once all have
// been given out, the root asks the homes what they have free, and the mapping is made through them.

func init() { codec.Register((*allotArenas)(nil), askRoom{}, freeRoom{}) }

// firstFreeArena leaves the low addresses to programs that ask for them by name, as Go's heap does.
const firstFreeArena = 32

func arenasFor(size uint64) uint64 { return (size + arenaSize - 1) >> arenaShift }

// allotArenas answers with an arenaGrant that makes room for a mapping, or ENOMEM.
type allotArenas struct {
	Space node.Name
	Size  uint64

	search node.Round
}

func (r *allotArenas) Serve(t *node.Task) (any, error) {
	s := Of(t.Node).spaces[r.Space]
	if r.search.Len() == 0 {
		if grant, found := s.newArenas(r.Size, t.From); found {
			grant.Install(t.Node)
			return grant, nil
		}
	}
	start, err := s.searchRoom(t, &r.search, r.Size)
	if err != nil {
		return nil, err
	}
	return arenaGrant{Instead: start}, nil
}

func (s *Space) newArenas(size uint64, home node.ID) (_ arenaGrant, found bool) {
	if start := s.roomInSv39(size); start != 0 {
		return arenaGrant{Instead: start}, true
	}
	first, found := s.freeArenas(size)
	grant := arenaGrant{Space: s.name, First: first, Count: arenasFor(size), Home: home}
	if size > largestGap {
		grant.Instead = first << arenaShift
	}
	return grant, found
}

// freeArenas returns the first of enough arenas in a row that have no home yet, at the root.
func (s *Space) freeArenas(size uint64) (first uint64, found bool) {
	return s.runOfArenas(size, func(*arena) bool { return true })
}

func (s *Space) runOfArenas(size uint64, taken func(*arena) bool) (first uint64, found bool) {
	first, count := uint64(firstFreeArena), arenasFor(size)
	for _, a := range s.arenas {
		if a.number >= first && a.number < first+count && taken(a) {
			first = a.number + 1
		}
	}
	return first, first+count <= Top>>arenaShift
}

// searchRoom, at the root, returns the start of a range that was free when its homes were asked, or ENOMEM or ErrWait.
func (s *Space) searchRoom(t *node.Task, round *node.Round, size uint64) (uint64, error) {
	var homes node.Set
	for _, a := range s.arenas {
		homes.Add(a.home())
	}
	if err := round.AskAll(t, homes, askRoom{s.name, size}); err != nil {
		return 0, err
	}
	gap, inUse := uint64(0), map[uint64]bool{}
	for i := range round.Len() {
		answer, _ := round.Answer(i)
		room := answer.(freeRoom)
		gap = cmp.Or(gap, room.Gap)
		for _, number := range room.InUse {
			inUse[number] = true
		}
	}
	if gap != 0 {
		return gap, nil
	}
	if first, found := s.runOfArenas(size, func(a *arena) bool { return inUse[a.number] }); found {
		return first << arenaShift, nil
	}
	return 0, abi.ENOMEM
}

type askRoom struct {
	Space node.Name
	Size  uint64
}

// freeRoom has what Space.Room says at a kernel, and the numbers of its arenas that have any mapping.
type freeRoom struct {
	Gap   uint64
	InUse []uint64
}

func (r askRoom) Serve(t *node.Task) (any, error) {
	s := Of(t.Node).spaces[r.Space]
	room := freeRoom{Gap: s.Room(r.Size)}
	for _, a := range s.arenas {
		if a.pages.atHome() && len(a.mappings) > 0 {
			room.InUse = append(room.InUse, a.number)
		}
	}
	return room, nil
}

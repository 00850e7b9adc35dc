package vm

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// A file may be sealed against writing only if no mapping could store to it. Mappings are not counted, so every kernel
// watches its arenas for one (fs/stores.go). But a mapping is in no arena while mmap is making it, or while mremap carries
// it from one to another. The search waits for both.
//
// Invariant: a mapping that exists when the last kernel stops watching has been in an arena while that was watched.

func init() { codec.Register(mappingMade{}, passSpace{}) }

// makings counts, at a file's home, the calls of mmap that have been given its Source and have not ended.
type makings struct {
	count int
	ended node.Queue
}

// ExpectMapping goes with a Source of o that says Expected.
func (o *Object) ExpectMapping() {
	m := o.memory
	if m.making[o.id] == nil {
		m.making[o.id] = new(makings)
	}
	m.making[o.id].count++
}

// Made must be called once for a Source that came from a file, when the mapping is in its arenas or has been given up.
func (s *Source) Made(n *node.Node) {
	if s.Expected {
		n.Post(s.Object.home, mappingMade{s.Object})
	}
}

type mappingMade struct{ Object ObjectID }

func (r mappingMade) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	making := m.making[r.Object]
	if making.count--; making.count == 0 {
		making.ended.WakeAll()
		delete(m.making, r.Object)
	}
	return nil, nil
}

// AwaitMappings returns ErrWait until every mapping that was expected has been made.
func (m *Memory) AwaitMappings(t *node.Task, file ObjectID) error {
	if making := m.making[file]; making != nil {
		return making.ended.Wait(t)
	}
	return nil
}

// FollowMappings adds a request to a round for each space whose root, this kernel, may be carrying mappings between arenas.
// It is answered once they have arrived.
func (m *Memory) FollowMappings(t *node.Task, round *node.Round) {
	for _, name := range m.spaceNames() {
		if m.spaces[name].members.Busy() {
			round.Ask(t, m.node.ID, passSpace{name})
		}
	}
}

type passSpace struct{ Space node.Name }

func (r passSpace) Serve(t *node.Task) (any, error) {
	if s := Of(t.Node).spaces[r.Space]; s != nil {
		return nil, s.members.Pass(t)
	}
	return nil, nil
}

func (m *Memory) spaceNames() []node.Name {
	return slices.SortedFunc(maps.Keys(m.spaces), func(a, b node.Name) int {
		return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.Serial, b.Serial))
	})
}

// mayStore reports whether a file could be stored to through the mapping, if need be after an mprotect.
func (m *Mapping) mayStore() bool { return m.movesTimes() && m.Source.Denied&riscv.Write == 0 }

// WatchMappings begins to look out for a mapping through which a file could be stored to.
func (m *Memory) WatchMappings(file ObjectID) { m.sought[file] = m.mayStoreTo(file) }

// SawMapping ends that, and reports whether this kernel has been home to one since.
func (m *Memory) SawMapping(file ObjectID) bool {
	defer delete(m.sought, file)
	return m.sought[file]
}

// noteMapping is told of each shared mapping that is made, copied by a fork or brought here.
func (a *arena) noteMapping(m *Mapping) {
	if sought := a.pages.memory.sought; m.mayStore() && a.pages.atHome() {
		if _, watched := sought[m.Source.Object]; watched {
			sought[m.Source.Object] = true
		}
	}
}

func (m *Memory) mayStoreTo(file ObjectID) bool {
	stores := func(mapping *Mapping) bool { return mapping.mayStore() && mapping.Source.Object == file }
	for _, name := range m.spaceNames() {
		for _, a := range m.spaces[name].arenas {
			m.node.Ticks += uint64(len(a.mappings))
			if a.pages.atHome() && slices.ContainsFunc(a.mappings, stores) {
				return true
			}
		}
	}
	return false
}

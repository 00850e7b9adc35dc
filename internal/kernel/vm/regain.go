package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(regain{}) }

// Regain begins to bring back all that other kernels hold of the arenas that are homed here. It is for when the
// threads have come home, which would otherwise wait for each page that they had left behind, or that another kernel had read.
func (s *Space) Regain() {
	for _, a := range s.arenas {
		if a.pages.atHome() {
			s.memory.node.Spawn(regain{a.pages.id})
		}
	}
}

// mostRegainedFrom is more than a short trial takes away. Beyond that, most pages are the heaps of threads that have worked there
// for long, and may have ended. To fetch those would keep the home, which all others wait for, busy for a second.
const mostRegainedFrom = 1024

// RegainFrom is Regain for what one kernel alone has, if that is little, and holds up nobody else. It asks for each page as a guess would.
func (s *Space) RegainFrom(deserted node.ID) {
	var wanted []pageKey
	for _, a := range s.arenas {
		if !a.pages.atHome() || a.pages.lines == 0 {
			continue
		}
		for index, p := range a.pages.pages.each(everything) {
			if p.line == nil || !slices.Equal(p.line.Holders(), node.Set{deserted}) {
				continue
			}
			if len(wanted) == mostRegainedFrom {
				return
			}
			wanted = append(wanted, pageKey{a.pages.id, index})
		}
	}
	var b batch
	for _, key := range wanted {
		b.add(key.Object.home, acquire{Page: key, Write: true, Guess: true})
		s.memory.object(key.Object).pages.at(key.Index).forgetHints()
	}
	b.start(s.memory.node)
}

// regain recalls a whole arena, as mremap does a range, and changes nothing.
type regain struct{ Arena ObjectID }

func (r regain) Serve(t *node.Task) (any, error) {
	a := Of(t.Node).arena(r.Arena)
	if a == nil {
		return nil, nil
	}
	if err := a.lockToChange(t); err != nil {
		return nil, err
	}
	if err := a.callIn(t, everything); err != nil {
		return nil, err
	}
	whole := spanOf(a.number<<arenaShift, a.end())
	if err := a.reclaim(t, recallRange{Object: r.Arena, Spans: [2]span{whole}, Pages: returnPages, Mappings: true}, span{}); err != nil {
		return nil, err
	}
	for _, m := range a.mappings {
		m.holders = nil
	}
	for _, p := range a.pages.pages.each(whole) {
		p.forgetHints()
	}
	if view := a.pages.space.view; view != nil {
		view.Calm()
	}
	a.pages.line.Unlock(t)
	return nil, nil
}

package vm

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(planGrowth{}, (*Mapping)(nil), fetchGrown{}, (*growing)(nil)) }

// guardGap is how far a mapping that grows down stays from one that can be accessed, as in Linux.
const guardGap = 256 * PageSize

// GrowthLimits bound the Length of a mapping that grows, and the size of its Space.
type GrowthLimits struct{ Length, Space uint64 }

// A Growth extends a mapping that is marked GrowsDown to an address at which a thread has faulted.
type Growth struct {
	measure, plan node.Ask
	change        Change
}

// Step returns nil if the access should be tried again, ErrUnmapped if the mapping would pass a limit or there
// is none, or ErrWait.
func (g *Growth) Step(t *node.Task, s *Space, addr uint64, limit GrowthLimits) error {
	if addr < Bottom || addr >= Top {
		return ErrUnmapped
	}
	a, err := s.reach(t, addr, false)
	if err != nil {
		return err
	}
	added, err := node.Do[*Mapping](t, &g.plan, a.home(), planGrowth{a.pages.id, RoundDown(addr), limit})
	if err != nil || added == nil {
		return err
	}
	if limit.Space != abi.RLIM_INFINITY {
		if used, err := s.Measure(t, &g.measure, 0, 0); err != nil {
			return err
		} else if used.All.Size+added.End-added.Start > limit.Space {
			return ErrUnmapped
		}
	}
	g.change.Action, g.change.Mapping = Fill, *added
	switch _, err := g.change.Step(t, s); err {
	case nil, abi.EEXIST: // another thread has been quicker
		return nil
	case node.ErrWait:
		return err
	}
	return ErrUnmapped
}

// planGrowth answers with the Mapping to add, or with none if the address has been mapped meanwhile.
type planGrowth struct {
	Arena ObjectID
	Addr  uint64
	Limit GrowthLimits
}

func (r planGrowth) Serve(t *node.Task) (any, error) {
	a := Of(t.Node).arena(r.Arena)
	if err := a.callIn(t, everything); err != nil {
		return nil, err
	}
	i := a.search(r.Addr)
	if i == len(a.mappings) {
		return nil, ErrUnmapped
	}
	above := a.mappings[i]
	switch {
	case above.Start <= r.Addr:
		return nil, nil
	case above.Marks&GrowsDown == 0 || above.End-r.Addr > r.Limit.Length:
		return nil, ErrUnmapped
	case i > 0 && a.mappings[i-1].Prot != 0 && a.mappings[i-1].Marks&GrowsDown == 0 && r.Addr-a.mappings[i-1].End < guardGap:
		return nil, ErrUnmapped
	}
	return &Mapping{Start: r.Addr, End: above.Start, Prot: above.Prot, Marks: above.Marks}, nil
}

// A Grower says how long a thread's mappings may grow. It returns ErrUnmapped if none can, and may return ErrWait.
type Grower interface {
	GrowthLimit() (GrowthLimits, error)
}

// grow is for an address at which a call or a signal has found nothing mapped. It returns ErrWait, after which the
// next step finds the mapping, or ErrUnmapped.
func (x *Accessor) grow(addr uint64) error {
	a := x.Space.arenaAt(addr)
	if x.Grower == nil || a == nil {
		return ErrUnmapped
	}
	limit, err := x.Grower.GrowthLimit()
	if err != nil {
		return err
	}
	return x.task.Fetch(a.home(), fetchGrown{a.pages.id, RoundDown(addr), limit})
}

// fetchGrown is fetchMapping after a Growth.
type fetchGrown planGrowth

func (r fetchGrown) Serve(t *node.Task) (any, error) { return t.Become(&growing{fetchGrown: r}) }

type growing struct {
	fetchGrown
	growth Growth
}

func (r *growing) Serve(t *node.Task) (any, error) {
	space := Of(t.Node).arena(r.Arena).pages.space
	if err := r.growth.Step(t, space, r.Addr, r.Limit); err != nil || t.From == t.Node.ID {
		return nil, err
	}
	return t.Become(fetchMapping{Arena: r.Arena, Addr: r.Addr})
}

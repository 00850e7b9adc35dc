package vm

import (
	"slices"
	"sort"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// "Nothing is mapped there" is a grant too, for programs that fault on purpose. A kernel that has been
// refused a mapping is told the holes around it, and from then on keeps as holes what is unmapped under it.
// The price is a recall when something is mapped nearby, so that ends when the holes go unused.
//
// Invariant: a hole that a kernel knows lies in a vacancy that lists it, and nothing is mapped in the hole
// until the vacancy has been recalled.

func init() { codec.Register(holeGrant{}, recallHoles{}, holesUnused{}) }

// A vacancy is a run of blocks in which some kernels may know holes.
type vacancy struct {
	pages   span
	holders node.Set
}

// vacancies is what an arena keeps of this.
type vacancies struct {
	// At the home: the runs, which do not touch, and the kernels that have a use for holes.
	listed  []vacancy
	probers node.Set
	// Elsewhere: the holes, in order and apart, and how many recalls there have been since one was used.
	holes []span
	idle  int
}

const (
	blockPages = 512
	// mostHoles bounds both lists. Beyond it, kernels ask the home as if there were no such grants.
	mostHoles = 1024
	// A kernel that lags may see one recall more before it gets to use its holes.
	mostIdle = 2
)

func (s span) blocks() span {
	return span{s.First &^ (blockPages - 1), (s.End + blockPages - 1) &^ (blockPages - 1)}
}

func (s span) overlaps(other span) bool { return max(s.First, other.First) < min(s.End, other.End) }

// list notes that some kernels may know holes within s.
func (v *vacancies) list(s span, holders node.Set) {
	joined := vacancy{s.blocks(), slices.Clone(holders)}
	v.listed = slices.DeleteFunc(v.listed, func(other vacancy) bool {
		if other.pages.End < joined.pages.First || joined.pages.End < other.pages.First {
			return false
		}
		joined.pages = span{min(joined.pages.First, other.pages.First), max(joined.pages.End, other.pages.End)}
		joined.holders.AddAll(other.holders)
		return true
	})
	v.listed = append(v.listed, joined)
}

// search returns the place of the first hole that ends after a page.
func (v *vacancies) search(index uint64) int {
	return sort.Search(len(v.holes), func(i int) bool { return v.holes[i].End > index })
}

func (v *vacancies) learn(hole span) {
	first := v.search(hole.First)
	last := first
	for ; last < len(v.holes) && v.holes[last].overlaps(hole); last++ {
		hole = span{min(hole.First, v.holes[last].First), max(hole.End, v.holes[last].End)}
	}
	if last > first || len(v.holes) < mostHoles {
		v.holes = slices.Replace(v.holes, first, last, hole)
	}
}

// use reports whether a page is known to be unmapped.
func (v *vacancies) use(index uint64) bool {
	i := v.search(index)
	if i == len(v.holes) || !v.holes[i].has(index) {
		return false
	}
	v.idle = 0
	return true
}

// grantHoles tells a kernel that is being refused a mapping the holes of that block.
// It is for a task that has passed the line.
func (a *arena) grantHoles(to node.ID, addr uint64) {
	if len(a.vacancies.listed) >= mostHoles || !a.node().Switches.Use(tuning.Vacancies) {
		return
	}
	block := spanOf(addr, addr+1).blocks()
	grant, from := holeGrant{Arena: a.pages.id}, block.First
	for _, m := range a.within(block.First<<pageShift, block.End<<pageShift) {
		if from < m.Start>>pageShift {
			grant.Holes = append(grant.Holes, span{from, m.Start >> pageShift})
		}
		from = m.End >> pageShift
	}
	if from < block.End {
		grant.Holes = append(grant.Holes, span{from, block.End})
	}
	a.vacancies.probers.Add(to)
	a.vacancies.list(block, node.Set{to})
	a.node().Tell(to, grant)
}

type holeGrant struct {
	Arena ObjectID
	Holes []span
}

func (g holeGrant) Deliver(n *node.Node, _ node.ID) {
	if a := Of(n).arena(g.Arena); a != nil {
		for _, hole := range g.Holes {
			a.vacancies.learn(hole)
		}
		a.vacancies.idle = 0 // the refusal stands for a use
	}
}

// wanted reports whether the holders of a range that is being unmapped are to keep it as a hole.
func (v *vacancies) wanted(holders node.Set) bool {
	return len(v.listed) < mostHoles && slices.ContainsFunc(holders, v.probers.Has)
}

// occupy returns nil once no kernel knows a hole in s. t must have its turn.
func (a *arena) occupy(t *node.Task, s span) error {
	v := &a.vacancies
	for {
		i := slices.IndexFunc(v.listed, func(listed vacancy) bool { return listed.pages.overlaps(s) })
		if i < 0 {
			return nil
		}
		if err := a.pages.line.Recall(t, v.listed[i].holders, recallHoles{a.pages.id, v.listed[i].pages}); err != nil {
			return err
		}
		v.listed = slices.Delete(v.listed, i, i+1)
	}
}

type recallHoles struct {
	Arena ObjectID
	Pages span
}

func (r recallHoles) Serve(t *node.Task) (any, error) {
	a := Of(t.Node).arena(r.Arena)
	if a == nil {
		return nil, nil
	}
	v := &a.vacancies
	if !failpoint.On(failpoint.KeepRecalledHole) {
		v.holes = slices.DeleteFunc(v.holes, r.Pages.overlaps)
	}
	if v.idle++; v.idle > mostIdle {
		return holesUnused{r.Arena, t.Node.ID}, nil
	}
	return nil, nil
}

type holesUnused struct {
	Arena ObjectID
	By    node.ID
}

func (u holesUnused) Install(n *node.Node) {
	if a := Of(n).arena(u.Arena); a != nil {
		a.vacancies.probers.Remove(u.By)
	}
}

package cores

import "rookery/internal/tuning"

// When kernels are paced by timers (machine.Hints), hundreds of loops wake all the time, many of them by a keeper's mail. On a full
// host Linux looks for no idle core, and leaves them in long queues, also on the keepers' cores. Every round trip passes two keepers,
// so threads fall behind, are hurried, and wake the loops still more often. Two things prevent that (journal/day-beside-builds.md).
//
// A paced instance gives way to the keepers. It takes privilege to raise a priority, so it lowers its own, for good. And while the
// host is full, it keeps its loop on a few cores, so that each few have as many as the next. Among those Linux does find one that
// is idle, so the last computations of a build have their cores to themselves. While none is idle, it keeps to one (occupancy.go).
//
// A long computation stops for each of its kernel's windows. If the loop then queued on another core, the turn's would stand idle.
// So a loop that is bound goes with its turn (journal/filling-the-cores.md).

const (
	// mannersMemory is how long an instance goes on as if it were paced, or the host full, so that it changes its threads seldom.
	mannersMemory = 2 * second
	// A loop stays with a turn that it has given up for turnMemory, since most computations stop only for a round trip.
	turnMemory = 20 * millisecond
	// A host is full from fullHost of its cores' time on.
	fullHost = 0.5
	// With fewer than leastLoopsOnCore for each core, to deal them out is too coarse.
	leastLoopsOnCore = 4
	// neighbourhood is how many cores share their loops.
	neighbourhood = 4
)

// Manners decide how a kernel's own instance sets its threads.
type Manners struct {
	Switches  *tuning.Board
	ManyHosts bool
	// Cores is how many the host has. Place says how many of its kernels come before this one, and how many it has in all.
	Cores int
	Place func() (before, all int)

	paced, crowded lasting
	isNicer        bool
	// It has been paced since pacedAt. See restraint.go for isCold.
	pacedAt int64
	isCold  bool
	// The loop has been dealt to the core home, which is Any unless it is crowded.
	home int
	// claimedAt is when it last wanted a turn.
	claimedAt int64
	lateness  int64
	isPinned  bool
}

// A Situation is what an instance knows whenever its loop has woken.
type Situation struct {
	Now int64
	// Paced is its kernel's hint, and HasKeepers says that the chip has any.
	Paced, HasKeepers bool
	Load              Load
	// Claims says that it wants a turn, and Turn is the core of its last.
	Claims bool
	Turn   int
	// AllTaken is the arbiter's word.
	AllTaken bool
}

// A Conduct is how its threads are to be set.
type Conduct struct {
	// Patient says that its loop takes no core from a thread that is running. Nicer, once it is set, stays so.
	Patient, Nicer bool
	Cores          Range
}

// Decide returns the conduct from now on.
func (m *Manners) Decide(s Situation) Conduct {
	m.lateness = s.Load.Lateness
	if m.paced.update(s.Paced, s.Now) {
		m.pacedAt = s.Now
	}
	m.isNicer = m.isNicer || s.Paced && s.HasKeepers && m.Switches.Use(tuning.NicerLoops)
	if m.crowded.update(s.Paced && s.Load.Busy >= fullHost && m.Switches.Use(tuning.BoundLoops), s.Now) {
		m.home = m.deal()
	}
	m.isCold = m.paced.holds && s.Now < m.pacedAt+coldTime && m.home != Any
	if s.AllTaken != m.isPinned {
		m.isPinned = s.AllTaken && m.Switches.Use(tuning.PinnedLoops)
	}
	if s.Claims {
		m.claimedAt = s.Now
	}
	return Conduct{m.paced.holds, m.isNicer, m.coresBeside(s.Turn, s.Now)}
}

// deal gives a host's cores out to its kernels in turn. Neighbours often have like loads, so they go to different neighbourhoods.
func (m *Manners) deal() int {
	before, all := m.Place()
	if !m.crowded.holds || all < leastLoopsOnCore*m.Cores {
		return Any
	}
	var order []int
	for place := range neighbourhood {
		for core := 1 + place; core <= m.Cores; core += neighbourhood {
			order = append(order, core)
		}
	}
	return order[before%m.Cores]
}

// coresBeside is where the loop belongs, if its kernel's last turn was on a core.
func (m *Manners) coresBeside(turn int, now int64) Range {
	switch {
	case m.home == Any:
		return Range{}
	case turn != Any && now < m.claimedAt+turnMemory && m.Switches.Use(tuning.LoopsFollowTurns):
		return Only(turn)
	case m.isPinned:
		return Only(m.home)
	}
	first := m.home - (m.home-1)%neighbourhood
	return Range{first, first + neighbourhood - 1}
}

// lasting is a condition that holds until mannersMemory after it was last seen.
type lasting struct {
	holds bool
	until int64
}

func (l *lasting) update(seen bool, now int64) (changed bool) {
	if seen {
		l.until = now + mannersMemory
	}
	held := l.holds
	l.holds = now < l.until
	return l.holds != held
}

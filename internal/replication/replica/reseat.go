package replica

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"rookery/internal/failpoint"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wal"
)

// When the hosts change, seats move. To Raft that is a restart somewhere else, with an empty disk (join.go).
// spec/seats is the model. The rules are:
//   - Every frame between instances has its sender's version of the Layout, and counts only for a Node with the same. So
//     once a seat's new holder has been admitted, the old one has no majority to talk to.
//   - The files of a seat are named for its tenure. So a seat that comes back to an instance never finds an old disk.
//   - A lost host's seats begin with a disk that is known to be bad. Census.Permits keeps those a minority, also if a seat that has not voted
//     since its process began has an old disk. So a removal never does what a recovery would refuse (absent.go). spec/recovery checks that, with -removals.
//   - A planned move must not use up the one bad disk that a group can bear. So the seat is first vacated, and keeps its
//     disk and its vote. Only when the others are seen to hold all that is committed does it move, and then its empty disk lacks nothing.

// SetLayout takes a later version of the Layout, in which this instance is still on its host.
func (n *Node) SetLayout(l Layout) {
	old := n.cfg.Layout
	if l.Version() <= old.Version() {
		return
	}
	defer n.catch()
	n.now, n.cfg.Layout.placement = n.cfg.Host.Now(), l.placement // engines read the rest
	n.majority.witnesses.list()
	if n.failure != nil {
		return
	}
	for _, g := range slices.Clone(n.groups) {
		if l.bySeat(g.kernel)[g.seat] != n.cfg.ID || l.tenure(g.kernel, g.seat) != old.tenure(g.kernel, g.seat) {
			g.leave()
			g.vacateBerth()
			diskio.Must(g.store.Log.File.Close())
			n.groups, n.byKernel[g.kernel] = slices.DeleteFunc(n.groups, func(other *group) bool { return other == g }), nil
		} else {
			g.reseat(old)
		}
	}
	n.openSeats(old.Version() + 1)
}

// openSeats opens the groups that the Layout gives this instance, and removes the files of any others. No process has held
// a seat here whose tenure began with version unheld or later, unless that is zero.
func (n *Node) openSeats(unheld int) {
	l := n.cfg.Layout
	var hasFiles map[string]bool // which would show that the host has forgotten a version, and cannot tell what is new
	if l.Version() > 0 {
		hasFiles = n.removeOldTenures()
	}
	for kernel := range l.Kernels {
		seats := l.bySeat(kernel)
		if seat := slices.Index(seats, n.cfg.ID); seat >= 0 && n.byKernel[kernel] == nil {
			t := l.tenure(kernel, seat)
			covered := t.covered && !failpoint.On(failpoint.DrainedSeatsAreLost)
			if failpoint.On(failpoint.LostSeatsAreGood) {
				covered = true
			}
			g := newGroup(n, kernel, seats, seat, covered && unheld > 0 && t.since >= unheld && !hasFiles[l.seatPrefix(kernel, seat)])
			n.groups, n.byKernel[kernel] = append(n.groups, g), g
			g.vacateIfPlanned()
		}
	}
}

// seatPrefix starts the names of the files of a seat's present tenure.
func (l Layout) seatPrefix(kernel, seat int) string {
	if since := l.tenure(kernel, seat).since; since > 0 {
		return fmt.Sprintf("k%d@%d.", kernel, since)
	}
	return wal.StorePrefix(kernel)
}

// HasMoved reports whether a file is of a seat that did not begin where it is.
func HasMoved(name string) bool { return strings.Contains(prefixOf(name), "@") }

func prefixOf(name string) string { return name[:strings.Index(name, ".")+1] }

// removeOldTenures loses nothing: a seat leaves an instance that lives only once the others hold all that it has.
// It returns the prefixes of the files that there were.
func (n *Node) removeOldTenures() (found map[string]bool) {
	l, present, found := n.cfg.Layout, map[string]bool{}, map[string]bool{}
	for kernel := range l.Kernels {
		if seat := slices.Index(l.bySeat(kernel), n.cfg.ID); seat >= 0 {
			present[l.seatPrefix(kernel, seat)] = true
		}
	}
	names, err := n.cfg.Disk.List()
	diskio.Must(err)
	for _, name := range names {
		found[prefixOf(name)] = true
		if strings.HasPrefix(name, "k") && !present[prefixOf(name)] {
			diskio.Must(n.cfg.Disk.Remove(name))
		}
	}
	return found
}

// reseat follows a change in which this seat stays where it is.
func (g *group) reseat(old Layout) {
	l := g.n.cfg.Layout
	g.drain()
	g.seats, g.stepAt, g.round.order = l.bySeat(g.kernel), 0, order{} // a recovery must not count a former holder's report
	g.join = join{due: g.n.now}
	if g.vacateIfPlanned(); g.lead != nil {
		g.lead.tracker.listBackups()
		g.lead.saver.room.countSeats(g)
	}
	g.berth.room.countSeats(g)
	for seat := range g.seats {
		switch gone := l.vacant(g.kernel, seat) || l.tenure(g.kernel, seat) != old.tenure(g.kernel, seat); {
		case !gone || g.raft == nil:
		case g.lead != nil:
			g.lead.tracker.down(g.seats[seat])
		case g.leaderID == 0 || seatOf(g.leaderID) == seat:
			g.loseLeader(reseated)
		}
	}
	if g.lead != nil && l.Planning() {
		g.lead.tracker.changing = g.store.Log.Last().Index + 1 // see covers
		_ = g.toRaft().Propose(nil)                            // only a seat that does not lead drops a proposal
	}
}

// vacateIfPlanned makes the seat silent, which to Raft is a cut. It keeps its id: if another seat is lost and the plan is
// given up, there is no quorum that could admit a new one.
func (g *group) vacateIfPlanned() {
	g.vacant = g.n.cfg.Layout.vacant(g.kernel, g.seat)
	if !g.vacant {
		return
	}
	led := g.lead != nil
	g.resign()
	g.store.Flush()
	g.dropFetch()
	if led { // to Raft this is a restart that forgets neither term nor vote
		g.leaderID = 0
		g.startRaft()
	}
}

// covers reports whether all that is committed, and ever will be in this version, is on every seat but the vacant ones.
// The entry at t.changing was proposed in this version, in which those acknowledge nothing.
func (t *tracker) covers() bool {
	g, l := t.g, t.n.cfg.Layout
	if !l.Planning() || min(g.commit, g.store.Written()) < t.changing || len(g.members.outgoing) > 0 {
		return false
	}
	if surplus, lacking := g.misfits(); surplus != nil || lacking != nil {
		return false
	}
	return !slices.ContainsFunc(t.backups, func(b *backup) bool {
		return !l.vacant(g.kernel, b.seat) && (b.match < max(t.changing, g.members.index) || !g.members.votes(b.id))
	})
}

// Seating is what a Node tells of its seats, for those who change the hosts.
type Seating struct {
	Version int `json:"version,omitempty"`
	// Sound lists the kernels for which its disk has all that the seat has acknowledged, and Covered those that it leads
	// and whose vacant seats may move.
	Sound   []int `json:"sound,omitempty"`
	Covered []int `json:"covered,omitempty"`
	// Unproven lists those of the Sound for which this process has no vote yet. Their disks may be old copies.
	Unproven []int `json:"unproven,omitempty"`
	// Behind lists those whose seats have yet to catch up, and LacksRoom says that one of them finds no room for that.
	Behind    []int `json:"behind,omitempty"`
	LacksRoom bool  `json:"lacks_room,omitempty"`
	// Room is how much its seats could still copy, if some are not Sound.
	Room int64 `json:"room,omitempty"`
	// Stayers has, by host, the name under which the other seats of those are held, or none if they differ.
	Stayers map[int]MemoName `json:"stayers,omitempty"`
	// Sizes has, for each kernel that it leads, the bytes that a new seat would copy.
	Sizes map[int]int64 `json:"sizes,omitempty"`
	// Held has the bytes of each seat, on a chip with no keepers. Unlike Sizes, it lasts while they have no leaders.
	Held map[int]int64 `json:"held,omitempty"`
}

func (n *Node) seating() Seating {
	s := Seating{Version: n.cfg.Layout.Version(), Sizes: map[int]int64{}, Held: map[int]int64{}}
	for _, g := range n.groups {
		if g.lead != nil {
			s.Sizes[g.kernel] = g.lead.seatSize()
		}
		if g.store.Doubt == "" && !g.store.HasRotted() && g.chunkTrouble() == "" && !n.journal.Spoilt() {
			s.Sound = append(s.Sound, g.kernel)
			if !g.mayVote() || !g.members.votes(g.id) {
				s.Unproven = append(s.Unproven, g.kernel)
			}
		}
		if log := g.store.Log; n.cfg.Layout.Keepers() == 0 {
			s.Held[g.kernel] = log.Size + log.Base.Size + log.Base.ChunkBytes
		}
		if g.isBehind() || len(n.touched) > 0 {
			s.Behind, s.LacksRoom = append(s.Behind, g.kernel), s.LacksRoom || g.lacksRoom()
		}
		if g.lead != nil && g.lead.tracker.covers() {
			s.Covered = append(s.Covered, g.kernel)
			for _, id := range g.members.voters {
				if l := n.cfg.Layout; !l.vacant(g.kernel, seatOf(id)) { // as phantoms are
					s.noteStayer(l.HostOf(g.seats[seatOf(id)]), memoOf(holderOf(id)))
				}
			}
		}
	}
	if s.Room = math.MaxInt64; n.cfg.Room != nil && len(s.Sound) < len(n.groups) {
		s.Room = n.cfg.Room.Free() - n.cfg.LogSpace/2 - n.cfg.LogSpace/8 // as a fetch of chunks claims it
	}
	return s
}

func (s *Seating) noteStayer(host int, name MemoName) {
	if s.Stayers == nil {
		s.Stayers = map[int]MemoName{}
	}
	if other, noted := s.Stayers[host]; noted && other != name {
		name = 0
	}
	s.Stayers[host] = name
}

// A Census has the Status of each instance that answered.
type Census map[int]Status

// Finish returns the change that ends a plan. It names the memo under which each host's seats have covered those that move, so that
// no other that claims to be that host can recover with these. For a host that has had no such seat it takes what it is told.
func (c Census) Finish(l Layout, told func(host int) MemoName) Change {
	var all Seating
	for _, s := range c {
		for host, name := range s.Seating.Stayers {
			all.noteStayer(host, name)
		}
	}
	var names []string
	for host := range l.Apply(Change{Kind: Finish}).everHosts() {
		name, stays := all.Stayers[host]
		if !stays {
			name = told(host)
		}
		names = append(names, fmt.Sprint(name))
	}
	return Change{Kind: Finish, Memos: Memos(strings.Join(names, " "))}
}

// drains reports whether a change plans to take all seats from a host.
func (c Change) drains(host int) bool {
	return c.Kind == PlanRemove && host == c.Host || c.Kind == PlanNarrow && (host == c.Host || host == c.Second)
}

// cramped finds the instances whose seats that are not Sound lack more than there is room for. That shows before any has been offered
// a copy, and while they have no leaders. It matters only where the seats are even in number, which is with no keepers.
func (c Census) cramped(l Layout) map[int]bool {
	cramped := map[int]bool{}
	if l.Keepers() > 0 {
		return cramped
	}
	for id, s := range c {
		var lacks int64
		for kernel, has := range s.Seating.Held {
			if s.Seating.Version == l.Version() && !slices.Contains(s.Seating.Sound, kernel) {
				lacks += c.largestCopy(kernel) - has
			}
		}
		cramped[id] = lacks > max(0, s.Seating.Room)
	}
	return cramped
}

// Permits reports whether a change is allowed, and safe.
func (c Census) Permits(l Layout, change Change) bool {
	if !l.Allows(change) {
		return false
	}
	tells := func(id int) (s Status) {
		if c[id].Seating.Version == l.Version() {
			s = c[id]
		}
		return s
	}
	stranded, isCramped := change.Stranded.seats(), c.cramped(l)
	for kernel := range l.Kernels {
		seats, bad, lost, up, covered, cramped := l.Seats(kernel), 0, 0, 0, false, false
		var unproven []int
		for _, id := range seats {
			s := tells(id)
			covered = covered || slices.Contains(s.Seating.Covered, kernel)
			isStranded := l.isAmong(stranded, kernel, id)
			if s.State == Up || change.drains(l.HostOf(id)) || isStranded || stranded != nil && s.isUpFor(kernel) { // it may be leaving because it has failed
				up++
			}
			if change.Kind == Lose && l.HostOf(id) == change.Host {
				lost++
			} else if !slices.Contains(s.Seating.Sound, kernel) {
				bad, cramped = bad+1, cramped || isCramped[id]
			} else if slices.Contains(s.Seating.Unproven, kernel) && !failpoint.On(failpoint.RemoveOnTrust) {
				unproven = append(unproven, id)
			}
		}
		switch change.Kind {
		case Lose: // otherwise the group's one hope is that the host comes back
			most := len(seats) / 2
			if cramped && !change.Fits { // half of the seats can recover, but make no quorum until one more has a copy
				most = (len(seats) - 1) / 2
			}
			if lost > 0 && (lost+bad > most || !l.bearsAnOldDisk(kernel, lost+bad, unproven)) && !failpoint.On(failpoint.RemoveAnyHost) {
				return false
			}
		case PlanAdd, PlanRemove, PlanLevel, PlanWiden, PlanNarrow:
			if up < len(seats) {
				return false
			}
		case Finish:
			if !covered {
				return false
			}
		}
	}
	return true
}

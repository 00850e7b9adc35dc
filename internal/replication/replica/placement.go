package replica

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// The hosts of a chip change one at a time, and each Change makes the next version of the Layout. Every process that
// applies the same changes gets the same Layout.
//
// Invariants: a change moves a minority of the seats of any group. Seats that were on
// different hosts stay so. Kernels' own instances keep their numbers wherever they go, and keepers never move.

// LeastHosts is how many hosts a chip must have to change them, and must keep.
const LeastHosts = usualSeats

// A Change is one step from a version to the next.
type Change struct {
	Kind ChangeKind `json:"kind"`
	Host int        `json:"host"`
	// Second is for PlanNarrow: another host that is to go, or Host again. For PlanAdd it is one that could come too: see intakes.
	Second int `json:"second,omitempty"`
	// Weights is for PlanAdd and PlanLevel. If there are none, they stay as they are.
	Weights Weights `json:"weights,omitempty"`
	// Stranded is for PlanAdd: see Census.Stranded.
	Stranded SeatList `json:"stranded,omitempty"`
	// Fits is for Lose and PlanAdd. It says that some host was measured to have the room that Census.Needs asks of it.
	Fits bool `json:"fits,omitempty"`
	// Memos is for Finish: see Census.Finish.
	Memos Memos `json:"memos,omitempty"`
}

// Memos lists a MemoName for each host, in decimal and with spaces between. It is text so that Changes can be compared.
type Memos string

// byHost has no name for a host that is not listed.
func (m Memos) byHost() map[int]MemoName {
	names := map[int]MemoName{}
	for host, text := range strings.Fields(string(m)) {
		if name, err := strconv.ParseUint(text, 10, nameBits); err == nil {
			names[host] = MemoName(name)
		}
	}
	return names
}

// ChangeKind says what a Change does. reseat.go says why a planned one takes two steps.
type ChangeKind string

const (
	// Lose moves the seats of a host that has not been heard from.
	Lose ChangeKind = "lose"
	// PlanAdd, PlanRemove and PlanLevel vacate the seats that are to move. The next change is Finish or Cancel.
	// PlanLevel is for no host. It is allowed with new Weights, or when seats are so badly placed that it must be.
	PlanAdd    ChangeKind = "plan-add"
	PlanRemove ChangeKind = "plan-remove"
	PlanLevel  ChangeKind = "plan-level"
	// PlanWiden gives every group five seats. PlanNarrow leaves it three, and none on the hosts that are to go. See resize.go.
	PlanWiden  ChangeKind = "plan-widen"
	PlanNarrow ChangeKind = "plan-narrow"
	Finish     ChangeKind = "finish"
	Cancel     ChangeKind = "cancel"
)

// placement is a Layout that has changed. It is never altered once a Layout has it.
type placement struct {
	version int
	members []bool // by host
	cellOf  []int  // by host: see cells.go
	weights Weights
	// wasLarge says that there have once been manyHosts.
	wasLarge bool
	hostOf   []int      // by kernel, for its own instance
	seats    [][]int    // by kernel
	tenures  [][]tenure // by kernel and seat
	planned  *placement // what Finish would make it, or nil
}

// A tenure is the time for which a seat stays with one instance on one host.
type tenure struct {
	since int // a version
	// covered says that the other seats held all that was committed when it began.
	covered bool
	// lingers says that the tenure before it took part until it began, though a plan ended that.
	lingers bool
	// moves counts the seat's earlier tenures.
	moves int
	// names has the memos under which Finish took each of the group's seats to be held.
	names [maxSeats]MemoName
}

// Version counts the changes that have been made.
func (l Layout) Version() int {
	if l.placement == nil {
		return 0
	}
	return l.placement.version
}

// Planning reports whether seats are vacant, and wait for Finish or Cancel.
func (l Layout) Planning() bool { return l.placement != nil && l.placement.planned != nil }

// IsSettled reports whether no seat is to move unless a host comes, goes or changes.
func (l Layout) IsSettled() bool {
	return !l.Planning() && !l.Allows(Change{Kind: PlanWiden}) && !l.Allows(Change{Kind: PlanLevel})
}

// IsMember reports whether a host has instances.
func (l Layout) IsMember(host int) bool {
	return host >= 0 && host < l.everHosts() && (l.placement == nil || l.placement.members[host])
}

// Members lists the hosts that have instances.
func (l Layout) Members() (hosts []int) {
	for host := range l.everHosts() {
		if l.IsMember(host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// HasSeatsOn reports whether a host keeps any log.
func (l Layout) HasSeatsOn(host int) bool {
	for kernel := range l.Kernels {
		if slices.ContainsFunc(l.Seats(kernel), func(id int) bool { return l.HostOf(id) == host }) {
			return true
		}
	}
	return false
}

// Exists is false for the keepers of a host that is no member.
func (l Layout) Exists(instance int) bool {
	return instance >= 0 && instance < l.Instances() && l.IsMember(l.HostOf(instance))
}

func (l Layout) everHosts() int {
	if l.placement == nil {
		return max(1, l.Hosts)
	}
	return len(l.placement.members)
}

func (l Layout) tenure(kernel, seat int) tenure {
	if l.placement == nil || seat >= len(l.placement.tenures[kernel]) {
		return tenure{}
	}
	return l.placement.tenures[kernel][seat]
}

func (l Layout) vacant(kernel, seat int) bool {
	if !l.Planning() {
		return false
	}
	next := l.placement.planned.tenures[kernel][seat]
	return next != l.tenure(kernel, seat) && !next.lingers
}

// Allows reports whether a change can follow this version at all. Whether it is safe is for a Census to say.
func (l Layout) Allows(c Change) bool {
	members := len(l.Members())
	switch c.Kind {
	case Finish, Cancel:
		return l.Planning()
	case PlanAdd:
		return !l.Planning() && members >= LeastHosts && l.mayTakeIn(c.intakes())
	case PlanLevel:
		reweighs := c.Weights != "" && c.Weights != l.Weights() && l.Keepers() > 0
		return !l.Planning() && (reweighs || l.isBadlyPlaced() && newMover(l.successor(), tenure{since: -1}).level())
	case Lose, PlanRemove:
		return !l.Planning() && members > LeastHosts && l.IsMember(c.Host) && !l.MustNarrow()
	case PlanWiden:
		return !l.Planning() && l.Keepers() > 0 && !l.isWide() && l.Promises() > 1 && members >= wideSeats
	case PlanNarrow:
		return !l.Planning() && l.MustNarrow() && l.IsMember(c.Host) && l.IsMember(c.Second)
	}
	return false
}

// Apply returns the next version. The change must be allowed.
func (l Layout) Apply(c Change) Layout {
	next := l.successor()
	switch c.Kind {
	case Lose:
		newMover(next, tenure{since: next.Version()}).remove(c.Host)
	case PlanAdd:
		next.plan(c).add(c.intakes())
	case PlanRemove:
		next.plan(c).remove(c.Host)
	case PlanLevel:
		next.plan(c).level()
	case PlanWiden:
		next.numberSeats(wideSeats)
		next.plan(c).widen()
	case PlanNarrow:
		next.plan(c).narrow(c.Host, c.Second)
	case Finish:
		next.placement = l.placement.planned
		next = next.withNames(c.Memos.byHost())
	}
	return next
}

// withNames returns a copy in which the tenures that begin with this version have their names.
func (l Layout) withNames(byHost map[int]MemoName) Layout {
	named := l.successor()
	named.placement.version = l.Version()
	for kernel, tenures := range named.placement.tenures {
		for seat := range tenures {
			for other, id := range l.bySeat(kernel) {
				if tenures[seat].since == l.Version() && id != nobody {
					tenures[seat].names[other] = byHost[l.HostOf(id)]
				}
			}
		}
	}
	return named
}

// plan begins what Finish is to make of a new Layout.
func (l Layout) plan(c Change) *mover {
	planned := l.successor()
	planned.placement.weights = cmp.Or(c.Weights, l.Weights())
	l.placement.planned = planned.placement
	return newMover(planned, tenure{since: planned.Version(), covered: true})
}

// successor is a copy with the next version, and nothing planned.
func (l Layout) successor() Layout {
	p := &placement{version: l.Version() + 1, weights: l.Weights(), wasLarge: l.hasBeenLarge()}
	for host := range l.everHosts() {
		p.members, p.cellOf = append(p.members, l.IsMember(host)), append(p.cellOf, l.cellOf(host))
	}
	for kernel := range l.Kernels {
		seats := slices.Clone(l.bySeat(kernel))
		tenures := make([]tenure, len(seats))
		for seat := range seats {
			tenures[seat] = l.tenure(kernel, seat)
		}
		p.hostOf, p.seats, p.tenures = append(p.hostOf, l.HostOf(kernel)), append(p.seats, seats), append(p.tenures, tenures)
	}
	l.placement = p
	return l
}

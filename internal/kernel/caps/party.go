package caps

import (
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A Roamer is a File whose state can be taken to another kernel as it is, together with that of the others in its party.
type Roamer interface {
	// MayLeave reports whether nothing else on this kernel has to do with it, other than polls.
	MayLeave(n *node.Node) bool
	// Leave wakes those polls, and ends the File's part in this kernel's accounts.
	Leave(n *node.Node)
	// Arrive is told the name of its root, which may be new. It reports whether the kernel has room to spare for it.
	Arrive(n *node.Node, root Cap) bool
}

// A Lister is a Roamer that keeps the names of other capabilities: see Description.List.
type Lister interface {
	// Rename is given the new names of those that have come with it, by their old ones.
	Rename(map[Cap]Cap)
}

// A Use is a kind of call, as it counts in the choice of a file's kernel. The higher has the better claim: a poll from
// afar costs the most, and a read little, since bytes can be sent ahead of it.
type Use uint8

// The uses.
const (
	Pouring Use = iota
	Reading
	Writing
	Polling
)

// A User is an Operation that counts so.
type User interface{ Use() Use }

// ReadUse is the Use of a read. From afar, one that asks for a hold takes two round trips, unless bytes are sent ahead of it.
func ReadUse(hold bool) Use {
	if hold {
		return Polling
	}
	return Reading
}

// WriteUse is the Use of a write. A large one makes good use of its message, and is best sent to its reader.
func WriteUse(size int) Use {
	if size >= 32<<10 {
		return Pouring
	}
	return Writing
}

const (
	// A party goes to the kernel that has made so many uses of one kind running, with none as high from its keeper.
	leastClaim = 3
	// It takes contestedClaim if the keeper has made a lower one within the last contestTime.
	contestedClaim = 12
	contestTime    = 50 * node.Millisecond
	// Both double after each stay that saw fewer than worthwhileUses by the keeper.
	worthwhileUses    = 3
	mostMoveDoublings = 5

	severalUsers = -1
)

// A party is the open files that share some state, such as the two ends of a pipe, and so can only move together.
type party struct {
	members []*Description // the roots that are open
	// busy counts the capabilities that were derived from those, and the Files that are being closed.
	busy int
	// lister knows a member by name without having a reference. If it is widelyListed, others do too.
	lister       Cap
	widelyListed bool
	// tethered says that something knows where its state is.
	tethered bool
	// proxy is set while its one member is mapped.
	proxy *Description

	claims      [Polling + 1]claim
	usedAt      int64 // by the keeper
	user        int32 // the one thread that has used it in this stay or brought it, or 0, or severalUsers
	unfruitful  uint8 // so many more uses by the keeper would make this stay worthwhile
	doublings   uint8
	destination claim           // zero unless a move is due
	room        [2]*Description `codec:"-"`
}

type claim struct {
	kernel node.ID
	uses   uint16
}

// Roam lets the files of some new roots go where they are used. They must be Roamers, and the tickets their only references.
func Roam(n *node.Node, tickets ...*Ticket) {
	p := new(party)
	p.members = p.room[:0]
	for _, ticket := range tickets {
		p.admit(n, ticket)
	}
}

// RoamWith is Roam for one that joins the party of a root that is homed and kept here, unless that has been closed or has none.
func RoamWith(n *node.Node, ticket *Ticket, root Cap) {
	if d, err := Find(n, root); err == nil && root.Roams {
		d.object.party.admit(n, ticket)
	}
}

func (p *party) admit(n *node.Node, ticket *Ticket) {
	d := part.Of(n).descriptions.find(ticket.Cap.Serial)
	d.Cap.Roams, d.object.party, p.members = true, p, append(p.members, d)
	ticket.Cap = d.Cap
}

// List says that the capability's name is being kept by a Lister, unless by is zero. So it must stay the same, unless they move together.
func (d *Description) List(by Cap) {
	if p := d.object.party; p != nil && by != (Cap{}) {
		p.lister, p.widelyListed = by, p.widelyListed || p.lister != by && p.lister != Cap{}
	}
}

// Tether keeps the file on this kernel for good.
func (d *Description) Tether() {
	if p := d.object.party; p != nil {
		p.tethered = true
	}
}

// Lodged reports whether the description is kept away from its home.
func (d *Description) Lodged(n *node.Node) bool { return d.Cap.Home != n.ID }

// NoteUse counts a call that a kernel has made. Those on a file that is no stream all count alike.
func (d *Description) NoteUse(n *node.Node, by node.ID, use Use) {
	if !d.Cap.Roams || d.object == nil { // the call may have dropped its last reference
		return
	}
	p := d.object.party
	if d.Cap.Rights.Has(MayMap) {
		use = Polling
	}
	if by == n.ID && (p.user == 0 || p.user == n.Thread) {
		p.user = n.Thread
	} else {
		p.user = severalUsers
	}
	if by == n.ID {
		clear(p.claims[:use+1])
		if p.unfruitful = max(p.unfruitful, 1) - 1; use < Polling {
			p.usedAt = n.Now()
		}
		if !slices.ContainsFunc(p.claims[:], func(c claim) bool { return c.uses > 0 && c.kernel == p.destination.kernel }) {
			p.destination = claim{}
		}
		return
	}
	c, enough := &p.claims[use], uint16(leastClaim)
	if c.kernel != by {
		*c = claim{kernel: by}
	}
	if p.usedAt != 0 && n.Now() < p.usedAt+contestTime {
		enough = contestedClaim
	}
	if c.uses = min(c.uses+1, contestedClaim<<mostMoveDoublings); c.uses >= enough<<p.doublings && n.Switches.Use(tuning.Lodging) {
		p.destination = *c
	}
}

// Tend moves the file that a capability opens, if it is here and that is due. It must end the step's use of it.
func Tend(n *node.Node, c Cap) {
	if d, err := Find(n, c); err == nil {
		d.tend(n)
	}
}

func (d *Description) tend(n *node.Node) {
	if !d.Cap.Roams || d.object == nil || !d.object.party.due() {
		return
	}
	p := d.object.party
	if !p.free(n) {
		if stream, ok := d.File().(Stream); ok && stream.ReadAhead().out.open { // which might never end of itself
			stream.ReadAhead().recall(n)
		}
		return
	}
	if p.unfruitful > 0 {
		p.doublings = min(p.doublings+1, mostMoveDoublings)
	} else {
		p.doublings = 0
	}
	p.unfruitful = worthwhileUses
	p.send(n, p.destination.kernel)
}

func (p *party) due() bool { return p != nil && p.destination.uses > 0 }

// free reports whether the party could leave now.
func (p *party) free(n *node.Node) bool {
	return p.busy == 0 && !p.tethered && !slices.ContainsFunc(p.members, func(d *Description) bool {
		called := len(d.calls) > 0 && !failpoint.On(failpoint.LodgeWhileCalled)
		return called || d.Async != nil || d.Position.Busy() || !d.File().(Roamer).MayLeave(n)
	})
}

// holds is how many bytes its streams have.
func (p *party) holds() (bytes int) {
	for _, d := range p.members {
		if holder, ok := d.File().(Holder); ok {
			bytes += holder.Holds()
		}
	}
	return bytes
}

func (p *party) leave(n *node.Node) {
	p.claims, p.destination, p.usedAt, p.user = [len(p.claims)]claim{}, claim{}, 0, max(p.user, 0)
	for _, d := range p.members {
		d.File().(Roamer).Leave(n)
		d.changed.WakeAll()
		d.object.family, d.first, d.last = family{}, 0, 0
	}
}

func (p *party) arrive(n *node.Node) (welcome bool) {
	welcome = true
	for _, d := range p.members {
		welcome = d.File().(Roamer).Arrive(n, d.Cap) && welcome
	}
	return welcome
}

// part takes out a description that is being detached from its object. If it is the last, closed must follow.
func (p *party) part(d *Description, last bool) {
	if d.Cap.Derived {
		p.busy--
	} else {
		p.members = slices.DeleteFunc(p.members, func(m *Description) bool { return m == d })
	}
	if last {
		p.busy++
	}
}

func (p *party) closed() {
	if p != nil {
		p.busy--
	}
}

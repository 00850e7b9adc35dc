// Package members is how the hosts of a chip agree on who they are. It does no I/O.
//
// A Membership is the hosts that founded the chip and a row of Decrees. Each decree is one decision of Paxos among the members
// that the decrees before it leave (acceptor.go, propose.go). Each host also judges whether it is too slow to run
// kernels (vitals.go), which needs no agreement.
package members

import (
	"maps"
	"slices"

	"rookery/internal/replication/replica"
)

// MostInvited is how many hosts a chip can know of besides those that founded it.
const MostInvited = 64

// A Decree has a Change, a Wish or a Mark.
type Decree struct {
	// Change makes the next version of the Layout.
	Change replica.Change `json:"change,omitzero"`
	// Wish is what a person has asked for. Changes then bring it about.
	Wish Wish `json:"wish,omitzero"`
	// Mark is the random name of a process. It changes nothing, and is in no other history: see history.go.
	Mark string `json:"mark,omitempty"`
	// Claims is filled in by the Proposer: see claims.go.
	Claims Claims `json:"claims,omitempty"`
}

// A Wish says whether a host is wanted as a member. Hosts are known by their place, which they keep for good.
type Wish struct {
	Host   int    `json:"host"`
	Name   string `json:"name"`
	Wanted bool   `json:"wanted,omitempty"`
	// Address is empty for a founder that is to be found where the chip file says.
	Address string `json:"address,omitempty"`
}

// A Membership is never altered.
type Membership struct {
	decrees []Decree
	history History
	layout  replica.Layout
	wishes  map[int]Wish  // the last for each host
	claims  map[int]claim // the greatest to each host
}

// Found returns the membership of a new chip.
func Found(first replica.Layout) *Membership {
	return &Membership{layout: first, wishes: map[int]Wish{}, claims: map[int]claim{}}
}

// Decrees lists all that have been made.
func (r *Membership) Decrees() []Decree { return slices.Clip(r.decrees) }

// Len counts them.
func (r *Membership) Len() int { return len(r.decrees) }

// Layout says which hosts are members, and what each runs.
func (r *Membership) Layout() replica.Layout { return r.layout }

// Hosts counts the hosts that have a place, members or not.
func (r *Membership) Hosts() int {
	count := r.layout.Hosts
	for host := range r.wishes {
		count = max(count, host+1)
	}
	return count
}

// Wish returns the last that was made for a host. A founder is wanted unless one says otherwise.
func (r *Membership) Wish(host int) Wish {
	if w, made := r.wishes[host]; made {
		return w
	}
	return Wish{Host: host, Wanted: host < r.layout.Hosts}
}

// Concerns reports whether a host is a member or is to become one.
func (r *Membership) Concerns(host int) bool { return r.layout.IsMember(host) || r.Wish(host).Wanted }

// With returns the membership that has these decrees, counted from the first. One that has them all, or others in their places, is returned itself.
func (r *Membership) With(decrees []Decree) *Membership {
	if len(decrees) <= r.Len() || !Agree(r.decrees, decrees) {
		return r
	}
	next := &Membership{slices.Clone(decrees), r.History(), r.layout, maps.Clone(r.wishes), maps.Clone(r.claims)}
	for _, d := range decrees[r.Len():] {
		for host, made := range d.Claims.byHost() {
			next.claims[host] = max(next.claims[host], made)
		}
		if next.history = next.history.with(d); d.Change.Kind != "" {
			next.layout = next.layout.Apply(d.Change)
		} else if d.Mark == "" {
			next.wishes[d.Wish.Host] = d.Wish
		}
	}
	return next
}

func (r *Membership) majority() int { return len(r.layout.Members())/2 + 1 }

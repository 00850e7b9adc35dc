package members

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"rookery/internal/replication/replica"
)

// A disk may be empty, or an old copy that looks good. So a host that starts does not vote on the strength of its own.
// It takes over the greatest promise and vote of so many others that one of them was in every majority: see Recall. A majority counts only
// if all its processes had granted the request before any of them ended (Proposer.gather), so none is still in the making that has
// counted this host's earlier process. claims.go is for one that has not ended. spec/decrees is the model.

// AskTime is how long a host's answer is waited for. Only progress depends on it.
const AskTime = 4 * time.Second

// A Ballot names a round. Its nonce is random, so no two rounds have the same.
type Ballot struct{ Round, Nonce uint64 }

func (b Ballot) compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Round, other.Round), cmp.Compare(b.Nonce, other.Nonce))
}

// A Vote is what a host has promised and accepted for the decree that follows the first Number.
type Vote struct {
	Number             int
	Promised, Accepted Ballot
	Decree             Decree
	// Claims has those that it has heard of since the last decree.
	Claims Claims `json:",omitempty"`
}

// Pending reports whether it has accepted a decree.
func (v Vote) Pending() bool { return v.Accepted != Ballot{} }

// A Request tells a host of decrees and claims, and asks for its Vote. With a Ballot it asks for a promise too, or if Accept is set
// for a vote. In a request for a promise, the Decree is the one that the proposer has in mind.
type Request struct {
	Decrees []Decree
	Claims  Claims
	Ballot  Ballot
	Accept  bool
	Decree  Decree
}

// An Answer has the host's state after the request.
type Answer struct {
	Decrees []Decree
	Vote    Vote
	Granted bool
	// Objects says that the host hears one whose loss is proposed, and Blank that its Vote was lost with its disk.
	Objects, Blank bool
	// Process is random, and tells the host's process from its others.
	Process uint64
}

// Storage is what an Acceptor needs of its host. Both ways of saving return when it is on the disk.
type Storage interface {
	SaveMembership(*Membership) error
	SaveVote(Vote) error
	// Misses reports whether a host has been silent for long enough to be called lost.
	Misses(host int) bool
}

// An Acceptor is one host's part in the decisions. It is safe for concurrent use.
type Acceptor struct {
	here    int
	storage Storage

	mu         sync.Mutex
	membership *Membership
	vote       Vote
	blank      bool
	claim      claim
	// process changes with the claim.
	process uint64
	// recalled says that it has taken over, under its claim, all that other processes may have done for the next decree.
	recalled bool
}

// NewAcceptor takes what the host's disk has, with a nil vote if that has none. first says that the host has had no earlier process.
func NewAcceptor(here int, storage Storage, membership *Membership, vote *Vote, first bool) *Acceptor {
	a := &Acceptor{here: here, process: rand.Uint64(), storage: storage, membership: membership, vote: Vote{Number: membership.Len()}, blank: vote == nil && !first}
	if vote != nil && vote.Number == membership.Len() {
		a.vote = *vote
	}
	if !first {
		a.claimAnew()
	}
	return a
}

func (a *Acceptor) greatestClaim() claim {
	return max(a.membership.claims[a.here], a.vote.Claims.byHost()[a.here])
}

func (a *Acceptor) claimAnew() {
	a.claim, a.process, a.recalled = a.greatestClaim().successor(), rand.Uint64(), false
}

// votes reports whether it may vote on the next decree.
func (a *Acceptor) votes() bool {
	return a.claim == a.greatestClaim() && (a.recalled || a.claim == a.membership.claims[a.here])
}

// State returns the membership and the vote, and whether it may vote on the next decree.
func (a *Acceptor) State() (r *Membership, v Vote, votes bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.membership, a.vote, a.votes()
}

// Learn takes decrees that have been made, counted from the first.
func (a *Acceptor) Learn(decrees []Decree) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.learn(decrees)
}

func (a *Acceptor) learn(decrees []Decree) error {
	if !Agree(a.membership.decrees, decrees) {
		return ErrOtherHistory
	}
	next := a.membership.With(decrees)
	if next == a.membership {
		return nil
	}
	err := a.storage.SaveMembership(next)
	if err == nil {
		a.membership, a.vote, a.recalled = next, Vote{Number: next.Len()}, false
		a.blank = a.blank && !a.votes()
	}
	return err
}

// Answer grants nothing that it cannot save.
func (a *Acceptor) Answer(req Request) Answer {
	a.mu.Lock()
	defer a.mu.Unlock()
	current := a.learn(req.Decrees) == nil && len(req.Decrees) == a.membership.Len()
	if current {
		a.note(req.Claims)
	}
	granted := current && req.Ballot != Ballot{} && a.votes() && req.Ballot.compare(a.vote.Promised) >= 0
	if next := a.vote; granted {
		next.Promised = req.Ballot
		if req.Accept {
			next.Accepted, next.Decree = req.Ballot, req.Decree
		}
		granted = next == a.vote || a.cast(next) == nil
	}
	return Answer{a.membership.Decrees(), a.vote, granted, a.objectsTo(req.Decree.Change), a.blank, a.process}
}

// objectsTo reports that a change takes a host for lost which this one does not miss.
func (a *Acceptor) objectsTo(c replica.Change) bool {
	stays := func(host int) bool { return a.membership.Wish(host).Wanted && !a.storage.Misses(host) }
	return c.Kind == replica.Lose && !a.storage.Misses(c.Host) || c.Kind == replica.PlanNarrow && stays(c.Host) && stays(c.Second)
}

// note remembers claims even if it cannot save them: a host whose disk is full must not keep the others from recalling.
func (a *Acceptor) note(claims Claims) {
	if all := a.vote.Claims.and(claims); all != a.vote.Claims {
		if a.vote.Claims = all; !a.blank { // or the next process would take the vote for a true one
			_ = a.storage.SaveVote(a.vote)
		}
	}
}

func (a *Acceptor) cast(v Vote) error {
	err := a.storage.SaveVote(v)
	if err == nil {
		a.vote = v
	}
	return err
}

// Claim returns the request that a host which has no vote is to send to all members.
func (a *Acceptor) Claim() Request {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.claim < a.greatestClaim() {
		a.claimAnew()
	}
	return Request{Decrees: a.membership.Decrees(), Claims: claimsOf(map[int]claim{a.here: a.claim})}
}

// Recall lets the host vote, if the answers to its Claim are enough. They are by host.
func (a *Acceptor) Recall(answers map[int]Answer) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, answer := range answers {
		if err := a.learn(answer.Decrees); err != nil && err != ErrOtherHistory {
			return err
		}
	}
	answers = maps.Clone(answers)
	maps.DeleteFunc(answers, func(_ int, answer Answer) bool { return !Agree(a.membership.decrees, answer.Decrees) })
	for _, answer := range answers {
		if answer.Vote.Number == a.vote.Number {
			a.note(answer.Vote.Claims)
		}
	}
	members, v, heard := a.membership.layout.Members(), a.vote, 0
	for _, host := range members {
		answer, answered := answers[host]
		if !answered || host == a.here || answer.Blank || answer.Vote.Number != v.Number || answer.Vote.Claims.byHost()[a.here] != a.claim {
			continue
		}
		heard++
		if answer.Vote.Promised.compare(v.Promised) > 0 {
			v.Promised = answer.Vote.Promised
		}
		if answer.Vote.Accepted.compare(v.Accepted) > 0 {
			v.Accepted, v.Decree = answer.Vote.Accepted, answer.Vote.Decree
		}
	}
	if heard <= len(members)-a.membership.majority() {
		return nil
	}
	if err := a.cast(v); err != nil {
		return err
	}
	a.blank, a.recalled = false, true
	return nil
}

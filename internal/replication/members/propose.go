package members

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
)

// Ask puts a request to a host. It must return soon after ctx is done.
type Ask func(ctx context.Context, host int, req Request) (Answer, error)

// These are why a round makes no decree.
var (
	ErrNoMajority = errors.New("a majority of the chip's hosts did not agree in time")
	errHeard      = errors.New("the host is not lost to a majority")
)

// A Proposer may be any process that can reach the hosts. It needs no disk.
type Proposer struct {
	Ask Ask

	round uint64 // the greatest that it has met
}

// Propose has one round decide the decree that follows r, and returns a longer membership. That may have another decree in its
// place. With the zero Decree it only finishes what another proposer has begun.
func (p *Proposer) Propose(ctx context.Context, r *Membership, d Decree) (*Membership, error) {
	p.round++
	req := Request{Decrees: r.Decrees(), Ballot: Ballot{p.round, rand.Uint64()}, Decree: d}
	promises, later := p.gather(ctx, r, req)
	if later != nil {
		return later, nil
	}
	if len(promises) < r.majority() {
		return r, ErrNoMajority
	}
	greatest := slices.MaxFunc(promises, func(a, b Answer) int { return a.Vote.Accepted.compare(b.Vote.Accepted) })
	switch {
	case greatest.Vote.Pending():
		req.Decree = greatest.Vote.Decree
	case d == Decree{}:
		return r, ErrNoMajority
	case consenting(promises) < r.majority():
		return r, errHeard
	default:
		req.Decree.Claims = claimsAmong(promises)
	}
	req.Accept = true
	votes, later := p.gather(ctx, r, req)
	if later != nil {
		return later, nil
	}
	if len(votes) < r.majority() {
		return r, ErrNoMajority
	}
	return r.With(append(r.Decrees(), req.Decree)), nil
}

func claimsAmong(answers []Answer) (all Claims) {
	for _, a := range answers {
		all = all.and(a.Vote.Claims)
	}
	return all
}

func consenting(answers []Answer) int {
	return len(slices.DeleteFunc(slices.Clone(answers), func(a Answer) bool { return a.Objects }))
}

// gather returns the answers that grant a request, or else a later membership that one has. It asks twice, and counts only the processes
// that grant both: there was then a moment at which they all had. A host that has started again in between may have recalled
// from others who had yet to hear of the request, and so go back on its word. A process that has been
// superseded, but lives, hears of that in the second request.
func (p *Proposer) gather(ctx context.Context, r *Membership, req Request) (granted []Answer, later *Membership) {
	first, later := p.poll(ctx, r, req, func(Answer) bool { return true })
	if len(first) < r.majority() {
		return first, later
	}
	req.Claims = claimsAmong(first)
	return p.poll(ctx, r, req, func(again Answer) bool {
		return slices.ContainsFunc(first, func(a Answer) bool { return a.Process == again.Process })
	})
}

// poll returns the answers that grant a request and count, as soon as they are enough, or else a later membership that one has.
func (p *Proposer) poll(ctx context.Context, r *Membership, req Request, counts func(Answer) bool) (granted []Answer, later *Membership) {
	ctx, cancel := context.WithTimeout(ctx, AskTime)
	defer cancel()
	members := r.layout.Members()
	answers := make(chan Answer, len(members))
	for _, host := range members {
		go func() {
			answer, err := p.Ask(ctx, host, req)
			if err != nil || !Agree(r.decrees, answer.Decrees) {
				answer = Answer{}
			}
			answers <- answer
		}()
	}
	for range members {
		answer := <-answers
		p.round = max(p.round, answer.Vote.Promised.Round)
		switch {
		case len(answer.Decrees) > r.Len():
			return nil, r.With(answer.Decrees)
		case answer.Granted && counts(answer):
			granted = append(granted, answer)
		}
		if consenting(granted) >= r.majority() || req.Accept && len(granted) >= r.majority() {
			break
		}
	}
	return granted, nil
}

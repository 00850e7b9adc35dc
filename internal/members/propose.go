package members

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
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

// Propose has one round decide the decree that follows r, and returns a longer roster. That may have another decree in its
// place. With the zero Decree it only finishes what another proposer has begun.
func (p *Proposer) Propose(ctx context.Context, r *Roster, d Decree) (*Roster, error) {
	ctx, cancel := context.WithTimeout(ctx, RoundTime)
	defer cancel()
	p.round++
	req := Request{Decrees: r.Decrees(), Ballot: Ballot{p.round, rand.Uint64()}, Decree: d}
	promises, later := p.poll(ctx, r, req)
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
	}
	req.Accept = true
	votes, later := p.poll(ctx, r, req)
	if later != nil {
		return later, nil
	}
	if len(votes) < r.majority() {
		return r, ErrNoMajority
	}
	return r.With(append(r.Decrees(), req.Decree)), nil
}

func consenting(answers []Answer) int {
	return len(slices.DeleteFunc(slices.Clone(answers), func(a Answer) bool { return a.Objects }))
}

// poll returns the answers that grant a request, as soon as they are enough, or else a later roster that one has.
func (p *Proposer) poll(ctx context.Context, r *Roster, req Request) (granted []Answer, later *Roster) {
	members := r.layout.Members()
	answers := make(chan Answer, len(members))
	for _, host := range members {
		go func() {
			answer, err := p.Ask(ctx, host, req)
			if err != nil {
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
		case expired(ctx):
			return granted, nil
		case answer.Granted:
			granted = append(granted, answer)
		}
		if consenting(granted) >= r.majority() || req.Accept && len(granted) >= r.majority() {
			break
		}
	}
	return granted, nil
}

// expired reads the clock, since a process that wakes from a pause may get here before its timers have gone off.
func expired(ctx context.Context) bool {
	deadline, _ := ctx.Deadline()
	return ctx.Err() != nil || !time.Now().Before(deadline)
}

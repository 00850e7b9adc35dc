package controller

import (
	"context"
	"time"

	"rookery/internal/replication/members"
)

// If every host felt every other at each beat, an idle one would cost more the more there are. So while all is well each feels only a few,
// in turn. One that finds anything amiss is uneasy, and says so in its heartbeats. It and all who hear that feel every host at each beat.
//
// Invariant: a host misses a beat only if it has been asked, or cannot be.

const (
	feltEachBeat = 4
	// watchLasts is how long a host feels all others after its last reason to.
	watchLasts = 6 * HeartbeatEvery
)

func (s *Controller) watches() (so bool) {
	s.update(func() { so = time.Now().Before(s.watchUntil) })
	return so
}

// watchAll has every host felt at each beat, for a while. The caller has s.mu, as for findsAmiss and beat.
func (s *Controller) watchAll() { s.watchUntil = time.Now().Add(watchLasts) }

// findsAmiss goes by what this host knows itself. If another's unease counted, two would keep each other uneasy for ever.
func (s *Controller) findsAmiss(r *members.Membership) bool {
	for host, p := range s.peers {
		if host != s.here && r.Concerns(host) && (p.missed > 0 || p.Known != r.Len() || !r.Layout().IsMember(host) || !p.isWell()) {
			return true
		}
	}
	return !s.own.isWell() || time.Now().Before(s.alertUntil)
}

func (h *Heartbeat) isWell() bool {
	return h.Stocked && h.Marked && h.Ailment == "" && len(h.Complaints) == 0
}

// beat counts one, and has the hosts felt whose turn it is.
func (s *Controller) beat(r *members.Membership, number int) {
	if s.own.Uneasy = s.findsAmiss(r); s.own.Uneasy {
		s.watchAll()
	}
	watches := time.Now().Before(s.watchUntil)
	for host, p := range s.peers {
		if p.resting && (watches || hasTurn(s.here, host, len(s.peers), number)) {
			p.resting = false
			select {
			case p.turn <- struct{}{}:
			default:
			}
		}
		if host != s.here && !p.resting {
			p.missed++
		}
		p.steady++
		if p.behind++; p.Known >= r.Len() {
			p.behind = 0
		}
		if !p.isHeard() {
			p.steady = 0
		}
	}
}

// hasTurn reports whether one of so many hosts feels another at a beat.
func hasTurn(here, other, hosts, beat int) bool {
	others, place := hosts-1, (other-here-1+hosts)%hosts
	return (place+others-beat*feltEachBeat%others)%others < feltEachBeat
}

// awaitTurn returns when a host that has answered is to be felt again, and reports false if ctx is done first.
func (s *Controller) awaitTurn(ctx context.Context, p *peer, soon bool) bool {
	var early <-chan time.Time
	if soon {
		early = time.After(secondLook)
	}
	select {
	case <-p.turn:
	case <-early:
	case <-ctx.Done():
	}
	s.update(func() { p.resting = false })
	return ctx.Err() == nil
}

package controller

import (
	"testing"

	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
)

// calmController is one of a chip on which all is well, and every host has just answered.
func calmController(here, hosts int) (*Controller, *members.Membership) {
	well := Heartbeat{Stocked: true, Marked: true}
	s := &Controller{own: well, peers: map[int]*peer{}}
	s.here = here
	for host := range hosts {
		s.peers[host] = &peer{Heartbeat: well, resting: host != here, turn: make(chan struct{}, 1)}
	}
	return s, members.Found(replica.Layout{Kernels: 8 * hosts, Hosts: hosts})
}

// answerAll has those who were asked answer, but for one, and lists them.
func answerAll(s *Controller, silent int) (asked []int) {
	for host, p := range s.peers {
		if len(p.turn) > 0 && host != silent {
			<-p.turn
			p.missed, p.resting, asked = 0, true, append(asked, host)
		}
	}
	return asked
}

func TestACalmHostFeelsAFewAtEachBeatAndAllInTurn(t *testing.T) {
	for _, hosts := range []int{3, 5, 6, 17, 64} {
		s, r := calmController(2, hosts)
		felt := map[int]bool{}
		for beat := range (hosts + feltEachBeat - 2) / feltEachBeat {
			s.beat(r, 7+beat)
			asked := answerAll(s, -1)
			if want := min(feltEachBeat, hosts-1); len(asked) != want || s.own.Uneasy {
				t.Fatalf("of %d hosts it asked %v, want %d; uneasy: %t", hosts, asked, want, s.own.Uneasy)
			}
			for _, host := range asked {
				felt[host] = true
			}
		}
		if len(felt) != hosts-1 {
			t.Errorf("of %d hosts it has felt only %v", hosts, felt)
		}
	}
}

func TestASilentHostHasAllFeltAndAloneIsMissed(t *testing.T) {
	const hosts, silent = 32, 1
	s, r := calmController(0, hosts)
	for beat := range 6 {
		s.beat(r, beat)
		if asked := answerAll(s, silent); beat > 0 && (len(asked) != hosts-2 || !s.own.Uneasy) {
			t.Fatalf("at beat %d it asked only %v; uneasy: %t", beat, asked, s.own.Uneasy)
		}
	}
	for host, p := range s.peers {
		if p.isHeard() == (host == silent) {
			t.Errorf("host %d has missed %d beats", host, p.missed)
		}
	}
}

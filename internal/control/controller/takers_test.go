package controller

import (
	"testing"
	"time"

	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
)

// seatFits has the size of a seat that fits any disk, and of one that fits none.
var seatFits = map[int64]bool{1: true, 1 << 58: false}

// withNoRoomOn returns the census of six kernels of which the first has seats of some size. Those on one host have found no room.
func withNoRoomOn(l replica.Layout, host int, size int64) replica.Census {
	census, all, held := replica.Census{}, []int{0, 1, 2, 3, 4, 5}, map[int]int64{0: size, 1: 1}
	for id := range all {
		census[id] = replica.Status{State: replica.Up, Seating: replica.Seating{Version: l.Version(), Sound: all, Held: held}}
		if l.HostOf(id) == host {
			census[id] = replica.Status{State: replica.CatchingUp, Seating: replica.Seating{Version: l.Version(), Behind: all, LacksRoom: true,
				Sound: all[:1], Held: map[int]int64{0: 0, 1: 0}}}
		}
	}
	return census
}

// afterALoss returns a controller of six kernels on some hosts, and their membership once the last is removed.
func afterALoss(hosts int) (*Controller, *members.Membership) {
	s := &Controller{net: roomyPeers{answering: hosts}, patience: time.Minute, peers: map[int]*peer{}}
	for host := range hosts {
		s.peers[host] = new(peer)
	}
	return s, members.Found(replica.Layout{Kernels: 6, Hosts: hosts}).With([]members.Decree{{Change: replica.Change{Kind: replica.Lose, Host: hosts - 1}}})
}

func TestALossThatLeavesHalfOfTheSeatsIsPutOffOnlyIfNoCopyFits(t *testing.T) {
	s, r := afterALoss(6)
	l := r.Layout()
	full, lose := l.HostOf(5), replica.Change{Kind: replica.Lose, Host: 4}
	for size, fits := range seatFits {
		census := withNoRoomOn(l, full, size)
		delete(census, 4)
		changes := s.thatFit(t.Context(), r, census, []replica.Change{lose})
		if removed := len(changes) == 1 && census.Permits(l, changes[0]); removed != fits {
			t.Errorf("with seats of %d bytes, the host is removed: %v", size, removed)
		}
	}
}

func TestANewHostTakesAllStrandedInstancesThatFit(t *testing.T) {
	const full, newcomer = 2, 3
	s, r := afterALoss(4)
	l := r.Layout()
	for size, fits := range seatFits {
		census := withNoRoomOn(l, full, size)
		changes := s.thatFit(t.Context(), r, census, []replica.Change{{Kind: replica.PlanAdd, Host: newcomer}})
		if len(changes) != 1 || !census.Permits(l, changes[0]) {
			t.Fatalf("with seats of %d bytes, the host is not added: %v", size, changes)
		}
		if keeps := l.Apply(changes[0]).Apply(replica.Change{Kind: replica.Finish}).HasSeatsOn(full); keeps == fits {
			t.Errorf("with seats of %d bytes, the full host keeps an instance: %v", size, keeps)
		}
	}
}

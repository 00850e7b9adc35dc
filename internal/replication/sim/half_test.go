package sim_test

import (
	"fmt"
	"testing"
	"time"

	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// Two of six seats have found no room, and the host of a third falls silent.
func TestAHostIsKeptWhileHalfOfTheSeatsWouldLackRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("copies many megabytes")
	}
	t.Parallel()
	for _, returns := range []bool{true, false} {
		t.Run(fmt.Sprint("it returns: ", returns), func(t *testing.T) {
			t.Parallel()
			const hosts, capacity, chunks, third = 6, 256 * mib, 4, 3
			s := begin(t, sim.Options{Kernels: hosts, Hosts: hosts, FarApart: true, MaxLog: crampedLog, Capacity: capacity, Factory: ladenFactory(hosts)})
			clients := s.lade(chunks)
			s.must(s.RunFor(20 * time.Second))
			roomForOne := int64(s.DiskUse(0)) + capacity/4 // which is kept for the logs
			for host := range hosts {
				s.Occupy(host, capacity-int64(s.DiskUse(host))-7*mib)
			}
			for host := hosts - 1; host >= third; host-- {
				if s.LoseHost(host, false); host > third {
					s.change(replica.Lose, host)
				}
				s.must(s.RunFor(30 * time.Second))
			}
			if s.Change(replica.Change{Kind: replica.Lose, Host: third}) {
				t.Fatal("the host has been removed, though only its return could make a quorum")
			}
			if returns {
				s.MendHost(third)
				for host := third + 1; host < hosts; host++ {
					s.MendHost(host)
					s.Occupy(host, capacity-roomForOne)
					s.must(s.RunFor(30 * time.Second))
					s.decree(replica.Change{Kind: replica.PlanAdd, Host: host, Stranded: s.Census().Stranded(s.Layout())})
					s.change(replica.Finish, 0)
				}
			} else {
				for host := range third {
					s.Occupy(host, 0)
				}
				s.change(replica.Lose, third)
			}
			s.must(s.RunUntil(s.Whole))
			for _, client := range clients {
				s.expectCount(client, chunks+1)
			}
		})
	}
}

// No seat remembers that it was refused room: the hosts that are left restart, or three go at once, so that none is offered a copy.
func TestAHostIsKeptThoughNoSeatWasRefusedRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("copies many megabytes")
	}
	t.Parallel()
	for _, restart := range []bool{true, false} {
		t.Run(fmt.Sprint("restart: ", restart), func(t *testing.T) {
			t.Parallel()
			const hosts, capacity, chunks, third = 6, 256 * mib, 4, 3
			s := begin(t, sim.Options{Kernels: hosts, Hosts: hosts, FarApart: true, MaxLog: crampedLog, Capacity: capacity, Factory: ladenFactory(hosts)})
			clients := s.lade(chunks)
			s.must(s.RunFor(20 * time.Second))
			for host := range hosts {
				s.Occupy(host, capacity-int64(s.DiskUse(host))-7*mib)
			}
			for host := hosts - 1; host > third; host-- {
				s.LoseHost(host, false)
				if restart {
					s.change(replica.Lose, host)
					s.must(s.RunFor(30 * time.Second))
				}
			}
			next := third
			if s.LoseHost(third, false); !restart {
				s.change(replica.Lose, hosts-1)
				next = hosts - 2
			}
			s.must(s.RunFor(30 * time.Second))
			for host := 0; restart && host < third; host++ {
				s.LoseHost(host, false)
				s.MendHost(host)
				s.must(s.RunFor(30 * time.Second))
			}
			if s.Change(replica.Change{Kind: replica.Lose, Host: next}) {
				t.Fatal("the host has been removed, though only its return could make a quorum")
			}
			for host := range third {
				s.Occupy(host, 0)
			}
			if restart { // any disk that is left may be an old copy, so only a machine in its place lets them go on
				if s.must(s.RunFor(time.Minute)); s.Change(replica.Change{Kind: replica.Lose, Host: third}) {
					t.Fatal("the host has been removed, though a recovery would not do without it")
				}
				s.LoseHost(third, true)
				s.Occupy(third, 0)
				s.MendHost(third)
			}
			for ; !restart && next >= third; next-- {
				s.change(replica.Lose, next)
			}
			s.must(s.RunUntil(s.Whole))
			for _, client := range clients {
				s.expectCount(client, chunks+1)
			}
		})
	}
}

package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// The others have no room for the seats of a host that is lost. It comes back.
func TestAHostIsTakenInWhoseSeatsFoundNoRoomElsewhere(t *testing.T) {
	if testing.Short() {
		t.Skip("copies many megabytes")
	}
	t.Parallel()
	for _, shape := range [][2]int{{8, 4}, {12, 5}, {5, 4}} {
		kernels, hosts := shape[0], shape[1]
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			t.Parallel()
			const capacity, chunks = 256 * mib, 4
			s := begin(t, sim.Options{Kernels: kernels, Hosts: hosts, FarApart: true, MaxLog: crampedLog, Capacity: capacity, Factory: ladenFactory(kernels)})
			clients := s.lade(chunks)
			lost := hosts - 1
			s.strand(capacity, lost)
			add := replica.Change{Kind: replica.PlanAdd, Host: lost}
			if s.Change(add) {
				t.Fatal("all seats have found room")
			}
			add.Stranded = s.Census().Stranded(s.Layout())
			s.decree(add)
			s.change(replica.Finish, 0)
			s.must(s.RunUntil(s.Whole))
			for _, client := range clients {
				s.expectCount(client, chunks+1)
			}
		})
	}
}

func TestTwoHostsAreTakenInTogetherForKernelsThatAreTwoShort(t *testing.T) {
	if testing.Short() {
		t.Skip("copies many megabytes")
	}
	t.Parallel()
	const kernels, hosts, capacity, chunks = 14, 7, 256 * mib, 4
	s := begin(t, sim.Options{Kernels: kernels, Hosts: hosts, Failures: 2, FarApart: true, MaxLog: crampedLog, Capacity: capacity, Factory: ladenFactory(kernels)})
	clients := s.lade(chunks)
	s.strand(capacity, 5, 6)
	add := replica.Change{Kind: replica.PlanAdd, Host: 5, Second: 5, Stranded: s.Census().Stranded(s.Layout())}
	if s.Change(add) {
		t.Fatal("one host has taken all the seats")
	}
	add.Second = 6
	s.decree(add)
	s.change(replica.Finish, 0)
	s.must(s.RunUntil(s.Whole))
	s.LoseHost(0, false)
	s.LoseHost(1, false)
	for _, client := range clients {
		s.expectCount(client, chunks+1)
	}
}

// strand fills the disks, has some hosts removed, and brings those back.
func (s *script) strand(capacity int64, lost ...int) {
	s.must(s.RunFor(20 * time.Second))
	used := make([]int64, len(s.Layout().Members()))
	s.each(func(id int) { used[s.Layout().HostOf(id)] += int64(s.DiskUse(id)) })
	for host := range used {
		if slices.Contains(lost, host) {
			s.LoseHost(host, false)
		} else {
			s.Occupy(host, capacity-used[host]-7*mib)
		}
	}
	for _, host := range lost {
		s.change(replica.Lose, host)
	}
	s.must(s.RunFor(30 * time.Second))
	for _, host := range lost {
		s.MendHost(host)
	}
}

package sim_test

import (
	"fmt"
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
			s.must(s.RunFor(20 * time.Second))
			lost, used := hosts-1, make([]int64, hosts)
			s.each(func(id int) { used[s.Layout().HostOf(id)] += int64(s.DiskUse(id)) })
			for host := range lost {
				s.Occupy(host, capacity-used[host]-7*mib)
			}
			s.LoseHost(lost, false)
			s.change(replica.Lose, lost)
			s.must(s.RunFor(30 * time.Second))
			s.MendHost(lost)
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

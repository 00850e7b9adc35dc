package sim_test

import (
	"testing"
	"time"

	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// This is TestAHostIsKeptWhileHalfOfTheSeatsWouldLackRoom with a restart of the hosts that are left.
func TestAHostIsKeptThoughTheOthersRestart(t *testing.T) {
	const hosts, capacity, chunks, third = 6, 256 * mib, 4, 3
	s := begin(t, sim.Options{Kernels: hosts, Hosts: hosts, FarApart: true, MaxLog: crampedLog, Capacity: capacity, Factory: ladenFactory(hosts)})
	s.lade(chunks)
	s.must(s.RunFor(20 * time.Second))
	for host := range hosts {
		s.Occupy(host, capacity-int64(s.DiskUse(host))-7*mib)
	}
	for host := hosts - 1; host >= third; host-- {
		if s.LoseHost(host, false); host > third {
			s.change(replica.Lose, host)
		}
		s.must(s.RunFor(30 * time.Second))
	}
	for host := range third {
		s.LoseHost(host, false)
		s.MendHost(host)
		s.must(s.RunFor(30 * time.Second))
	}
	if s.Change(replica.Change{Kind: replica.Lose, Host: third}) {
		t.Fatal("BUG: the host has been removed, though only its return could make a quorum")
	}
}

package replica

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestChangesMoveAMinorityAndKeepTheLoadEven(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, kernels := range []int{4, 5, 6, 7, 8, 9, 15, 64, 256} {
		for hosts := LeastHosts; hosts <= min(kernels, 16); hosts++ {
			l := Layout{Kernels: kernels, Hosts: hosts}
			for range 60 {
				change := Change{Kind: []ChangeKind{Lose, PlanAdd, PlanRemove}[random.IntN(3)], Host: random.IntN(hosts + 3)}
				if level := (Change{Kind: PlanLevel}); l.Allows(level) {
					change = level
				} else if !l.Allows(change) {
					continue
				}
				next := l.Apply(change)
				if next.Planning() {
					next = next.Apply(Change{Kind: Finish})
				}
				checkChange(t, l, next)
				l = next
			}
		}
	}
}

func checkChange(t *testing.T, old, l Layout) {
	t.Helper()
	load := map[int]int{}
	for kernel := range l.Kernels {
		seats, hosts, moved := l.Seats(kernel), map[int]bool{}, 0
		for seat, id := range seats {
			was := old.Seats(kernel)[seat]
			moves := id != was || l.HostOf(id) != old.HostOf(was)
			hosts[l.HostOf(id)] = true
			if moves {
				moved++
			}
			if !l.Exists(id) || moves != (l.tenure(kernel, seat) != old.tenure(kernel, seat)) {
				t.Fatalf("%d kernels on %v: seat %d of kernel %d goes from %d to %d", l.Kernels, l.Members(), seat, kernel, was, id)
			}
		}
		load[l.HostOf(kernel)]++
		if 2*moved >= len(seats) || len(hosts) < usualSeats {
			t.Fatalf("%d kernels on %v: %d seats of kernel %d move, to %v", l.Kernels, l.Members(), moved, kernel, seats)
		}
	}
	// A host with half of the kernels could not be lost.
	most, fair := slices.Max(slices.Collect(maps.Values(load))), l.Kernels/len(l.Members())
	if most > fair+2+fair/4 || 2*most >= l.Kernels && most > (l.Kernels+2)/3 {
		t.Errorf("%d kernels are spread as %v", l.Kernels, load)
	}
}

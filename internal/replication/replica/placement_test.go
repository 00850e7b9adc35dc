package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestChangesMoveAMinorityAndKeepTheLoadEven(t *testing.T) {
	for failures := range 2 {
		checkRandomChanges(t, failures)
	}
}

func checkRandomChanges(t *testing.T, failures int) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, kernels := range []int{4, 5, 6, 7, 8, 9, 15, 64, 256} {
		for hosts := LeastHosts; hosts <= min(kernels, 16); hosts++ {
			l := Layout{Kernels: kernels, Hosts: hosts, Failures: failures}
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

// changed applies a change, and finishes it if it is a plan.
func changed(t *testing.T, l Layout, c Change) Layout {
	t.Helper()
	next := l.Apply(c)
	if next.Planning() {
		for kernel := range l.Kernels {
			vacant := 0
			for seat, id := range next.bySeat(kernel) {
				if id != nobody && next.vacant(kernel, seat) {
					vacant++
				}
			}
			if 2*vacant >= len(next.Seats(kernel)) {
				t.Fatalf("%+v vacates %d seats of kernel %d", c, vacant, kernel)
			}
		}
		l, next = next, next.Apply(Change{Kind: Finish})
	}
	checkSeats(t, l, next)
	return next
}

// settled makes the changes that need no host to come or go.
func settled(t *testing.T, l Layout) Layout {
	t.Helper()
	const mostPlans = 8
	for range mostPlans {
		change := Change{Kind: PlanWiden}
		if !l.Allows(change) {
			change.Kind = PlanLevel
		}
		if !l.Allows(change) {
			return l
		}
		l = changed(t, l, change)
	}
	t.Fatalf("the seats of %d kernels on %v go on moving", l.Kernels, l.Members())
	return l
}

func TestTheSeatsFollowTheNumberOfHosts(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, kernels := range []int{20, 33, 64, 200} {
		for failures := range 3 {
			l, most := Layout{Kernels: kernels, Hosts: 3 + random.IntN(8), Failures: failures}, 0
			for step := range 120 {
				members := l.Members()
				change := Change{Kind: []ChangeKind{Lose, PlanRemove}[random.IntN(2)], Host: members[random.IntN(len(members))]}
				if step/20%2 == 0 {
					change = Change{Kind: PlanAdd, Host: random.IntN(20)}
				} else if l.MustNarrow() {
					l = changed(t, l, Change{Kind: PlanNarrow, Host: change.Host, Second: members[random.IntN(len(members))]})
				}
				if most = max(most, len(members)); !l.Allows(change) {
					continue
				}
				l = settled(t, changed(t, l, change))
				want, hosts := 1, len(l.Members())
				if hosts >= 5 && (failures == 2 || failures == 0 && max(most, hosts) >= 8) {
					want = 2
				}
				fair, counts := kernels/hosts, kernelsByHost(l)
				if l.Bears() != want || l.Copies() != want+1 || len(l.Seats(0)) != 2*want+1 || l.hasStrays() || slices.Max(counts) > fair+2+fair/4 {
					t.Fatalf("with failures = %d, after %+v: hosts with %v kernels bear %d, and kernel 0 has %v", failures, change, counts, l.Bears(), l.Seats(0))
				}
			}
		}
	}
}

func checkSeats(t *testing.T, old, l Layout) {
	t.Helper()
	for kernel := range l.Kernels {
		seats, hosts, moved := l.Seats(kernel), map[int]bool{}, 0
		for seat, id := range l.bySeat(kernel) {
			if id == nobody {
				continue
			}
			was := old.bySeat(kernel)[seat]
			moves := id != was || l.HostOf(id) != old.HostOf(was)
			hosts[l.HostOf(id)] = true
			if moves {
				moved++
			}
			if !l.Exists(id) || moves != (l.tenure(kernel, seat) != old.tenure(kernel, seat)) {
				t.Fatalf("%d kernels on %v: seat %d of kernel %d goes from %d to %d", l.Kernels, l.Members(), seat, kernel, was, id)
			}
		}
		if 2*moved >= len(seats) || len(hosts) < usualSeats || l.Keepers() > 0 && len(hosts) != len(l.Seats(0)) {
			t.Fatalf("%d kernels on %v: %d seats of kernel %d move, to %v", l.Kernels, l.Members(), moved, kernel, seats)
		}
	}
}

func checkChange(t *testing.T, old, l Layout) {
	t.Helper()
	checkSeats(t, old, l)
	load := kernelsByHost(l)
	// A host with half of the kernels could not be lost.
	most, fair := slices.Max(load), l.Kernels/len(l.Members())
	if most > fair+2+fair/4 || 2*most >= l.Kernels && most > (l.Kernels+2)/3 {
		t.Errorf("%d kernels are spread as %v", l.Kernels, load)
	}
}

func TestTheChangesOfAReleaseThatHadOnlyThreeSeatsGiveItsMembers(t *testing.T) {
	l := Layout{Kernels: 32, Hosts: 8}
	for host := range 5 {
		l = l.Apply(Change{Kind: Lose, Host: host})
	}
	l = l.Apply(Change{Kind: PlanAdd, Host: 8}).Apply(Change{Kind: Finish})
	if got := l.Members(); !slices.Equal(got, []int{5, 6, 7, 8}) {
		t.Errorf("the members are %v", got)
	}
}

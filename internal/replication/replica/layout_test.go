package replica

import (
	"math/bits"
	"slices"
	"testing"
)

func TestSeatsAreApartAndSpread(t *testing.T) {
	for _, kernels := range []int{8, 9, 15, 64, 100, 256, 1000} {
		for hosts := 0; hosts <= min(kernels, 40); hosts++ {
			l, held := Layout{Kernels: kernels, Hosts: hosts}, map[int]int{}
			width := usualSeats
			if hosts >= 8 {
				width = wideSeats
			}
			for kernel := range kernels {
				seats, onHosts := l.Seats(kernel), map[int]bool{}
				for _, seat := range seats {
					onHosts[l.HostOf(seat)] = true
					held[seat]++
				}
				if len(seats) != width || seats[0] != kernel || len(onHosts) != min(max(hosts, 1), width) || seats[1] == seats[2] ||
					slices.Min(seats[1:]) < kernels || slices.Max(seats) >= l.Instances() {
					t.Fatalf("%+v: kernel %d has seats %v", l, kernel, seats)
				}
			}
			for seat, logs := range held {
				if fair := (width-1)*kernels/l.Keepers() + 1; logs > 2*fair {
					t.Fatalf("%+v: keeper %d has %d logs, and its share is %d", l, seat, logs, fair)
				}
			}
		}
	}
}

// fatalSets counts the sets of hosts that are a bare majority of some kernel's seats.
func fatalSets(l Layout) int {
	fatal := map[uint64]bool{}
	for kernel := range l.Kernels {
		seats := l.Seats(kernel)
		for subset := range 1 << len(seats) {
			var hosts uint64
			for seat, id := range seats {
				hosts |= uint64(subset>>seat&1) << l.HostOf(id)
			}
			if bits.OnesCount64(hosts) == len(seats)/2+1 {
				fatal[hosts] = true
			}
		}
	}
	return len(fatal)
}

func TestFewSetsOfHostsAreFatal(t *testing.T) {
	for _, c := range []struct{ hosts, failures, first, afterALoss int }{{16, 1, 35, 30}, {16, 2, 40, 30}, {64, 1, 140, 135}, {64, 2, 160, 150}} {
		l := Layout{Kernels: 1024, Hosts: c.hosts, Failures: c.failures}
		if first, later := fatalSets(l), fatalSets(settled(t, l.Apply(Change{Kind: Lose, Host: 5}))); first != c.first || later != c.afterALoss {
			t.Errorf("%+v: %d sets are fatal, and %d after a loss", c, first, later)
		}
	}
}

func kernelsByHost(l Layout) []int {
	counts := make([]int, l.everHosts())
	for kernel := range l.Kernels {
		counts[l.HostOf(kernel)]++
	}
	return counts
}

func TestHostsGetKernelsByWeight(t *testing.T) {
	for _, c := range []struct {
		failures      int
		weights, want []int
	}{
		{1, []int{8, 8, 4}, []int{24, 24, 12}},
		{1, []int{64, 4, 4}, []int{29, 16, 15}}, // it must not have half
		{1, []int{8, 4, 4, 2, 2}, []int{24, 12, 12, 6, 6}},
		{2, []int{10, 10, 10, 10, 6}, []int{13, 13, 13, 13, 8}},
		{2, []int{32, 32, 4, 4, 4, 4}, []int{14, 14, 8, 8, 8, 8}},
	} {
		even, weights := Layout{Kernels: 60, Hosts: len(c.weights), Failures: c.failures}, WeightsOf(c.weights)
		layouts := []Layout{even.Weighted(weights)}
		if even.Hosts > LeastHosts {
			layouts = append(layouts, settled(t, changed(t, even, Change{Kind: PlanLevel, Weights: weights})))
		}
		for _, l := range layouts {
			checkSeats(t, l, l)
			got := kernelsByHost(l)
			if !slices.EqualFunc(got, c.want, func(a, b int) bool { return max(a-b, b-a) <= 1 }) || l.Bears() != c.failures {
				t.Errorf("%+v: version %d has %v, and bears %d", c, l.Version(), got, l.Bears())
			}
		}
	}
}

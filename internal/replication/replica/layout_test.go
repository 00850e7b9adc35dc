package replica

import "testing"

func TestSeatsAreApartAndSpread(t *testing.T) {
	for _, kernels := range []int{8, 9, 15, 64, 100, 256, 1000} {
		for hosts := 0; hosts <= min(kernels, 40); hosts++ {
			l, held := Layout{Kernels: kernels, Hosts: hosts}, map[int]int{}
			for kernel := range kernels {
				seats, onHosts := l.Seats(kernel), map[int]bool{}
				for _, seat := range seats {
					onHosts[l.HostOf(seat)] = true
					held[seat]++
				}
				if seats[0] != kernel || len(onHosts) != min(max(hosts, 1), usualSeats) || seats[1] == seats[2] || min(seats[1], seats[2]) < kernels || max(seats[1], seats[2]) >= l.Instances() {
					t.Fatalf("%+v: kernel %d has seats %v", l, kernel, seats)
				}
			}
			for seat, logs := range held {
				if fair := 2*kernels/l.Keepers() + 1; logs > 2*fair {
					t.Fatalf("%+v: keeper %d has %d logs, and its share is %d", l, seat, logs, fair)
				}
			}
		}
	}
}

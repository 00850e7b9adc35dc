package replica

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// Weights says how much each host can do, in any unit: in decimal, by host and with spaces between. It is text so that Changes can be
// compared. Kernels are dealt out in proportion. A host with none, or with zero, counts as the median one.
type Weights string

// WeightsOf takes a number for each host.
func WeightsOf(byHost []int) Weights {
	var words []string
	for _, weight := range byHost {
		words = append(words, strconv.Itoa(weight))
	}
	return Weights(strings.Join(words, " "))
}

// Of returns the weights of some hosts, each of which is at least one.
func (w Weights) Of(hosts []int) []int {
	words, weights := strings.Fields(string(w)), make([]int, len(hosts))
	var known []int
	for i, host := range hosts {
		if host < len(words) {
			weights[i], _ = strconv.Atoi(words[host])
		}
		if weights[i] > 0 {
			known = append(known, weights[i])
		}
	}
	usual := 1
	if slices.Sort(known); len(known) > 0 {
		usual = known[len(known)/2]
	}
	for i := range weights {
		weights[i] = cmp.Or(max(0, weights[i]), usual)
	}
	return weights
}

// Weights returns those in force. There are none while all hosts have been alike.
func (l Layout) Weights() Weights {
	if l.placement == nil {
		return ""
	}
	return l.placement.weights
}

// Weighted returns the first Layout of a chip whose founders differ. A chip with no keepers has too few kernels for that to matter.
func (l Layout) Weighted(w Weights) Layout {
	if w == "" || l.Keepers() == 0 || l.Hosts < LeastHosts {
		return l
	}
	width := l.firstWidth()
	l = l.successor()
	l.placement.version, l.placement.weights = 0, w
	m := newMover(l, tenure{})
	for kernel := range l.Kernels {
		m.count(kernel, -1)
	}
	for kernel := range l.Kernels { // each goes to the host that is furthest behind so far, so that all get every type of core
		behind := func(host int) int {
			return m.quotas.byHost[host]*(kernel+1) - m.kernels[host]*m.quotas.kernel*l.Kernels
		}
		l.placement.hostOf[kernel] = slices.MaxFunc(l.Members(), func(a, b int) int { return behind(a) - behind(b) })
		l.placement.seats[kernel] = append([]int{kernel}, slices.Repeat([]int{nobody}, width-1)...)
		m.count(kernel, 1)
		for seat := 1; seat < width; seat++ {
			m.placeBackup(kernel, 1+(seat+m.kernels[l.HostOf(kernel)])%(width-1)) // the first stands in, so they take turns at that
		}
	}
	m.begins.since = -1 // or no seat could move, since all have begun with this version
	m.evenLosses()
	for _, tenures := range l.placement.tenures {
		clear(tenures)
	}
	return l
}

// quotas has how many kernels each member should have, in units of which kernel make one.
type quotas struct {
	byHost map[int]int
	kernel int
}

// quotas are in proportion to the weights. But the hosts that may be lost together must have under half of the kernels (majority.go).
func (l Layout) quotas() quotas {
	const fineness = 64
	members, failures := l.Members(), len(l.Seats(0))/2
	weights := l.Weights().Of(members)
	if l.Keepers() == 0 {
		weights = Weights("").Of(members)
	}
	least := fineness * slices.Min(weights)
	for most := fineness * slices.Max(weights); ; most = max(least, most-most/fineness) {
		q, counts := quotas{byHost: map[int]int{}}, []int(nil)
		for i, host := range members {
			weight := min(most, fineness*weights[i])
			q.byHost[host], q.kernel = weight*l.Kernels, q.kernel+weight
		}
		for _, host := range members {
			counts = append(counts, (q.byHost[host]+q.kernel-1)/q.kernel)
		}
		if most == least || l.bearable(counts) >= failures {
			return q
		}
	}
}

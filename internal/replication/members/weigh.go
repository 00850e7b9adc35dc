package members

import (
	"maps"
	"math"
	"slices"
	"time"

	"rookery/internal/replication/replica"
)

// A host's weight is its cores times its speed, as a percentage of the median host's. Each change of weights moves kernels, so a
// speed counts only if it is well off, and has been for most of a minute.
const (
	usualSpeed = 100
	// A speed within alike of the median one counts as that. Weights change once a host's is wrong by more than unlike.
	alike, unlike = 1.15, 1.35
	// paceSamples is how many timings make a Pace.
	paceSamples = 120
)

// Pacer finds a host's Vitals.Pace.
type Pacer struct{ samples []time.Duration }

// Add takes a timing, and returns the pace, or zero while there are too few.
func (p *Pacer) Add(took time.Duration) time.Duration {
	if p.samples = append(p.samples, took); len(p.samples) < paceSamples {
		return 0
	}
	p.samples = p.samples[len(p.samples)-paceSamples:]
	return Median(p.samples)
}

// Weights stand for shortestStand at least. On shared machines a host's speed comes and goes, and to follow it would move kernels every minute.
// So each change that comes soon after the last doubles that time. See journal/sixteen-hosts.md.
const shortestStand, longestStand = time.Minute, 16 * time.Minute

// Weighings is what a controller remembers of the changes of weights.
type Weighings struct {
	last  time.Time
	stand time.Duration
}

// Note takes a change.
func (w *Weighings) Note(now time.Time) {
	if now.Sub(w.last) > w.stand+longestStand {
		w.stand = 0
	}
	w.last, w.stand = now, min(max(2*w.stand, shortestStand), longestStand)
}

// AreFresh reports that the weights are to change only for a new host.
func (w *Weighings) AreFresh(now time.Time) bool { return now.Sub(w.last) < w.stand }

// Weigh returns the weights that some hosts should have, or none if those in force are near enough.
func Weigh(vitals map[int]Vitals, inForce replica.Weights) replica.Weights {
	hosts := slices.Sorted(maps.Keys(vitals))
	var paces []time.Duration
	for _, v := range vitals {
		if v.Cores == 0 {
			return ""
		}
		if v.Pace > 0 {
			paces = append(paces, v.Pace)
		}
	}
	weights, old, usual := make([]int, slices.Max(hosts)+1), inForce.Of(hosts), Median(paces)
	var measured, rounded []float64 // each host's weight, for each unit of that in force
	allAlike := true
	for i, host := range hosts {
		v, speed := vitals[host], 1.0
		if v.Pace > 0 {
			speed = float64(usual) / float64(v.Pace)
		}
		measured = append(measured, float64(v.Cores)*speed/float64(old[i]))
		if weights[host] = v.Cores * usualSpeed; max(speed, 1/speed) > alike {
			weights[host], allAlike = int(math.Ceil(float64(weights[host])*speed)), false
		}
		rounded = append(rounded, float64(weights[host])/float64(old[i]))
	}
	slices.Sort(measured)
	middle := measured[len(measured)/2]
	if max(middle/measured[0], measured[len(measured)-1]/middle) > unlike || allAlike && slices.Min(rounded) != slices.Max(rounded) {
		return replica.WeightsOf(weights)
	}
	return ""
}

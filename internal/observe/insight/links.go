package insight

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"rookery/internal/control/chip/config"
	"rookery/internal/observe/fabric"
)

// FabricUse is what the job asks of a chip's fabric, with threads where the model puts them.
type FabricUse struct {
	config.Fabric
	OS config.OS `json:"os"`
	// Messages counts those of the model. ForReplicas is how many of them only replication needs.
	Messages    uint64 `json:"messages"`
	ForReplicas uint64 `json:"messages_for_replicas"`
	Bytes       uint64 `json:"bytes"`
	// Links has all that were used, and the busiest first. Handling has the share of each core's time that messages take.
	Links    []LinkUse `json:"links"`
	Handling []float64 `json:"handling"`
	// Latencies are in the order of their sums.
	Latencies []Latency `json:"latencies"`
}

// A LinkUse goes one way between two cores. On a crossbar, one of them is -1.
type LinkUse struct {
	From int `json:"from"`
	To   int `json:"to"`
	// Load is the share of the modelled time for which it is busy.
	Load float64 `json:"load"`
}

// Latency says how long calls of one kind wait for their messages. It leaves out those that send none.
type Latency struct {
	Name     string  `json:"name"`
	Calls    uint64  `json:"calls"`
	Messages uint64  `json:"messages"`
	Seconds  float64 `json:"seconds"`
	// Percentiles has 101 times in seconds, from the least to the greatest. Each is within 2%.
	Percentiles []float64 `json:"percentiles"`
}

// A latency is one that is being added up. Its histogram is by the logarithm of the nanoseconds.
type latency struct {
	Latency
	histogram map[int]uint64
}

const bucketsInOctave = 32

func (l *latency) add(nanoseconds float64, messages uint64) {
	l.Calls, l.Messages, l.Seconds = l.Calls+1, l.Messages+messages, l.Seconds+nanoseconds/1e9
	l.histogram[int(math.Round(math.Log2(max(nanoseconds, 1))*bucketsInOctave))]++
}

func (l *latency) finished() Latency {
	var counted uint64
	done := l.Latency
	for _, bucket := range slices.Sorted(maps.Keys(l.histogram)) {
		for counted += l.histogram[bucket]; uint64(len(done.Percentiles))*l.Calls <= 100*counted; {
			done.Percentiles = append(done.Percentiles, math.Round(math.Exp2(float64(bucket)/bucketsInOctave))/1e9)
		}
	}
	return done
}

// percentile takes the report of any file.
func (l *Latency) percentile(p int) float64 {
	if p >= len(l.Percentiles) {
		return 0
	}
	return l.Percentiles[p]
}

// trafficBill adds up the use of a fabric over all parts. Times are in nanoseconds.
type trafficBill struct {
	FabricUse
	links map[fabric.Link]float64
	rows  map[string]*latency
}

func newTrafficBill(d config.Description) trafficBill {
	use := FabricUse{Fabric: d.Fabric, OS: d.ModelOS(), Handling: make([]float64, d.Kernels())}
	return trafficBill{use, map[fabric.Link]float64{}, map[string]*latency{}}
}

func (b *trafficBill) row(name string) *latency {
	if name = bounded(b.rows, name); b.rows[name] == nil {
		b.rows[name] = &latency{Latency{Name: name}, map[int]uint64{}}
	}
	return b.rows[name]
}

func (b *trafficBill) add(n *fabric.Network) {
	b.Messages, b.ForReplicas, b.Bytes = b.Messages+n.Messages, b.ForReplicas+n.ForReplicas, b.Bytes+n.Bytes
	n.Use(func(l fabric.Link, busy float64) { b.links[l] += busy }, func(core int, busy float64) { b.Handling[core] += busy })
}

// describe adds the fabric to the report of a job that took so many nanoseconds.
func (b *trafficBill) describe(r *Report, d config.Description, length float64) {
	const mostLatencies = 100
	use, n := b.FabricUse, fabric.New(d)
	use.Handling, length = nil, max(length, 1)
	for _, busy := range b.Handling {
		use.Handling = append(use.Handling, busy/length)
	}
	for l, busy := range b.links {
		use.Links = append(use.Links, LinkUse{l.From, l.To, busy / length})
	}
	slices.SortFunc(use.Links, func(a, b LinkUse) int { return cmp.Or(cmp.Compare(b.Load, a.Load), a.From-b.From, a.To-b.To) })
	for _, row := range worst(b.rows, mostLatencies, func(a, b *latency) int { return cmp.Or(cmp.Compare(a.Seconds, b.Seconds), cmp.Compare(b.Name, a.Name)) }) {
		if row.Calls > 0 {
			use.Latencies = append(use.Latencies, row.finished())
		}
	}
	r.Fabric, r.LatencySeconds = &use, n.MeanRoundTrip(0)/2/1e9
	r.Costs.PageTransfer = config.Duration(math.Round(n.MeanRoundTrip(pageMessage)))
}

// figures are the same for any report, which may have no fabric.
func (f *FabricUse) figures() []figure {
	all := []figure{{name: "messages in the model"}, {name: "  of them for replicas"}, {name: "load of the busiest link"}, {name: "messages' share of the busiest core"}}
	if f == nil {
		return all
	}
	for i, count := range []uint64{f.Messages, f.ForReplicas} {
		all[i].value, all[i].text = float64(count), Grouped(count)
	}
	for i, share := range []float64{f.busiest(), slices.Max(append(slices.Clone(f.Handling), 0))} {
		all[2+i].value, all[2+i].text = share, percent(share)
	}
	return all
}

func (f *FabricUse) busiest() float64 {
	if len(f.Links) == 0 {
		return 0
	}
	return f.Links[0].Load
}

func (f *FabricUse) latencyOf(call string) *Latency {
	if f != nil {
		if i := slices.IndexFunc(f.Latencies, func(l Latency) bool { return l.Name == call }); i >= 0 {
			return &f.Latencies[i]
		}
	}
	return nil
}

func (f *FabricUse) tables(cores int) []*table {
	if f == nil {
		return nil
	}
	waits, links := &table{title: "Waits for messages, of the calls that sent any"}, &table{title: "The busiest links of the " + f.Topology.String()}
	waits.add("call", "made", "messages each", "median", "99%", "worst", "in all")
	for _, l := range f.Latencies[:min(len(f.Latencies), mostRows)] {
		waits.add(l.Name, Grouped(l.Calls), fmt.Sprintf("%.1f", float64(l.Messages)/float64(l.Calls)),
			seconds(l.percentile(50)), seconds(l.percentile(99)), seconds(l.percentile(100)), seconds(l.Seconds))
	}
	links.add("from", "to", "load")
	for _, l := range f.Links[:min(len(f.Links), mostRows/2)] {
		links.add(endName(l.From), endName(l.To), percent(l.Load))
	}
	return []*table{waits, links, f.grid(cores)}
}

func endName(core int) string {
	if core == fabric.Switch {
		return "the switch"
	}
	return fmt.Sprint(core)
}

// grid draws a mesh or a torus in text.
func (f *FabricUse) grid(cores int) *table {
	t := &table{title: "Each link's busier way, in tenths of the busiest. Core 0 is at the top left", onlyText: true}
	const widest = 32
	width, height := f.Topology.Sides(cores)
	if shape := f.Topology.Shape; shape != config.Mesh && shape != config.Torus || width > widest || len(f.Links) == 0 {
		return t
	}
	loads := map[fabric.Link]float64{}
	for _, l := range f.Links {
		loads[fabric.Link{From: l.From, To: l.To}] = l.Load
	}
	digit := func(a, b int, wraps bool) string {
		load := max(loads[fabric.Link{From: a, To: b}], loads[fabric.Link{From: b, To: a}])
		if load == 0 || wraps && f.Topology.Shape == config.Mesh {
			return " "
		}
		return fmt.Sprint(min(int(10*load/f.busiest()), 9))
	}
	for y := range height {
		var across, down string
		for x := range width {
			across += "o " + digit(y*width+x, y*width+(x+1)%width, x == width-1) + " "
			down += digit(y*width+x, (y+1)%height*width+x, y == height-1) + "   "
		}
		t.add(strings.TrimRight(across, " "))
		if down = strings.TrimRight(down, " "); down != "" || y < height-1 {
			t.add(down)
		}
	}
	return t
}

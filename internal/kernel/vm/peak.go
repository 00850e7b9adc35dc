package vm

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// The most memory that a space has had, for ru_maxrss: its private pages, and those of files that it has touched (touched.go).
// Each counts at its arena's home, whichever kernels have it. While a space spans kernels, each notes when its count has moved by
// mostDrift, and the root adds those histories up when it is asked. So a fault sends nothing, and the sum is out by less than mostDrift for
// each kernel, as Linux's is for each CPU.

func init() { codec.Register((*gatherHistories)(nil), takeHistory{}, History{}) }

const (
	mostDrift   = 32   // pages
	mostSamples = 1024 // beyond which the root gathers every history, so that it can forget their past
)

// A History is a part of one kernel's count of a space's pages over time.
type History struct {
	Space   node.Name
	Kernel  node.ID
	Samples []sample
	Through int64 // the time up to which it is complete
}

type sample struct {
	Time  int64
	Pages int
}

// usage is what a space keeps to know its peak.
type usage struct {
	// peak is the most pages that are known to have been in use, unless the count has grown since.
	peak  int
	grown bool
	// drift is how far the count has moved since the last sample, and rising which way it had moved before.
	drift   int
	rising  bool
	samples []sample
	// gathering says that the root has been asked to gather.
	gathering bool
	// heard has the histories of the other kernels, at the root.
	heard map[node.ID]History
}

// Peak is the most memory that the space has had, in bytes, as far as this kernel has heard.
func (s *Space) Peak() uint64 {
	peak := max(s.usage.peak, s.pagesHomed())
	if len(s.usage.heard) > 0 {
		histories := []History{s.history()}
		for _, id := range slices.Sorted(maps.Keys(s.usage.heard)) {
			histories = append(histories, s.usage.heard[id])
		}
		peak = max(peak, mostAtOnce(histories))
	}
	return uint64(peak) * PageSize
}

// mostAtOnce is the greatest sum at any time. A kernel counts for nothing once its history has ended.
func mostAtOnce(histories []History) (most int) {
	var changes []sample
	for _, h := range histories {
		level := 0
		for _, next := range h.Samples {
			changes, level = append(changes, sample{next.Time, next.Pages - level}), next.Pages
		}
		changes = append(changes, sample{h.Through + 1, -level})
	}
	slices.SortStableFunc(changes, func(a, b sample) int { return cmp.Compare(a.Time, b.Time) })
	sum := 0
	for _, change := range changes {
		sum += change.Pages
		most = max(most, sum)
	}
	return most
}

func (s *Space) history() History {
	n := s.memory.node
	return History{s.name, n.ID, append(slices.Clip(s.usage.samples), sample{n.LearntTime(), s.pagesHomed()}), n.Now()}
}

// TakeHistory returns what the root has not yet heard from this kernel.
func (s *Space) TakeHistory() History {
	h := s.history()
	s.usage.samples, s.usage.drift, s.usage.gathering = nil, 0, false
	return h
}

// Install adds a history to what the root has heard.
func (h History) Install(n *node.Node) {
	s := Of(n).spaces[h.Space]
	if s == nil {
		return
	}
	if s.usage.heard == nil {
		s.usage.heard = map[node.ID]History{}
	}
	earlier := s.usage.heard[h.Kernel]
	h.Samples = slices.Concat(earlier.Samples, h.Samples)
	for i := len(earlier.Samples); i < len(h.Samples); i++ { // a sample is dated by the start of its window
		h.Samples[i].Time = max(h.Samples[i].Time, earlier.Through)
	}
	before := s.heardThrough()
	s.usage.heard[h.Kernel] = h
	if through := s.heardThrough(); through > before {
		s.forgetBefore(through)
	} else if len(h.Samples) > 2*mostSamples {
		s.askToGather()
	}
}

// heardThrough is the time up to which the root has every history.
func (s *Space) heardThrough() int64 {
	through := s.memory.node.LearntTime()
	for _, id := range s.members.Holders() {
		through = min(through, s.usage.heard[id].Through)
	}
	return through
}

func (s *Space) forgetBefore(time int64) {
	s.usage.peak = int(s.Peak() / PageSize)
	s.usage.samples = samplesFrom(s.usage.samples, time)
	for _, id := range slices.Sorted(maps.Keys(s.usage.heard)) {
		h := s.usage.heard[id]
		h.Samples = samplesFrom(h.Samples, time)
		s.usage.heard[id] = h
	}
}

// samplesFrom keeps the samples from a time on, and the last before it, which is dated anew.
func samplesFrom(samples []sample, time int64) []sample {
	first, _ := slices.BinarySearchFunc(samples, time, func(s sample, time int64) int { return cmp.Compare(s.Time, time) })
	if first == 0 {
		return samples
	}
	return append([]sample{{time, samples[first-1].Pages}}, samples[first:]...)
}

func (s *Space) pagesHomed() (pages int) {
	for _, a := range s.arenas {
		if a.pages.atHome() {
			pages += a.pages.frames + a.pages.away + a.filePages()
		}
	}
	return pages
}

// note comes before pagesHomed changes by so many. The sum is taken only where it turns, or has drifted.
func (s *Space) note(change int) {
	u := &s.usage
	if change == 0 {
		return
	}
	if u.grown && change < 0 {
		u.peak = max(u.peak, s.pagesHomed())
	}
	if u.grown = change > 0; !s.Spans() {
		return
	}
	if u.drift += change; u.drift >= mostDrift || u.drift <= -mostDrift {
		s.sample(s.pagesHomed() + change)
	}
}

func (s *Space) sample(pages int) {
	u, now := &s.usage, s.memory.node.LearntTime()
	last, rising := len(u.samples)-1, u.drift >= 0
	if last >= 0 && u.samples[last].Time == now && u.rising == rising {
		u.samples = u.samples[:last]
	}
	u.samples, u.drift, u.rising = append(u.samples, sample{now, pages}), 0, rising
	if len(u.samples) >= mostSamples {
		s.askToGather()
	}
}

// noteAway comes before another kernel begins or ceases to own a page of o.
func (o *Object) noteAway(index uint64, away bool) {
	change := -1
	if away {
		change = 1
	}
	if o.space != nil {
		if away {
			o.arena().untouch(span{index, index + 1})
		}
		o.space.note(change)
	}
	o.away += change
}

func (s *Space) askToGather() {
	if !s.usage.gathering {
		s.usage.gathering = true
		s.memory.node.Post(s.name.Home, &gatherHistories{Space: s.name})
	}
}

type gatherHistories struct {
	Space node.Name
	round node.Round
}

func (r *gatherHistories) Serve(t *node.Task) (any, error) {
	s := Of(t.Node).spaces[r.Space]
	if s != nil && r.round.Len() == 0 {
		for _, id := range s.members.Holders() {
			r.round.Ask(t, id, takeHistory{r.Space})
		}
	}
	if err := r.round.Wait(); err != nil || s == nil {
		return nil, err
	}
	s.usage.gathering = false
	return nil, nil
}

type takeHistory struct{ Space node.Name }

func (r takeHistory) Serve(t *node.Task) (any, error) {
	if s := Of(t.Node).spaces[r.Space]; s != nil {
		return s.TakeHistory(), nil
	}
	return nil, nil
}

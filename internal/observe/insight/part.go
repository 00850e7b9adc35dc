package insight

import (
	"slices"

	"rookery/internal/control/chip/config"
	"rookery/internal/observe/fabric"
	"rookery/internal/parallel"
)

// A part is the steps that have been written since the last was played. There is no barrier between parts: each thread goes
// on from its own time, and each core is free from when it last ran. All that is lost is the gaps on the cores before then,
// and the times of marks but the last of each tally.
type part struct {
	threads []*thread
	// tallies are those that its steps count, which makes so many marks.
	tallies   []*tally
	marks     int
	contested int    // pages
	doubts    doubts // of all parts so far
}

// mostHeld bounds the steps of a thread that are kept for the next part.
const mostHeld = 4096

// takePart gives up the steps that are settled. When they have been played, they must be forgotten.
func (s *script) takePart(last bool) *part {
	p := &part{threads: s.active}
	for _, t := range p.threads {
		if t.process != nil {
			t.process.children.round.end()
		}
	}
	for _, t := range p.threads {
		if t.ended || last {
			t.trimBackground()
		}
		for i := range t.settled(last) {
			step := &t.steps[i]
			if t.inPhases {
				step.trustBarriers()
			}
			p.count(&t.progress)
			p.count(step.counts)
			s.noteDoubt(step)
		}
	}
	for _, tally := range p.tallies {
		tally.first, p.marks = p.marks, p.marks+tally.total-tally.played
	}
	p.findContested()
	p.doubts, s.active, s.parts = s.doubts, nil, s.parts+1
	s.lulls = slices.DeleteFunc(s.lulls, func(l lull) bool { return l.step < l.thread.progress.total })
	for _, t := range p.threads {
		if t.active = false; t.progress.total < t.sofar().count {
			s.activate(t)
		}
	}
	return p
}

// settled counts the steps before a sleep that nobody has yet waited for: that may still turn out to be a wait for something.
func (t *thread) settled(last bool) int {
	from := max(t.awaited-t.progress.played, len(t.steps)-mostHeld, 0)
	if i := slices.IndexFunc(t.steps[from:], func(s step) bool { return s.sleeps }); i >= 0 && !last && !t.ended {
		return from + i
	}
	return len(t.steps)
}

func (p *part) count(t *tally) {
	if t == nil {
		return
	}
	if t.total == t.played {
		t.index, p.tallies = len(p.tallies), append(p.tallies, t)
	}
	t.total++
}

// forget drops the steps of a part that has been played in every way.
func (p *part) forget() {
	for _, t := range p.threads {
		played := t.inPart()
		for i := range played {
			t.computed += played[i].instructions
		}
		t.steps = append([]step(nil), t.steps[len(played):]...)
	}
	for _, t := range p.tallies {
		t.played = t.total
	}
}

// A playing is one way to play the script. It takes the steps that have one of the flipped doubts the other way than usual.
type playing struct {
	placement placement
	flipped   doubts
}

// billed is the playing that gives the modelled time.
var billed = playing{byModel, 0}

// usualPlayings are those that a sound job needs.
var usualPlayings = []playing{{asRun, 0}, billed, {byModel, leastTime}, {byModel, doubtUnseen | doubtMemory}, {byModel, doubtRelay}, {byModel, doubtUnseen}}

// playings are all that the report may need.
var playings = func() []playing {
	all := slices.Clone(usualPlayings)
	for bit := range explanations {
		if one := doubts(1) << bit; one != doubtUnseen {
			all = append(all, playing{byModel, one}, playing{byModel, leastTime &^ one})
		}
		if one := doubts(1) << bit; one != doubtUnseen && one != doubtSleeps { // for a job that turns out to have few sleeps
			all = append(all, playing{byModel, leastTime &^ one &^ doubtSleeps})
		}
	}
	return all
}()

// A stage has what each of the playings keeps from one part to the next, apart from what is in the tallies.
type stage struct {
	chip  config.Description
	usage *usage
	timer *timer
	ends  []ending
	// fabric is nil if the chip has none. Each playing has an empty copy.
	fabric *fabric.Network
}

// An ending is when a playing's last step ended, and when each core last ran.
type ending struct {
	time  float64
	cores []float64
	path  *chain // that leads to that step, in the playing that is billed
}

func newStage(d config.Description, u *usage, t *timer) *stage {
	s := &stage{chip: d, usage: u, timer: t, ends: make([]ending, len(playings))}
	if d.HasFabric() {
		s.fabric = fabric.New(d)
	}
	return s
}

// alike returns the first of the playings that differs from how only in doubts that no step has had.
func (p *part) alike(how playing) int {
	return slices.IndexFunc(playings, func(other playing) bool {
		return other.placement == how.placement && (other.flipped^how.flipped)&p.doubts == 0
	})
}

// playSome plays a part in some ways side by side. Each result has the index of the first playing that is alike.
func (s *stage) playSome(p *part, ways []playing) ([]*player, error) {
	var distinct []int
	for _, how := range ways {
		if i := p.alike(how); !slices.Contains(distinct, i) {
			distinct = append(distinct, i)
		}
	}
	players := make([]*player, len(playings))
	return players, parallel.Each(len(distinct), len(distinct), func(i int) (err error) {
		defer contain(&err)
		players[distinct[i]] = s.play(p, distinct[i])
		return nil
	})
}

// playAll is for a part that is not the last, when it is not known which playings will be asked for.
func (s *stage) playAll(p *part) error {
	players, err := s.playSome(p, playings)
	if err != nil {
		return err
	}
	for _, t := range p.tallies {
		if t.at == nil {
			t.at = make([]float64, len(playings))
		}
	}
	for i, how := range playings {
		played := players[p.alike(how)]
		s.ends[i] = played.ending
		for _, t := range p.tallies {
			c := played.counters[t.index]
			if t.at[i] = max(t.at[i], c.at); how == billed && t.at[i] == c.at {
				t.path = c.path
			}
		}
	}
	p.forget()
	return nil
}

// playLast returns a function that gives the job's end in one of the playings.
func (s *stage) playLast(p *part) (func(playing) ending, error) {
	players, err := s.playSome(p, usualPlayings)
	return func(how playing) ending {
		i := p.alike(how)
		if players[i] == nil {
			players[i] = s.play(p, i)
		}
		return players[i].ending
	}, err
}

package insight

import (
	"math"

	"rookery/internal/chip"
)

// doubts is a set of the ways in which the host's timing can be left in a script. A step has at most one.
// The script is played again without the doubted steps, and if that changes little, the host did too.
type doubts uint8

const (
	doubtOrder doubts = 1 << iota
	doubtSleeps
	doubtTimer
	doubtBusy
	doubtKilled
	doubtPlacement
	// doubtUnseen is the one whose steps are only guesses, and are normally left out.
	doubtUnseen
)

// explanations are in the order of the bits.
var explanations = []struct{ cause, why string }{
	{"order", "threads take locks and serve each other in the order that the host gave them"},
	{"sleeps", "threads sleep again and again while others work, perhaps for as long as the host took"},
	{"timer", "threads wait for a timer, which ran by the host's clock while they worked"},
	{"busy", "threads wait in a busy loop, for as long as the host took"},
	{"killed", "threads work until they are killed, and got as far as the host let them"},
	{"placement", "threads wait for other kernels, as often as this run's placement made them"},
	{"unseen", "threads wait for each other through sockets, file locks or memory, which the model does not follow"},
}

const (
	// tolerance is how far apart the least and the most that a job may take can be, for its figure to be sound.
	tolerance = 0.1
	// fewSleeps is how many sleeps during the job's work are taken to be meant, and not to be a loop.
	fewSleeps = 2
)

// A Doubt is one reason why a modelled time is unsound.
type Doubt struct {
	Cause string `json:"cause"`
	Why   string `json:"why"`
	// Seconds is the modelled time if the doubted steps are taken the other way.
	Seconds float64 `json:"seconds_otherwise"`
}

// doubted returns the doubts that the script has.
func (s *script) doubted() (all doubts) {
	sleeps := 0
	for _, t := range s.threads {
		for i := range t.steps {
			if step := &t.steps[i]; step.doubt != doubtSleeps {
				all |= step.doubt
			} else if step.delay > 0 {
				sleeps++
			}
		}
	}
	if sleeps > fewSleeps {
		all |= doubtSleeps
	}
	return all
}

// unsound says why time, the script's as the model places it, may depend on the host by more than the tolerance.
func unsound(d chip.Description, s *script, time float64) (list []Doubt) {
	present, times := s.doubted(), map[doubts]float64{0: time}
	otherwise := func(flipped doubts) float64 {
		flipped &= present
		if _, known := times[flipped]; !known {
			times[flipped] = play(d, s, byModel, flipped).Time
		}
		return times[flipped]
	}
	if otherwise(doubtUnseen) <= otherwise(^doubtUnseen)*(1+tolerance) {
		return nil
	}
	// Two causes can hide each other, so one counts if it matters alone, or once the others are gone.
	matters := func(a, b float64) bool { return math.Abs(a-b) > min(a, b)*tolerance/float64(len(explanations)) }
	var all []Doubt
	for bit, e := range explanations {
		one := doubts(1) << bit
		if present&one == 0 {
			continue
		}
		doubt := Doubt{e.cause, e.why, otherwise(one) / 1e9}
		all = append(all, doubt)
		if matters(time, otherwise(one)) || matters(otherwise(^doubtUnseen), otherwise(^doubtUnseen&^one)) {
			list = append(list, doubt)
		}
	}
	if list == nil { // they matter only together
		return all
	}
	return list
}

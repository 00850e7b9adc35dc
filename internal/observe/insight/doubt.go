package insight

import "math"

// doubts is a set of the ways in which the host's timing can be left in a script. A step has at most one.
// The script is played again without the doubted steps, and if that changes little, the host did too.
type doubts uint16

const (
	// doubtOrder is for a wait that the thread may have ended sooner on the chip, if what came before it on the host
	// came after it there. Taken the other way, each begins a new turn: see turns in play.go.
	doubtOrder doubts = 1 << iota
	doubtSleeps
	doubtTimer
	doubtBusy
	doubtKilled
	doubtPlacement
	// doubtUnseen is the one whose steps are only guesses, and are normally left out.
	doubtUnseen
	// doubtMemory is a further guess, which is tried only on top of that, and doubtRelay one that is tried alone: see memory.go.
	doubtMemory
	doubtRelay
	guesses = doubtUnseen | doubtMemory | doubtRelay

	// leastTime are those that give it, when they are taken the other way.
	leastTime = doubtUnseen - 1
)

// explanations are in the order of the bits, up to doubtUnseen.
var explanations = []struct{ cause, why string }{
	{"order", "threads serve each other, or hold locks for long, in the order that the host gave them"},
	{"sleeps", "threads sleep again and again while others work, perhaps for as long as the host took"},
	{"timer", "threads wait for a timer, which ran by the host's clock while they worked"},
	{"busy", "threads wait in a busy loop, for as long as the host took"},
	{"killed", "threads work until they are killed, and got as far as the host let them"},
	{"placement", "threads wait for other kernels, as often as this run's placement made them"},
	{"unseen", "threads wait for each other through sockets, file locks, memory or other means that the model does not follow"},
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

func (s *script) noteDoubt(step *step) {
	if step.doubt != doubtSleeps || step.delay > 0 {
		s.doubts |= step.doubt
	}
	if step.doubt == doubtSleeps && step.delay > 0 {
		s.sleeps++
	}
}

// doubted returns the doubts that the script has.
func (s *script) doubted() doubts {
	if s.sleeps <= fewSleeps {
		return s.doubts &^ doubtSleeps
	}
	return s.doubts
}

// unsound says why the script's time may depend on the host by more than the tolerance. timeWith plays it.
func unsound(present doubts, timeWith func(flipped doubts) float64) (list []Doubt) {
	time := timeWith(0)
	otherwise := func(flipped doubts) float64 { return timeWith(flipped & present) }
	if allowed := otherwise(leastTime) * (1 + tolerance); otherwise(doubtUnseen) <= allowed {
		if most := max(otherwise(doubtUnseen|doubtMemory), otherwise(doubtRelay)); most > allowed {
			return []Doubt{{"memory", "threads share memory, and one that is ahead on the chip may have to wait there for another, with no call", most / 1e9}}
		}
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
		if matters(time, otherwise(one)) || matters(otherwise(leastTime), otherwise(leastTime&^one)) {
			list = append(list, doubt)
		}
	}
	if list == nil { // they matter only together
		return all
	}
	return list
}

// Package insight makes sense of the events of an observed job: as lines like strace's, and as a model
// of how the job would have run on the chip, from which come a timeline and a report.
//
// # The model
//
// The host's clock says little about the chip: it runs all cores at one speed, and fewer at once than
// the chip has. So the events are turned into a script of what each thread computed and waited for
// (script.go, order.go), and that is played on the chip's cores (play.go):
//
//   - An instruction takes one cycle, and a core runs one thread at a time.
//   - A call or a fault that waited for another kernel takes one round trip, and a migration one way.
//     The kernels' own work takes no time.
//   - A thread that waits for another goes on no earlier than that one got to what it waited for.
//   - A sleep takes as long as it asked for. A loop of timeouts lasts until what it waited for (sleep.go).
//
// Where the kernels put a thread depends on the host's timing. So the script is played twice: with
// threads where they were, and with those that are free to move where the model puts them.
//
// Some of what a job does may follow from the host's timing in ways that its calls do not show. Such
// steps are marked, and if they decide more than a tenth of the time, it is reported as unsound (doubt.go).
package insight

import (
	"rookery/internal/chip"
	"rookery/internal/kernel/event"
)

// A Span is a time for which a core ran a thread. Times are modelled nanoseconds from the job's start.
type Span struct {
	Start, End float64
	PID, TID   int32
	Program    string
}

// A Move is a migration.
type Move struct {
	From, To int
	TID      int32
	Left     float64
}

// A Run is one playing of a job.
type Run struct {
	// Time is when the last thread ended.
	Time float64
	// Spans has each core's, in order, and Instructions how many they hold.
	Spans        [][]Span
	Instructions []uint64
	Moves        []Move
	// Waits has, for each event, how long the thread was held up by it.
	Waits []float64
}

// Model is a job as the chip would have run it.
type Model struct {
	Chip   chip.Description
	Events []event.Event
	// Run has threads where the kernels put them.
	Run
	// WellPlaced is the job's time with threads where the model puts them.
	WellPlaced float64
	// Unsound says why that time may depend on the host, if it may.
	Unsound []Doubt

	faults []fault
}

// NewModel plays a job's events. program names its first.
func NewModel(d chip.Description, program string, events []event.Event) *Model {
	s := newScript(program, events, float64(d.MessageLatency()))
	m := &Model{Chip: d, Events: events, WellPlaced: play(d, s, byModel, 0).Time, Run: play(d, s, asRun, 0), faults: s.faults}
	m.Unsound = unsound(d, s, m.WellPlaced)
	return m
}

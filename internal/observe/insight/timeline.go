package insight

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"

	"rookery/internal/control/chip/config"
)

// A span is a time for which a core ran a thread. Times are modelled nanoseconds from the job's start.
type span struct {
	start, end float64
	thread     *thread
	program    *Program
}

// A timeline is written in a format that Perfetto opens: a track for each kernel that was used, and an arrow for each
// migration. A nil one writes nothing.
type timeline struct {
	chip      config.Description
	out       *bufio.Writer
	separator string
	open      []span // the last of each core, which may still grow
	arrows    int
}

// A footing is a moment within a span, where an arrow can end.
type footing struct {
	core int
	time float64
}

// A trail is what a timeline keeps of a thread.
type trail struct {
	last  footing
	moved bool // since then
}

// traceEvent is a record of Chrome's trace format. Times are in microseconds.
type traceEvent struct {
	Phase    string         `json:"ph"`
	Name     string         `json:"name"`
	Category string         `json:"cat,omitempty"`
	Process  int            `json:"pid"`
	Track    int            `json:"tid"`
	Time     float64        `json:"ts"`
	Duration float64        `json:"dur,omitempty"`
	ID       int            `json:"id,omitempty"`
	Binding  string         `json:"bp,omitempty"`
	Args     map[string]any `json:"args,omitempty"`
}

func newTimeline(d config.Description, w io.Writer) *timeline {
	if w == nil {
		return nil
	}
	t := &timeline{chip: d, out: bufio.NewWriter(w), separator: `{"traceEvents":[`, open: make([]span, d.Kernels())}
	t.write(traceEvent{Phase: "M", Name: "process_name", Args: map[string]any{"name": "the chip, in modelled time"}})
	return t
}

func (t *timeline) write(e traceEvent) {
	e.Process, e.Track, e.Time, e.Duration = 1, e.Track+1, e.Time/1e3, e.Duration/1e3 // track 0 is special
	text, _ := json.Marshal(e)
	fmt.Fprintf(t.out, "%s\n%s", t.separator, text)
	t.separator = ","
}

func (s span) lastFooting(core int) footing { return footing{core, max(s.end-1, (s.start+s.end)/2)} }

func (t *timeline) add(core int, s span) {
	if t == nil {
		return
	}
	if trail := s.thread.trail; trail.moved {
		t.arrows++
		arrow := traceEvent{Name: "migration", Category: "migration", ID: t.arrows, Phase: "s", Track: trail.last.core, Time: trail.last.time}
		t.write(arrow)
		arrow.Phase, arrow.Track, arrow.Time, arrow.Binding = "f", core, min(s.start+1, (s.start+s.end)/2), "e"
		t.write(arrow)
	}
	s.thread.trail = trail{last: s.lastFooting(core)}
	switch open := &t.open[core]; {
	case open.thread == s.thread && open.program == s.program && open.end == s.start:
		open.end = s.end
		return
	case open.thread == nil:
		name := fmt.Sprintf("kernel %d (%s)", core, t.chip.Core(core).Type)
		t.write(traceEvent{Phase: "M", Name: "thread_name", Track: core, Args: map[string]any{"name": name}})
	}
	t.flush(core)
	t.open[core] = s
}

// move notes that a thread leaves a core. One that moves before its first instruction leaves from what ran last there,
// most often its parent.
func (t *timeline) move(mover *thread, core int, now float64) {
	if t == nil {
		return
	}
	if open := t.open[core]; mover.trail.last.time == 0 && open.start < now {
		open.end = min(open.end, now)
		mover.trail.last = open.lastFooting(core)
	}
	mover.trail.moved = mover.trail.last.time > 0
}

func (t *timeline) flush(core int) {
	if s := t.open[core]; s.thread != nil {
		t.write(traceEvent{
			Phase: "X", Name: s.program.Name, Track: core, Time: s.start, Duration: s.end - s.start,
			Args: map[string]any{"pid": s.thread.pid, "tid": s.thread.tid},
		})
	}
}

func (t *timeline) close() error {
	if t == nil {
		return nil
	}
	for core := range t.open {
		t.flush(core)
	}
	fmt.Fprintln(t.out, "\n]}")
	return t.out.Flush()
}

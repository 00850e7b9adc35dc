package insight

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"sort"
)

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

// WriteTimeline writes the model in a format that Perfetto opens: a track for each kernel that was used,
// and an arrow for each migration.
func (m *Model) WriteTimeline(w io.Writer) error {
	out := bufio.NewWriter(w)
	separator := `{"traceEvents":[`
	add := func(e traceEvent) {
		e.Process, e.Track, e.Time, e.Duration = 1, e.Track+1, e.Time/1e3, e.Duration/1e3 // track 0 is special
		text, _ := json.Marshal(e)
		fmt.Fprintf(out, "%s\n%s", separator, text)
		separator = ","
	}
	add(traceEvent{Phase: "M", Name: "process_name", Args: map[string]any{"name": "the chip, in modelled time"}})
	for core, spans := range m.Spans {
		if len(spans) > 0 {
			name := fmt.Sprintf("kernel %d (%s)", core, m.Chip.Core(core).Type)
			add(traceEvent{Phase: "M", Name: "thread_name", Track: core, Args: map[string]any{"name": name}})
		}
		for _, s := range spans {
			add(traceEvent{
				Phase: "X", Name: s.Program, Track: core, Time: s.Start, Duration: s.End - s.Start,
				Args: map[string]any{"pid": s.PID, "tid": s.TID},
			})
		}
	}
	for i, move := range m.Moves {
		// An arrow's ends must lie inside spans.
		if from, to := m.around(move); from != nil && to != nil {
			arrow := traceEvent{Name: "migration", Category: "migration", ID: i + 1}
			arrow.Phase, arrow.Track, arrow.Time = "s", move.From, max(from.End-1, (from.Start+from.End)/2)
			add(arrow)
			arrow.Phase, arrow.Track, arrow.Time, arrow.Binding = "f", move.To, min(to.Start+1, (to.Start+to.End)/2), "e"
			add(arrow)
		}
	}
	fmt.Fprintln(out, "\n]}")
	return out.Flush()
}

// around returns the thread's last span before a move and its first after it, or nil if there is none near.
// A thread that moves before its first instruction leaves from what ran last there, most often its parent.
func (m *Model) around(move Move) (from, to *Span) {
	const near = 256
	firstAfter := func(spans []Span) int {
		return sort.Search(len(spans), func(i int) bool { return spans[i].Start >= move.Left })
	}
	source, target := m.Spans[move.From], m.Spans[move.To]
	for i, n := firstAfter(source)-1, 0; i >= 0 && n < near && from == nil; i, n = i-1, n+1 {
		if source[i].TID == move.TID {
			from = &source[i]
		}
	}
	if i := firstAfter(source) - 1; from == nil && i >= 0 {
		from = &source[i]
	}
	for i, n := firstAfter(target), 0; i < len(target) && n < near && to == nil; i, n = i+1, n+1 {
		if target[i].TID == move.TID {
			to = &target[i]
		}
	}
	return from, to
}

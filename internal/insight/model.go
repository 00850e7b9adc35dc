// Package insight makes sense of the events of an observed job: as lines like strace's, and as a model
// of how the job would have run on the chip, from which come a timeline and a report.
//
// # The model
//
// The host's clock says little about the chip: it runs all cores at one speed, and fewer at once than
// the chip has. So the job is played again, in the order in which things happened, with a clock for each
// thread:
//
//   - An instruction takes one cycle of the core that really ran it, and a core runs one thread at a time.
//   - A call or a fault that waited for another kernel takes one round trip, and a migration one way.
//     The kernels' own work takes no time.
//   - A thread that waits for another goes on no earlier than that one got to what it waited for.
//   - A sleep takes as long as it did.
package insight

import (
	"cmp"
	"path"
	"slices"
	"sort"

	"rookery/internal/abi"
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

// Model is a job as the chip would have run it.
type Model struct {
	Chip chip.Description
	// Time is when the last thread ended.
	Time float64
	// Spans has each core's, in order, and Instructions how many they hold.
	Spans        [][]Span
	Instructions []uint64
	Moves        []Move
	// Events are the job's. Waits has, for each, how long the thread was held up by it.
	Events []event.Event
	Waits  []float64

	faults  []fault
	busy    [][]interval
	threads map[int32]*thread
	// What threads wait for, and when it last happened.
	ended   map[int32]float64 // of processes
	futexes map[futex]float64
	sent    map[event.File]float64
	stirred float64 // any of those, or a signal
	peers   map[event.File]event.File
}

type interval struct{ start, end float64 }

type thread struct {
	time         float64
	instructions uint64
	program      string
	execed       float64 // when
}

// A fault is a wait for a page, by a thread of the program at some path.
type fault struct {
	program string
	addr    uint64
	kernel  uint16
}

type futex struct {
	pid  int32
	addr uint64
}

// NewModel plays a job's events. program names its first.
func NewModel(d chip.Description, program string, events []event.Event) *Model {
	m := &Model{
		Chip: d, Events: events, Waits: make([]float64, len(events)),
		Spans: make([][]Span, d.Kernels()), Instructions: make([]uint64, d.Kernels()), busy: make([][]interval, d.Kernels()),
		threads: map[int32]*thread{}, ended: map[int32]float64{}, futexes: map[futex]float64{},
		sent: map[event.File]float64{}, peers: map[event.File]event.File{},
	}
	// Each event is two steps. A call wakes others when it begins, and is woken before it ends.
	when := func(step int) int64 { return [2]int64{events[step/2].Began, events[step/2].Ended}[step%2] }
	steps := make([]int, 2*len(events))
	for i := range steps {
		steps[i] = i
	}
	slices.SortStableFunc(steps, func(a, b int) int { return cmp.Compare(when(a), when(b)) })
	for _, step := range steps {
		e := &events[step/2]
		t := m.threads[e.TID]
		if t == nil { // the first, or one that has taken its process's id in exec
			t = &thread{time: m.ended[e.PID], program: program}
			m.threads[e.TID] = t
		}
		if step%2 == 0 {
			m.run(t, e)
			m.begin(t, e)
		} else {
			m.Waits[step/2] = m.resumption(t, e) - t.time
			t.time += m.Waits[step/2]
		}
		m.Time = max(m.Time, t.time)
	}
	for _, spans := range m.Spans {
		slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.Start, b.Start) })
	}
	return m
}

// run gives a thread the first free time of its core, for the instructions that came before an event.
func (m *Model) run(t *thread, e *event.Event) {
	core, count := int(e.Kernel), e.Instructions-min(t.instructions, e.Instructions)
	t.instructions = e.Instructions
	m.Instructions[core] += count
	for left := float64(count) * 1e9 / float64(m.Chip.Core(core).Clock); left > 0; {
		busy := m.busy[core]
		i := sort.Search(len(busy), func(i int) bool { return busy[i].end > t.time })
		if i < len(busy) && busy[i].start <= t.time {
			t.time = busy[i].end
			continue
		}
		taken := interval{t.time, t.time + left}
		if left = 0; i < len(busy) && busy[i].start < taken.end {
			left, taken.end = taken.end-busy[i].start, busy[i].start
		}
		m.occupy(core, i, taken)
		m.addSpan(core, Span{taken.start, taken.end, e.PID, e.TID, path.Base(t.program)})
		t.time = taken.end
	}
}

// occupy puts an interval at its place i, and joins it to those that it touches.
func (m *Model) occupy(core, i int, taken interval) {
	busy, j := m.busy[core], i
	if i > 0 && busy[i-1].end == taken.start {
		i, taken.start = i-1, busy[i-1].start
	}
	if j < len(busy) && busy[j].start == taken.end {
		j, taken.end = j+1, busy[j].end
	}
	m.busy[core] = slices.Replace(busy, i, j, taken)
}

func (m *Model) addSpan(core int, s Span) {
	if spans := m.Spans[core]; len(spans) > 0 {
		if last := &spans[len(spans)-1]; last.TID == s.TID && last.Program == s.Program && last.End == s.Start {
			last.End = s.End
			return
		}
	}
	m.Spans[core] = append(m.Spans[core], s)
}

// Latency is how long a message takes, in nanoseconds.
func (m *Model) Latency() float64 { return float64(m.Chip.MessageLatency()) }

// begin notes what others may be waiting for.
func (m *Model) begin(t *thread, e *event.Event) {
	switch name := nameOf(e); {
	case e.Kind == event.Leave:
		m.Moves = append(m.Moves, Move{int(e.Kernel), int(e.Number), e.TID, t.time})
		return
	case e.Kind == event.Fault:
		m.faults = append(m.faults, fault{t.program, e.Args[0], e.Kernel})
		return
	case e.Kind == event.End || name == "exit": // which wakes a joiner before the thread has ended
		m.ended[e.PID] = max(m.ended[e.PID], t.time)
	case e.Errno != 0:
		return
	case name == "clone" || name == "clone3":
		m.threads[int32(e.Result)] = &thread{time: t.time, program: t.program}
		return
	case name == "execve":
		t.program, t.execed = e.Texts[0], t.time
		return
	case name == "pipe2" || name == "socketpair":
		m.peers[e.Files[0]], m.peers[e.Files[1]] = e.Files[1], e.Files[0]
		return
	case name == "futex" && !isFutexWait(e):
		m.futexes[futex{e.PID, e.Args[0]}] = t.time
	case name == "write" || name == "writev" || name == "sendto" || name == "sendmsg":
		peer, isPipe := m.peers[e.Files[0]]
		if !isPipe {
			return
		}
		m.sent[peer] = t.time
	case name != "kill" && name != "tgkill":
		return
	}
	m.stirred = t.time
}

func isFutexWait(e *event.Event) bool {
	op := e.Args[1] & 0x7f
	return op == abi.FUTEX_WAIT || op == abi.FUTEX_WAIT_BITSET
}

// resumption is when a thread goes on after an event.
func (m *Model) resumption(t *thread, e *event.Event) float64 {
	own := t.time
	if e.Crossed {
		own += 2 * m.Latency()
	}
	slept := own + float64(e.Ended-e.Began)
	switch nameOf(e) {
	case "move":
		return own + m.Latency()
	case "nanosleep", "clock_nanosleep":
		return slept
	case "wait4":
		return max(own, m.ended[int32(e.Result)])
	case "clone", "clone3": // vfork waits for the child's exec
		if child := m.threads[int32(e.Result)]; e.Args[0]&abi.CLONE_VFORK != 0 && e.Errno == 0 && child != nil {
			return max(own, child.execed)
		}
	case "read", "readv", "recvfrom", "recvmsg":
		if _, isPipe := m.peers[e.Files[0]]; isPipe && e.Result == 0 && e.Errno == 0 {
			return max(own, m.stirred) // the end of the file: most often its writer's
		}
		return max(own, m.sent[e.Files[0]])
	case "futex":
		switch woken, known := m.futexes[futex{e.PID, e.Args[0]}]; {
		case !isFutexWait(e):
		case abi.Errno(e.Errno) == abi.ETIMEDOUT:
			return slept
		case known:
			return max(own, woken)
		default: // a thread's end wakes those who join it
			return max(own, m.ended[e.PID])
		}
	case "ppoll", "pselect6", "epoll_pwait", "waitid", "rt_sigsuspend", "rt_sigtimedwait":
		if timedOut := e.Result == 0 && e.Errno == 0 && nameOf(e) != "waitid"; e.Waited && timedOut {
			return slept
		} else if e.Waited {
			return max(own, m.stirred)
		}
	}
	return own
}

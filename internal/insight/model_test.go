package insight

import (
	"math"
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/chip"
	"rookery/internal/kernel/event"
)

// A story is a job's calls, in the order in which a host made them. Each thread is a process.
type story struct {
	events   []event.Event
	executed map[int32]uint64
}

// call adds one that comes after so many milliseconds of computing on the chip.
func (s *story) call(pid int32, milliseconds uint64, name string, e event.Event) {
	if s.executed == nil {
		s.executed = map[int32]uint64{}
	}
	s.executed[pid] += milliseconds * 1e6
	e.PID, e.TID, e.Instructions, e.Number = pid, pid, s.executed[pid], uint64(slices.Index(abi.SyscallNames[:], name))
	e.Began = int64(len(s.events)+1) * 1e9
	e.Ended = e.Began + 1
	s.events = append(s.events, e)
}

func (s *story) fork(children ...int32) {
	for _, child := range children {
		s.call(1, 0, "clone", event.Event{Result: uint64(child)})
	}
}

func (s *story) exit(pid int32, milliseconds uint64) {
	s.call(pid, milliseconds, "exit_group", event.Event{})
}

func (s *story) reap(options uint64, children ...int32) {
	for _, child := range children {
		s.call(1, 0, "wait4", event.Event{Args: [6]uint64{0: math.MaxUint64, 2: options}, Result: uint64(child)})
	}
}

func (s *story) model() *Model {
	s.exit(1, 0)
	m := NewModel(chip.Description{Cores: []chip.CoreType{{Count: 8, Clock: 1e9}}}, "make", nil)
	m.Add(s.events)
	_ = m.Finish()
	return m
}

func (s *story) takes(t *testing.T, milliseconds float64) {
	t.Helper()
	m := s.model()
	if math.Abs(m.WellPlaced/1e6-milliseconds) > 0.01 || len(m.Unsound) > 0 {
		t.Errorf("it takes %.2f ms, and not %.0f; unsound for %v", m.WellPlaced/1e6, milliseconds, m.Unsound)
	}
}

// On the chip, make -j3 starts 5 when 2 ends, though on the host it found 2 and 3 ended together.
func TestParentThatLaggedOnTheHost(t *testing.T) {
	var s story
	s.fork(2, 3, 4)
	s.exit(2, 10)
	s.exit(3, 50)
	s.reap(abi.WNOHANG, 2, 3)
	s.fork(5, 6)
	s.exit(4, 60)
	s.exit(5, 100)
	s.exit(6, 10)
	s.reap(0, 4, 5, 6)
	s.takes(t, 110)
}

func TestParentThatWaitsForAllFirst(t *testing.T) {
	var s story
	s.fork(2, 3)
	s.exit(2, 10)
	s.exit(3, 50)
	s.reap(abi.WNOHANG, 2, 3)
	s.fork(4, 5)
	s.exit(4, 100)
	s.exit(5, 10)
	s.reap(0, 4, 5)
	s.takes(t, 150)
}

// The host ended the long child first. On the chip, the third starts when the short one ends.
func TestParentThatPollsItsChildren(t *testing.T) {
	var s story
	collect := func(child int32, milliseconds, alive uint64) {
		s.exit(child, milliseconds)
		s.call(1, 0, "ppoll", event.Event{Args: [6]uint64{1: alive}, Result: 1})
		s.call(1, 0, "wait4", event.Event{Args: [6]uint64{uint64(child)}, Result: uint64(child)})
	}
	s.fork(2, 3)
	collect(2, 100, 2)
	s.fork(4)
	collect(3, 10, 2)
	collect(4, 100, 1)
	s.takes(t, 110)
}

// On the host the thread had ended by the time that it was joined, if it was, so no call shows the join.
func TestJoinWithoutACallIsUnsound(t *testing.T) {
	var s story
	s.fork(2)
	s.call(2, 100, "exit", event.Event{})
	s.events[1].PID = 1
	s.call(1, 10, "getpid", event.Event{})
	s.call(1, 100, "getpid", event.Event{})
	if m := s.model(); len(m.Unsound) != 1 || m.Unsound[0].Cause != "unseen" || math.Abs(m.Unsound[0].Seconds-0.2) > 1e-5 {
		t.Errorf("%.0f ms is unsound for %v", m.WellPlaced/1e6, m.Unsound)
	}
}

// The reader lagged on the host until both bytes were there. It needed only the first to begin.
func TestReaderThatLaggedOnTheHost(t *testing.T) {
	in, out := event.File{Serial: 1}, event.File{Serial: 2}
	for name, connect := range map[string]func(*story){
		"pipe": func(s *story) { s.call(1, 0, "pipe2", event.Event{Files: [2]event.File{in, out}}) },
		"FIFO": func(s *story) {
			s.call(1, 0, "mknodat", event.Event{Texts: []string{"fifo"}})
			s.call(1, 0, "openat", event.Event{Texts: []string{"fifo"}, Files: [2]event.File{in}})
			s.call(1, 0, "openat", event.Event{Texts: []string{"fifo"}, Files: [2]event.File{out}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			var s story
			connect(&s)
			s.fork(2)
			s.call(2, 10, "write", event.Event{Files: [2]event.File{out}, Result: 1})
			s.call(2, 90, "write", event.Event{Files: [2]event.File{out}, Result: 1})
			s.exit(2, 0)
			s.call(1, 0, "read", event.Event{Files: [2]event.File{in}, Result: 1})
			s.call(1, 100, "read", event.Event{Files: [2]event.File{in}, Result: 1})
			s.takes(t, 110)
		})
	}
}

package insight

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/event"
)

var eightCores = config.Description{Costs: new(config.Costs), Cores: []config.CoreType{{Count: 8, Clock: 1e9}}}

// A story is a job's calls, in the order in which a host made them. Each thread is a process.
type story struct {
	told     int // how many events came before these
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
	e.Began = int64(s.told+len(s.events)+1) * 1e9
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
	m := NewModel(eightCores, "make", nil)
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

// thread is call, for a thread of process 1.
func (s *story) thread(tid int32, milliseconds uint64, name string, e event.Event) {
	s.call(tid, milliseconds, name, e)
	s.events[len(s.events)-1].PID = 1
}

func waitFor(address, expected uint64) event.Event {
	return event.Event{Args: [6]uint64{address, abi.FUTEX_WAIT, expected}}
}

func wakeAt(address uint64) event.Event {
	return event.Event{Args: [6]uint64{address, abi.FUTEX_WAKE, 1}}
}

// The host had one thread far ahead of the other when they met.
func TestOnlyALockThatIsHeldBrieflyIsFree(t *testing.T) {
	for name, c := range map[string]struct {
		expected, held uint64
		takes          float64
	}{"a brief lock": {2, 0, 110}, "a long lock": {2, 10, 210}, "a hand-over": {0, 0, 200}} {
		t.Run(name, func(t *testing.T) {
			var s story
			s.fork(2)
			s.thread(2, 100, "futex", wakeAt(64))
			s.thread(1, 10, "futex", waitFor(64, c.expected))
			s.thread(1, c.held, "futex", wakeAt(64))
			s.thread(1, 100, "getpid", event.Event{})
			s.takes(t, c.takes)
		})
	}
}

// A dispatcher heard first of the long task. On the chip it might have heard of the short one, and started the third sooner,
// unless that reads what the long one made.
func TestServingInTheHostsOrder(t *testing.T) {
	for file, sound := range map[string]bool{"/made": true, "/other": false} {
		var s story
		s.fork(2, 3)
		s.thread(2, 100, "renameat2", event.Event{Texts: []string{"/draft", "/made"}})
		s.thread(2, 0, "futex", wakeAt(64))
		s.thread(1, 0, "futex", waitFor(64, 0))
		s.thread(3, 10, "futex", wakeAt(64))
		s.thread(1, 0, "futex", waitFor(64, 1))
		s.fork(4)
		s.call(4, 0, "openat", event.Event{Texts: []string{file}})
		s.exit(4, 100)
		s.reap(0, 4)
		m := s.model()
		if math.Abs(m.WellPlaced-200e6) > 1e4 || sound != (len(m.Unsound) == 0) || !sound && m.Unsound[0].Cause != "order" {
			t.Errorf("reading %s, %.0f ms is unsound for %v", file, m.WellPlaced/1e6, m.Unsound)
		}
	}
}

// pool has a parent keep four children at work, each of which makes a pipe, a file and a futex of its own.
func (s *story) pool(children int32, tell func([]event.Event)) {
	const width = 4
	for child := int32(2); child < 2+children+width; child++ {
		if done := child - width; done >= 2 {
			files := [2]event.File{{Serial: uint64(2 * done)}, {Serial: uint64(2*done + 1)}}
			s.call(done, 1+uint64(done)%3, "pipe2", event.Event{Files: files})
			s.call(done, 1, "renameat2", event.Event{Texts: []string{"a", fmt.Sprint("/", done)}})
			s.call(done, 1, "futex", wakeAt(64))
			s.exit(done, 0)
			s.call(done, 0, "exit_group", event.Event{Kind: event.End})
			s.reap(0, done)
			delete(s.executed, done)
		}
		if child < 2+children {
			s.fork(child)
		}
		tell(s.events)
		s.told, s.events = s.told+len(s.events), s.events[:0]
	}
}

func TestPartsAddUpToTheWhole(t *testing.T) {
	const children, want = 3000, 3000 * 4e6 / 4
	for _, part := range []int{partEvents, 1000} {
		m := NewModel(eightCores, "make", nil)
		m.setPart(part)
		new(story).pool(children, m.Add)
		if _ = m.Finish(); math.Abs(m.WellPlaced/want-1) > 0.02 || math.Abs(m.AsRun/(4*want)-1) > 0.001 || len(m.Unsound) > 0 {
			t.Errorf("in parts of %d, it takes %.0f ms, or %.0f ms on one core; unsound for %v", part, m.WellPlaced/1e6, m.AsRun/1e6, m.Unsound)
		}
	}
}

// The timeouts of a thread that waits are dropped, though parts are played meanwhile.
func TestAWaitThatOutlastsAPart(t *testing.T) {
	var s story
	s.fork(2)
	timed := event.Event{Args: [6]uint64{64, abi.FUTEX_WAIT, 0, 8}, Timeout: 1e9}
	for range 100 {
		s.thread(2, 1, "getpid", event.Event{})
		timed.Errno = uint16(abi.ETIMEDOUT)
		s.thread(1, 0, "futex", timed)
		s.events[len(s.events)-1].Ended += 5e8
	}
	s.thread(2, 0, "futex", wakeAt(64))
	timed.Errno = 0
	s.thread(1, 0, "futex", timed)
	s.exit(1, 0)
	m := NewModel(eightCores, "make", nil)
	m.setPart(10)
	for events := range slices.Chunk(s.events, 1) {
		m.Add(events)
	}
	if _ = m.Finish(); math.Abs(m.WellPlaced-100e6) > 1e4 {
		t.Errorf("it takes %.0f ms", m.WellPlaced/1e6)
	}
}

func TestMemoryDoesNotGrowWithTheJob(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute under the race detector")
	}
	const children, early = 8 * generation, 4 * generation
	m := NewModel(eightCores, "make", nil)
	m.setPart(1000)
	var used []uint64
	var told int
	new(story).pool(children, func(events []event.Event) {
		if m.Add(events); told == early || told == children {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			used = append(used, stats.HeapAlloc)
		}
		told++
	})
	if used[1] > used[0]+1<<20 {
		t.Errorf("the heap has grown from %d to %d bytes", used[0], used[1])
	}
}

func TestLongPathsAreToldApartButNotHeld(t *testing.T) {
	const calls = 20_000
	long := func(i int) string { return fmt.Sprint("/", strings.Repeat("x", 2000), i, strings.Repeat("x", 2000)) }
	var before, after runtime.MemStats
	m := NewModel(eightCores, "make", nil)
	runtime.GC()
	runtime.ReadMemStats(&before)
	for i := range calls {
		var s story
		s.told = i
		s.call(1, 0, "linkat", event.Event{Texts: []string{long(-i), long(i)}})
		m.Add(s.events)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	if _ = m.Finish(); after.HeapAlloc > before.HeapAlloc+calls*1500 || len(m.script.made.young) != calls {
		t.Errorf("%d paths take %d bytes", len(m.script.made.young), after.HeapAlloc-before.HeapAlloc)
	}
}

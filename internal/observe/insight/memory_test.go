package insight

import (
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/event"
)

// A producer on core 1 sets a flag, and a consumer on core 0 may have waited for it. No call shows whether it has.
func TestAnUnseenWaitIsUnsoundWhereItWouldMatter(t *testing.T) {
	const thread, mapping, neither = "a thread", "a shared mapping", "no common memory"
	for _, c := range []struct {
		shares             string
		slowClock          config.Hertz
		producer, consumer uint64 // instructions
		part               int
		sound              bool
	}{
		{thread, 1e7, 1e6, 130e6, partEvents, false},
		{thread, 1e7, 1e4, 130e4, partEvents, false},
		{thread, 1e7, 1e6, 130e6, 2, false},
		{thread, 5e8, 200e6, 400e6, partEvents, false},
		{mapping, 1e7, 1e6, 130e6, partEvents, false},
		{thread, 1e9, 3e6, 3e6, partEvents, false}, // within a quantum
		{thread, 1e9, 200e6, 400e6, partEvents, true},
		{thread, 5e8, 400e6, 400e6, partEvents, true},
		{neither, 1e7, 1e6, 130e6, partEvents, true},
	} {
		var s story
		call := func(tid int32, instructions uint64, name string, e event.Event) {
			if s.executed != nil {
				s.executed[tid] += instructions
			}
			e.Allowed, e.Kernel = event.Kernels([]byte{byte(tid)}), uint16(tid-1)
			if s.call(tid, 0, name, e); c.shares == thread {
				s.events[len(s.events)-1].PID = 1
			}
		}
		call(1, 0, "sched_setaffinity", event.Event{})
		if c.shares == mapping {
			call(1, 0, "mmap", event.Event{Args: [6]uint64{2: abi.PROT_WRITE, 3: abi.MAP_SHARED | abi.MAP_ANONYMOUS}})
		}
		call(1, 1, "clone", event.Event{Result: 2})
		call(2, 0, "sched_setaffinity", event.Event{})
		for range 20 {
			call(2, c.producer/20, "getpid", event.Event{})
		}
		for range 20 {
			call(2, 0, "getpid", event.Event{})
		}
		call(1, c.consumer, "exit_group", event.Event{})
		call(2, 0, "exit", event.Event{})
		m := NewModel(config.Description{Cores: []config.CoreType{{Count: 1, Clock: 1e9}, {Count: 1, Clock: c.slowClock}}}, "job", nil)
		m.setPart(c.part)
		for one := range slices.Chunk(s.events, 1) {
			m.Add(one)
		}
		if err := m.Finish(); err != nil || c.sound != (len(m.Unsound) == 0) || !c.sound && m.Unsound[0].Cause != "memory" {
			t.Errorf("%+v takes %.1f ms, and is unsound for %v (%v)", c, m.WellPlaced/1e6, m.Unsound, err)
		}
	}
}

// Threads that keep each other's pace lose nothing by it, if each can have a fast core.
func TestEqualThreadsOnEqualCoresAreSound(t *testing.T) {
	var s story
	call := func(tid int32, instructions uint64, name string, e event.Event) {
		if s.executed != nil {
			s.executed[tid] += instructions
		}
		s.call(tid, 0, name, e)
		s.events[len(s.events)-1].PID = 1
	}
	call(1, 0, "clone", event.Event{Result: 2})
	call(2, 1e9, "exit", event.Event{})
	call(1, 1e9, "exit_group", event.Event{})
	m := NewModel(config.Description{Cores: []config.CoreType{{Count: 2, Clock: 2e9}, {Count: 2, Clock: 1e9}}}, "job", nil)
	m.Add(s.events)
	if err := m.Finish(); err != nil || len(m.Unsound) > 0 {
		t.Errorf("it takes %.1f ms, and is unsound for %v (%v)", m.WellPlaced/1e6, m.Unsound, err)
	}
}

// Process 3 works on a slow core, and writes to a pipe. Thread 2 reads that, and may set a flag for thread 1.
func TestNewsThatMayBeRelayedThroughMemoryIsUnsound(t *testing.T) { checkRelay(t, true) }

func TestNewsThatWasThereAtOnceOnTheHostIsUnsoundToo(t *testing.T) { checkRelay(t, false) }

func checkRelay(t *testing.T, waited bool) {
	for _, shares := range []bool{true, false} {
		var s story
		call := func(tid int32, milliseconds uint64, name string, e event.Event) {
			e.Allowed, e.Kernel, e.Files[0].Serial = event.Kernels([]byte{1 << (tid - 1)}), uint16(tid-1), 1
			if s.call(tid, milliseconds, name, e); shares && tid == 2 {
				s.events[len(s.events)-1].PID = 1
			}
		}
		call(1, 0, "pipe2", event.Event{Files: [2]event.File{1: {Serial: 2}}})
		for tid := int32(2); tid <= 3; tid++ {
			call(1, 0, "clone", event.Event{Result: uint64(tid)})
			call(tid, 0, "sched_setaffinity", event.Event{})
		}
		call(3, 1, "write", event.Event{Result: 1})
		s.events[len(s.events)-1].Files[0].Serial = 2
		call(2, 0, "read", event.Event{Result: 1, Waited: waited})
		s.told += 100 // thread 1 runs for long after that
		call(1, 1300, "exit_group", event.Event{})
		m := NewModel(config.Description{Cores: []config.CoreType{{Count: 2, Clock: 1e9}, {Count: 1, Clock: 1e6}}}, "job", nil)
		m.Add(s.events)
		if err := m.Finish(); err != nil || shares != (len(m.Unsound) > 0) {
			t.Errorf("if they share memory (%v), it takes %.1f ms, and is unsound for %v (%v)", shares, m.WellPlaced/1e6, m.Unsound, err)
		}
	}
}

// As in checkRelay, but before thread 1 makes a call, process 4 has much else to say: to the same thread, or to thread 5.
func TestNewsIsNotCrowdedOutByLaterNews(t *testing.T) {
	for _, listener := range []int32{2, 5} {
		for _, chatter := range []int{8, 1000} {
			var s story
			call := func(tid int32, milliseconds uint64, name string, serial uint64, e event.Event) {
				e.Allowed, e.Kernel, e.Files[0].Serial = event.Kernels([]byte{1 << (tid - 1)}), uint16(tid-1), serial
				if s.call(tid, milliseconds, name, e); tid == 2 || tid == 5 {
					s.events[len(s.events)-1].PID = 1
				}
			}
			call(1, 0, "pipe2", 1, event.Event{Files: [2]event.File{1: {Serial: 2}}})
			call(1, 0, "pipe2", 3, event.Event{Files: [2]event.File{1: {Serial: 4}}})
			for tid := int32(2); tid <= 5; tid++ {
				call(1, 0, "clone", 0, event.Event{Result: uint64(tid)})
				call(tid, 0, "sched_setaffinity", 0, event.Event{})
			}
			call(3, 1, "write", 2, event.Event{Result: 1})
			call(2, 0, "read", 1, event.Event{Result: 1, Waited: true})
			s.told += 100_000
			for range chatter {
				call(4, 0, "write", 4, event.Event{Result: 1})
				call(listener, 0, "read", 3, event.Event{Result: 1, Waited: true})
			}
			call(1, 1300, "exit_group", 0, event.Event{})
			m := NewModel(config.Description{Cores: []config.CoreType{{Count: 2, Clock: 1e9}, {Count: 1, Clock: 1e6}, {Count: 2, Clock: 1e9}}}, "job", nil)
			m.Add(s.events)
			if err := m.Finish(); err != nil || len(m.Unsound) == 0 {
				t.Errorf("if thread %d hears %d times more, %.1f ms is called sound (%v)", listener, chatter, m.WellPlaced/1e6, err)
			}
		}
	}
}

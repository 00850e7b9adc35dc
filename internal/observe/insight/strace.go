package insight

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

// holdBack is how long a line waits for earlier ones that are still on their way from other kernels.
const holdBack = 100 * time.Millisecond

// Strace writes events as strace does, each line after the thread and the kernel.
type Strace struct {
	out    io.Writer
	wanted func(name string) bool

	mu    sync.Mutex
	held  []event.Event
	timer *time.Timer
	err   error
}

// NewStrace shows the calls that filter names, with commas between them. "all" stands for all, and
// a "!" in front for all others. "signal" stands for signals, and "move" for migrations.
func NewStrace(out io.Writer, filter string) (*Strace, error) {
	list, inverted := strings.CutPrefix(filter, "!")
	names := strings.Split(list, ",")
	for _, name := range names {
		if !slices.Contains([]string{"all", "signal", "move"}, name) && (name == "" || !slices.Contains(abi.SyscallNames[:], name)) {
			return nil, fmt.Errorf("riscv64 Linux has no system call %q: `rookery syscalls` lists them", name)
		}
	}
	all := slices.Contains(names, "all")
	return &Strace{out: out, wanted: func(name string) bool { return (all || slices.Contains(names, name)) != inverted }}, nil
}

// Add takes events in any order.
func (s *Strace) Add(events []event.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range events {
		if name := nameOf(&e); name != "" && s.wanted(name) {
			s.held = append(s.held, e)
		}
	}
	if s.timer == nil {
		s.timer = time.AfterFunc(holdBack, s.tick)
	}
}

func (s *Strace) tick() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writeLocked(time.Now().Add(-holdBack).UnixNano()); len(s.held) > 0 {
		s.timer.Reset(holdBack / 2)
	} else {
		s.timer = nil
	}
}

// Close writes what is held back.
func (s *Strace) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writeLocked(1<<63 - 1)
	return s.err
}

func (s *Strace) writeLocked(until int64) {
	slices.SortStableFunc(s.held, func(a, b event.Event) int { return cmp.Compare(a.Ended, b.Ended) })
	var text []byte
	for ; len(s.held) > 0 && s.held[0].Ended <= until; s.held = s.held[1:] {
		e := &s.held[0]
		text = fmt.Appendf(text, "[pid %5d k%d] %s\n", e.TID, e.Kernel, describe(e))
	}
	if len(text) > 0 && s.err == nil {
		_, s.err = s.out.Write(text)
	}
}

// nameOf is empty for an event that has no line.
func nameOf(e *event.Event) string {
	switch {
	case e.Kind == event.Signal:
		return "signal"
	case e.Kind == event.Leave:
		return "move"
	case e.Kind != event.Call:
		return ""
	}
	return CallName(e.Number)
}

// CallName names a system call, even one that Linux lacks.
func CallName(number uint64) string {
	if number < uint64(len(abi.SyscallNames)) && abi.SyscallNames[number] != "" {
		return abi.SyscallNames[number]
	}
	return fmt.Sprintf("syscall_%#x", number)
}

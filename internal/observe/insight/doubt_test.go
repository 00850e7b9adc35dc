package insight

import (
	"errors"
	"math/bits"
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

func TestEverySetOfDoubtsHasItsPlayings(t *testing.T) {
	for had := range 2 * doubtUnseen {
		for _, sleeps := range []int{fewSleeps, fewSleeps + 1} {
			s, p := &script{doubts: had, sleeps: sleeps}, &part{doubts: had}
			unsound(s.doubted(), func(flipped doubts) float64 {
				if p.alike(playing{byModel, flipped}) < 0 {
					t.Fatalf("with doubts %07b and %d sleeps, nothing is played like %07b", had, sleeps, flipped)
				}
				return 100 + 50*float64(flipped/doubtUnseen) - 0.1*float64(bits.OnesCount8(uint8(flipped)))
			})
		}
	}
}

func TestAFailureOfTheModelIsOnlyAnError(t *testing.T) {
	var s story
	s.call(1, 0, "execve", event.Event{}) // which lacks its path
	m := NewModel(eightCores, "make", nil)
	if m.Add(s.events); !errors.Is(m.Finish(), ErrModel) {
		t.Error("it went unnoticed")
	}
}

// One process works for 100 ms, and only then lets another do the same.
func TestNoWaitIsLeftOutInSilence(t *testing.T) {
	in, out, fifo := [2]event.File{{Serial: 1}}, [2]event.File{{Serial: 2}}, [2]event.File{{Serial: 3, Named: true}}
	const large, interrupted = 1 << 20, uint16(abi.EINTR)
	for name, c := range map[string]struct {
		cause, wait string
		did, found  event.Event
	}{
		"the end of a pipe": {"close", "read", event.Event{}, event.Event{Files: in}},
		"room in a pipe":    {"read", "write", event.Event{Files: in, Result: large}, event.Event{Files: out, Result: large}},
		"a broken pipe":     {"close", "write", event.Event{}, event.Event{Files: out, Errno: uint16(abi.EPIPE)}},
		"a poll alone":      {"write", "ppoll", event.Event{Files: out, Result: 1}, event.Event{Args: [6]uint64{1: 1}, Result: 1}},
		"sendfile's bytes":  {"sendfile", "read", event.Event{Result: 1}, event.Event{Files: in, Result: 1}},
		"a splice":          {"write", "splice", event.Event{Files: out, Result: 1}, event.Event{Result: 1}},
		"a FIFO's opening":  {"openat", "openat", event.Event{Texts: []string{"f"}}, event.Event{Texts: []string{"./f"}, Files: fifo}},
		"a group's signal":  {"kill", "rt_sigtimedwait", event.Event{}, event.Event{Result: 10}},
		"sigqueue":          {"rt_sigqueueinfo", "rt_sigtimedwait", event.Event{Args: [6]uint64{1}}, event.Event{Result: 10}},
		"any interruption":  {"pidfd_send_signal", "rt_sigsuspend", event.Event{}, event.Event{Errno: interrupted}},
		"a lock that lends": {"futex", "futex", event.Event{Args: [6]uint64{64, abi.FUTEX_UNLOCK_PI}}, event.Event{Args: [6]uint64{64, abi.FUTEX_LOCK_PI}}},
	} {
		var s story
		s.call(1, 0, "pipe2", event.Event{Files: [2]event.File{in[0], out[0]}})
		s.fork(2)
		c.found.Waited = true
		s.call(1, 0, c.wait, c.found)
		s.call(2, 100, c.cause, c.did)
		s.events[2].Ended = s.events[3].Ended + 1
		s.call(1, 100, "getpid", event.Event{})
		s.mayTake200(t, name)
	}
}

// mayTake200 checks that the model gives 200 ms, or at least owns that it may be so.
func (s *story) mayTake200(t *testing.T, name string) {
	t.Helper()
	m := s.model()
	if m.WellPlaced < 199e6 && !slices.ContainsFunc(m.Unsound, func(d Doubt) bool { return d.Seconds > 0.199 }) {
		t.Errorf("with %s it takes %.0f ms, and is unsound for %v", name, m.WellPlaced/1e6, m.Unsound)
	}
}

func TestAReadOfATerminalThatWasOpenedThroughItsMasterIsNotLeftOut(t *testing.T) {
	terminal := [2]event.File{{Serial: 1}}
	var s story
	s.call(1, 0, "ioctl", event.Event{Args: [6]uint64{1: abi.TIOCGPTPEER}, Files: terminal})
	if !s.events[0].Opens() {
		t.Error("a kernel would not tell which file it has opened")
	}
	s.fork(2)
	s.call(1, 0, "read", event.Event{Files: terminal, Result: 1, Waited: true})
	s.call(2, 100, "write", event.Event{Result: 1})
	s.events[2].Ended = s.events[3].Ended + 1
	s.call(1, 100, "getpid", event.Event{})
	s.mayTake200(t, "a terminal")
}

func TestAStopIsNotLeftOut(t *testing.T) {
	for call, args := range map[string][6]uint64{
		"kill": {1, uint64(abi.SIGCONT)}, "tgkill": {1, 1, uint64(abi.SIGCONT)}, "pidfd_send_signal": {3, uint64(abi.SIGCONT)},
	} {
		var s story
		s.fork(2)
		s.call(2, 100, call, event.Event{Args: args})
		s.call(1, 100, "getpid", event.Event{})
		s.mayTake200(t, call)
	}
}

func TestAParentWaitsForItsChildOfVfork(t *testing.T) {
	for _, call := range []string{"clone", "clone3"} {
		var s story
		s.call(1, 0, call, event.Event{Args: [6]uint64{abi.CLONE_VFORK}, Result: 2, Waited: true})
		s.call(2, 100, "execve", event.Event{Texts: []string{"/next"}})
		s.events[0].Ended = s.events[1].Ended + 1
		s.exit(2, 50)
		s.call(1, 100, "getpid", event.Event{})
		s.takes(t, 200)
	}
}

// A call may wake a thread on its own kernel within one nanosecond, and be told after it.
func TestAWakeFollowsItsCauseAtTheSameInstant(t *testing.T) {
	var s story
	s.fork(2)
	s.call(1, 0, "rt_sigtimedwait", event.Event{Result: 10, Waited: true})
	s.call(2, 100, "kill", event.Event{Args: [6]uint64{1}})
	s.events[1].Ended = s.events[2].Began
	s.exit(2, 0)
	s.call(1, 100, "getpid", event.Event{})
	s.takes(t, 200)
}

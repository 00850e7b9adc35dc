package client

import (
	"cmp"
	"context"
	"slices"
	"syscall"
	"time"

	"rookery/internal/abi"
	"rookery/internal/kernel/job/message"
)

// How a session passes on its user's signals, and when it gives up on a job that does not answer them.

func (s *session) noteTimeout() {
	limit := cmp.Or(s.job.Timeout, time.Duration(s.start.Timeout).Round(timeoutPrecision))
	s.note("timed out after %v; give a longer --timeout if it needs one", limit)
}

// timeoutPrecision hides the moment that a job's first client spent of its timeout in reaching the chip.
const timeoutPrecision = 100 * time.Millisecond

// isOfTerminal reports whether a signal is one by which a terminal ends a whole process group.
func isOfTerminal(sig syscall.Signal) bool {
	return sig == syscall.SIGINT || sig == syscall.SIGQUIT || sig == syscall.SIGHUP
}

// asksToEnd reports whether a signal is one by which a user wants the job over.
func (s *session) asksToEnd(sig syscall.Signal) bool {
	return (isOfTerminal(sig) || sig == syscall.SIGTERM) && !s.ignoresAtFirst(abi.Signal(sig))
}

func (s *session) ignoresAtFirst(sig abi.Signal) bool {
	return s.start.Emulated != nil && slices.Contains(s.start.Emulated.Ignored, sig)
}

// survivesAtFirst reports whether the job's first process begins with a signal ignored or blocked.
func (s *session) survivesAtFirst(sig abi.Signal) bool {
	e := s.start.Emulated
	return sig == abi.SIGWINCH || sig == abi.SIGCHLD || sig == abi.SIGURG || e != nil && e.Blocked.Has(sig) || s.ignoresAtFirst(sig)
}

// pass sends a signal on as a terminal or kill would have.
func (s *session) pass(ctx context.Context, sig syscall.Signal) {
	var ending syscall.Signal
	if s.asksToEnd(sig) {
		ending = sig
	}
	s.signal(ctx, message.Signal{Number: int(sig), Group: sig == syscall.SIGCONT || isOfTerminal(sig), Ignored: s.ignoresAtFirst(abi.Signal(sig))}, ending)
}

// signal sends a signal, which may be one by which the user wants the job over. Asking again does not put that off.
func (s *session) signal(ctx context.Context, m message.Signal, ending syscall.Signal) {
	if s.ending == 0 && !s.overdue {
		s.heardAt = time.Now()
	}
	if ending != 0 {
		s.insisted = time.Since(s.askedToEnd) < insistence
		m.Insistent, s.askedToEnd = s.insisted, time.Now()
		s.tire(ending)
	}
	if ending != 0 && s.debugger != nil && s.debugger.awaited.Load() { // a process that is halted takes no other
		m, s.killedFor = message.Signal{Number: int(syscall.SIGKILL)}, ending
	}
	s.ending = cmp.Or(ending, s.ending)
	s.signals, s.undelivered = append(s.signals, m), s.undelivered+1
	if !s.resuming {
		s.link.send(ctx, m)
	}
}

// tire is for a signal by which the user wants the job over. If only its files are still to come, they get a moment more.
// Where leaving would lose them, that takes a second signal.
func (s *session) tire(by syscall.Signal) {
	if s.layer == nil || s.tired != nil {
		return
	}
	if s.tiredBy != 0 || s.kept() != "" {
		s.tired = time.After(patience)
	}
	s.tiredBy = by
}

// silence fires when the chip has kept a user waiting who wants the job over.
func (s *session) silence() <-chan time.Time {
	wait := patience
	switch {
	case !s.overdue && s.ending == 0:
		return nil
	case s.start.SaveImage != "" && (s.ending == 0 || s.kept() == ""), s.exited && s.ending == 0 && s.kept() == "":
		wait = patienceWithFiles
	}
	return time.After(wait - time.Since(s.heardAt))
}

// diagnosisWait is how much longer a user who is leaving is kept, to be told why the chip is silent.
const diagnosisWait = 500 * time.Millisecond

// leave gives up on a chip that is silent, or on a folder that is.
func (s *session) leave(ctx context.Context) {
	switch {
	case !s.overdue:
		s.result.Status = 128 + int(s.ending)
	case !s.exited:
		s.result.Status = message.TimedOut
		s.noteTimeout()
	}
	ctx, cancel := context.WithTimeout(ctx, diagnosisWait)
	defer cancel()
	why := "the chip does not answer"
	if h := s.chip.Status(ctx).Holdup(s.job.Via); h.Holds() {
		s.note("%v", h)
	} else if s.awaitsFolders {
		why = "the job waits for a folder that is out of reach"
	}
	s.note("%s, and %s", why, cmp.Or(s.kept(), "the job ends with this command"))
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"rookery/internal/chip"
	"rookery/internal/image"
	"rookery/internal/image/store"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/job/message"
)

// How long the chip may be silent after it was told to end a job, before the client leaves without
// it. It waits longer when leaving would lose files.
const (
	patience          = 3 * time.Second
	patienceWithFiles = 20 * time.Second
)

// session is the client's end of one job.
type session struct {
	chip   *chip.Chip
	job    Job
	start  message.Start
	disk   *store.Disk
	folder *image.Tree // as it was taken in
	fresh  bool        // the chip has only just been started

	link     link
	input    *input
	outputs  [message.Streams]*output
	staging  *staging
	copied   func() // ends the sign of progress
	debugger *debugger
	result   Result

	exited   bool
	timedOut bool
	// ending is the last signal that should end the job, until the kernel has delivered them all.
	ending      syscall.Signal
	undelivered int
}

// errOver ends a session whose result is complete.
var errOver = errors.New("the job is over")

// arrival is a message from the kernel, or the reason why there will be no more.
type arrival struct {
	message any
	err     error
}

func (s *session) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var timeout <-chan time.Time
	if s.job.Timeout > 0 {
		timeout = time.After(s.job.Timeout)
	}
	err := s.connect(ctx, timeout)
	if err == nil {
		defer s.link.Close()
		defer func() { s.staging.discard() }()
		err = s.converse(ctx, timeout)
	}
	if err == errOver {
		return nil
	}
	return err
}

// connect attaches, unless a signal or the timeout comes first.
func (s *session) connect(ctx context.Context, timeout <-chan time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.job.Waiting("waiting for the chip")()
	attached := make(chan error)
	go func() {
		var err error
		s.link, err = attach(ctx, s.chip, s.job.Via, s.fresh)
		attached <- err
	}()
	select {
	case err := <-attached:
		return err
	case <-timeout:
		s.result.Status = message.TimedOut
		s.note("timed out after %v before the chip took the job", s.job.Timeout)
	case sig := <-s.job.Signals:
		s.result.Status = 128 + int(sig.(syscall.Signal))
	}
	cancel()
	if <-attached == nil {
		s.link.Close()
	}
	return errOver
}

func (s *session) converse(ctx context.Context, timeout <-chan time.Time) (err error) {
	s.link.send(ctx, s.start)
	s.input = startInput(ctx, s.link, s.job.Stdin)
	s.outputs[message.Stdout] = startOutput(ctx, s.link, message.Stdout, s.job.Stdout)
	s.outputs[message.Stderr] = startOutput(ctx, s.link, message.Stderr, s.job.Stderr)
	if s.job.Debugger != nil {
		s.debugger = s.startDebugger(ctx)
		defer s.debugger.finish(s.job.Debugger)
	}
	arrivals := s.listen(ctx)
	var resized <-chan message.Size
	var interrupted <-chan struct{}
	if s.job.Terminal != nil {
		resized, interrupted = s.job.Terminal.Resized, s.input.interrupted
	}
	for err == nil {
		select {
		case e := <-arrivals:
			if err = e.err; err == nil {
				err = s.handle(ctx, e.message)
			}
		case <-ctx.Done():
			err = context.Cause(ctx)
		case size := <-resized:
			s.link.send(ctx, size)
		case <-interrupted:
			// The job's terminal decides what the key means. But if the job cannot even be reached, the
			// user must have a way out.
			s.ending, s.undelivered = syscall.SIGINT, s.undelivered+1
			s.link.send(ctx, message.Signal{Group: true})
		case sig := <-s.job.Signals:
			s.pass(ctx, sig.(syscall.Signal))
		case <-timeout:
			if s.timedOut = !s.exited; s.timedOut {
				s.result.Status = message.TimedOut
				s.note("timed out after %v; give a longer --timeout if it needs one", s.job.Timeout)
				s.link.send(ctx, message.Stop{})
			}
		case <-s.silence():
			err = s.leave()
		}
	}
	if s.copied(); err == errOver {
		err = s.flush(ctx)
	}
	if err == errOver && s.job.Terminal == nil { // a terminal's error is its hang-up
		return cmp.Or(s.input.failure(), errOver)
	}
	return err
}

func (s *session) listen(ctx context.Context) <-chan arrival {
	arrivals := make(chan arrival, 16)
	go func() {
		for e := (arrival{}); e.err == nil; {
			if e.message, e.err = s.link.receive(ctx); e.err != nil {
				e.err = fmt.Errorf("the job was lost: %w", errors.Join(context.Cause(ctx), e.err))
			}
			select {
			case arrivals <- e:
			case <-ctx.Done():
				return
			}
		}
	}()
	return arrivals
}

func (s *session) handle(ctx context.Context, m any) error {
	switch m := m.(type) {
	case message.Refused:
		s.refuse(m)
		return errOver
	case message.Credit:
		s.input.grant(m.Bytes)
	case message.Signalled:
		if s.undelivered--; s.undelivered == 0 {
			s.ending = 0
		}
	case message.Exited:
		s.exit(m)
	case message.Data:
		if m.Stream != message.Files {
			s.outputs[m.Stream].add(m.Bytes)
			return nil
		}
		return s.stage(ctx, m.Cost(), func(st *staging) error { return st.write(m) })
	case message.Change:
		return s.stage(ctx, m.Cost(), func(st *staging) error { return st.add(m) })
	case message.Withdrawn:
		return s.stage(ctx, 0, (*staging).withdraw)
	case debug.Answer:
		offer(s.debugger.answers, m)
	case debug.Halted:
		offer(s.debugger.halted, m)
	case event.Batch:
		s.job.Observe(m.Events)
	case message.Done:
		return s.finish(m)
	default:
		return fmt.Errorf("the kernel sent an unexpected %T", m)
	}
	return nil
}

func (s *session) exit(m message.Exited) {
	if s.exited = true; s.debugger != nil {
		offer(s.debugger.exited, m)
	}
	switch {
	case s.timedOut:
	case m.Signal != 0:
		s.result.Status = 128 + m.Signal
	default:
		s.result.Status = m.Code
	}
}

// pass sends a signal on as a terminal or kill would have.
func (s *session) pass(ctx context.Context, sig syscall.Signal) {
	if sig == syscall.SIGINT || sig == syscall.SIGQUIT || sig == syscall.SIGTERM || sig == syscall.SIGHUP {
		s.ending = sig
	}
	s.undelivered++
	s.link.send(ctx, message.Signal{Number: int(sig), Group: sig != syscall.SIGTERM && sig != syscall.SIGUSR1 && sig != syscall.SIGUSR2})
}

// silence fires when the chip has kept a user waiting who wants the job over.
func (s *session) silence() <-chan time.Time {
	switch {
	case !s.timedOut && s.ending == 0:
		return nil
	case s.start.CopyBack:
		return time.After(patienceWithFiles)
	}
	return time.After(patience)
}

func (s *session) leave() error {
	if !s.timedOut {
		s.result.Status = 128 + int(s.ending)
	}
	s.note("the chip does not answer: nothing was copied back, and the job will be killed, at the latest two minutes after it does")
	return errOver
}

// flush waits until the job's output has been written, unless the user wants it over.
func (s *session) flush(ctx context.Context) error {
	for _, stream := range []message.Stream{message.Stdout, message.Stderr} {
		select {
		case err := <-s.outputs[stream].finish():
			if err != nil {
				return fmt.Errorf("writing the job's output: %w", err)
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		case sig := <-s.job.Signals:
			s.result.Status = 128 + int(sig.(syscall.Signal))
			return errOver
		case <-s.silence():
			return errOver
		}
	}
	return errOver
}

func (s *session) note(format string, args ...any) {
	s.result.Notes = append(s.result.Notes, fmt.Sprintf(format, args...))
}

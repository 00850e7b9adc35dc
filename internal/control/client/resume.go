package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"rookery/internal/codec"
	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/instance"
)

// An attachment expires when its client is not heard for long, as after a pause or behind a cut. Its job goes on,
// and the client takes it up again on a new attachment. Each side then tells the other how much it has had of every
// stream, so nothing is lost or repeated. Only the copy of a root layer starts again.

// dialled is what came of asking for a new link.
type dialled struct {
	link link
	err  error
}

// redial asks for a new link to the job's anchor.
func (s *session) redial(ctx context.Context) {
	old := s.link.Load()
	old.Close()
	s.resuming, s.arrivals = true, nil
	s.input.suspend()
	go func() {
		l, err := attachTo(ctx, s.chip, old.kernel, s.job.Via)
		select {
		case s.redialled <- dialled{l, err}:
		case <-ctx.Done():
			if err == nil {
				l.Close()
			}
		}
	}()
}

// resume asks for the job again.
func (s *session) resume(ctx context.Context, l link) {
	request := message.Attach{Job: s.id, Resumes: s.first, Nonce: s.nonce, Latest: s.latest, InOrder: s.inOrder(), Output: s.received}
	request.Sums, request.Exited, request.InputGone = s.sums, s.end, s.input.gone()
	l.send(ctx, request)
	s.link.Store(&l)
	s.listen(ctx, l)
	s.dropLayer()
	if s.debugger != nil && !s.exited {
		s.note("--gdb: the chip lost touch with this client, so the process runs on without its debugger")
	}
	s.missedEvents = s.missedEvents || s.start.Observe
}

// goOn sends again whatever the kernel says that it has not had.
func (s *session) goOn(ctx context.Context, m message.Attached) {
	s.resuming = false
	s.resumeInput(ctx, m)
	if s.undelivered = len(s.signals) - m.Signals; s.undelivered == 0 {
		s.ending = 0
	}
	for _, signal := range s.signals[m.Signals:] {
		s.link.send(ctx, signal)
	}
	for _, out := range s.outputs {
		if out != nil {
			out.tellEnd(ctx, &s.link)
		}
	}
	if s.job.Terminal != nil {
		s.link.send(ctx, s.job.Terminal.Size)
	}
	if s.overdue {
		s.link.send(ctx, message.Stop{})
	}
}

// skip notes output that the chip no longer has.
func (s *session) skip(m message.Attached) {
	s.sums = m.Sums
	for stream, name := range [...]string{message.Stdout: "stdout", message.Stderr: "stderr"} {
		if missing := m.Output[stream] - s.received[stream]; missing > 0 {
			s.note("the first %d bytes of the job's %s are left out: an earlier client has written them, and the chip keeps at most %d MiB",
				missing, name, message.MostOutput>>20)
			s.received[stream] += missing
			s.outputs[stream].skip(message.Stream(stream), missing)
		}
	}
}

// collectWait is how long a client tries to tell the chip that it has the results, if its link has not brought that word.
const collectWait = 5 * time.Second

// collect lets the chip forget the job. If that word is lost, the job is listed, and keeps its name, until it is collected again.
func (s *session) collect(ctx context.Context) {
	old := s.link.Load()
	if err := old.Send(ctx, codec.Append(nil, message.Collected{})); !errors.Is(err, instance.ErrExpired) && (!s.outlivesClient() || old.Close() == nil) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, collectWait)
	defer cancel()
	l, _, err := question[message.Killed](ctx, s.chip, s.id, message.Kill{Job: s.id, Discard: true, Nonce: s.nonce, IfThere: true})
	if err == nil {
		l.Close()
	} else if s.outlivesClient() {
		s.note("the chip does not answer, and may still list job %d: remove it with `rookery kill --discard`", s.id)
	}
}

// outlivesClient reports whether another client could take the job up.
func (s *session) outlivesClient() bool { return s.start.Lasting && !s.chip.IsTemporary() }

// kept tells the user how to get at a job that this client is leaving, if there is a way.
func (s *session) kept() string {
	if !s.outlivesClient() {
		return ""
	}
	return fmt.Sprintf("the chip keeps job %d: get it back with `rookery attach %s %[1]d`, or end it with `rookery kill`", s.id, s.chip.Flags())
}

// Attach becomes the client of a job that is on the chip already, and goes on as Run does. It gives the job's output
// from the start. Of job it uses the streams and the callbacks; and Dir and Mounts, if set, are where the job's folders are now.
func Attach(ctx context.Context, c *chip.Chip, id message.JobID, job Job) (Result, error) {
	s, err := newSession(c, job)
	if err != nil {
		return Result{Status: message.Failure}, err
	}
	if s.tenure, err = beginTenure(s.nonce); err != nil {
		return Result{Status: message.Failure}, err
	}
	defer s.tenure.close()
	s.id, s.stranger = id, true
	done := s.job.Waiting("waiting for the chip")
	defer s.closeFolders()
	request := message.Attach{Job: id, Nonce: s.nonce, PID: os.Getpid(), InOrder: s.inOrder(), Serves: true}
	request.Input, request.Left = describeForAttach(c, id, job.Stdin)
	l, greeting, err := questionWith[message.Attached](ctx, c, id, request, func(m message.Launching) error { return s.adoptFolders(ctx, m.Start) })
	if done(); err != nil {
		return Result{Status: message.Failure}, err
	}
	s.link.Store(&l)
	defer func() { s.link.Load().Close() }()
	if err := s.adopt(ctx, &greeting); err != nil {
		return Result{Status: message.Failure}, fmt.Errorf("%w; %s", err, s.kept())
	}
	s.first, s.latest, s.greeted = l.Peer(), l.Peer(), true
	return s.conclude(s.converse(ctx, nil, &greeting))
}

// question sends the first message about a job to its anchor, and returns the open link with the answer.
func question[Answer any](ctx context.Context, c *chip.Chip, id message.JobID, request any) (link, Answer, error) {
	return questionWith[Answer](ctx, c, id, request, nil)
}

// questionWith is question for a request whose answer may follow a Launching.
func questionWith[Answer any](ctx context.Context, c *chip.Chip, id message.JobID, request any, launching func(message.Launching) error) (_ link, none Answer, _ error) {
	for {
		l, err := attachTo(ctx, c, id.Anchor(c.Kernels()), nil)
		if err != nil {
			return link{}, none, err
		}
		l.send(ctx, request)
		m, err := l.receive(ctx)
		if early, is := m.(message.Launching); is {
			if err := launching(early); err != nil {
				l.Close()
				return link{}, none, err
			}
			m, err = l.receive(ctx)
		}
		if answer, ok := m.(Answer); ok {
			return l, answer, nil
		}
		l.Close()
		switch refusal, refused := m.(message.Refused); {
		case refused:
			return link{}, none, errors.New(refusal.Reason)
		case err == nil:
			return link{}, none, fmt.Errorf("the kernel answered with %T", m)
		case !errors.Is(err, instance.ErrExpired):
			return link{}, none, err
		}
	}
}

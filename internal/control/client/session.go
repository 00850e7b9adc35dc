package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"rookery/internal/abi"
	"rookery/internal/control/chip"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/kernel/chaos"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/job/message"
	"rookery/internal/machine"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/folder"
	"rookery/internal/storage/store"
)

// How long the chip may be silent after it was told to end a job, before the client leaves without
// it. It waits longer when leaving would lose files or output, or leave a script without its files.
const (
	patience          = 3 * time.Second
	patienceWithFiles = 20 * time.Second
)

// insistence is how soon a second Ctrl-C must follow the first, to count as a sign that the first did nothing.
const insistence = 10 * time.Second

// session is the client's end of one job.
type session struct {
	chip       *chip.Chip
	job        Job
	id         message.JobID
	start      message.Start
	disk       *store.Disk
	folders    []*hostFolder
	remounted  mountWatch
	pathTaken  bool            // the job was refused for its JobPath
	given      []string        // the folders' paths as the user gave them
	redirected map[string]bool // the guest paths of those that `attach` has been given anew
	reports    folder.Reports
	fresh      bool // the chip has only just been started
	// stranger says that another client started the job.
	stranger bool
	// paired says that the outputs are an outputPair.
	paired bool

	descriptors  map[int]*descriptor // by number
	hostPrograms *hostPrograms       // nil unless the job is emulated

	dialling     *dialling // or nil
	link         currentLink
	anchorIsFull bool         // see message.Refused
	first        machine.Peer // the attachment by which the kernel knows this client
	latest       machine.Peer // the last on which Attached has come
	nonce        uint64       // see message.Start
	tenure       *tenure      // nil if no other client can come
	arrivals     chan arrival
	redialled    chan dialled
	heardAt      time.Time
	greeted      bool // Attached has come at least once
	resuming     bool // the link has expired, and Attached has not come on another

	input       *input
	onInput     right
	inputFile   *inputFile     // or nil
	inputPipe   *inputPipe     // or nil
	seekable    *seekableInput // or nil
	outputs     [message.Streams]*output
	flags       [message.Streams]sharedFlags
	broken      chan struct{} // is nudged when an output fails, if that ends the session
	received    [message.Streams]int64
	sums        [message.Streams]message.Sum
	layer       *layer   // nil until its first change comes
	owed        int      // credit for those changes
	lastWords   []string // the notes of Done
	copied      func()   // ends the sign of progress
	waited      func()   // likewise, while the job waits for memory or for its last processes
	toldHolders bool     // a link that is made anew brings that news again
	debugger    *debugger
	network     *network        // or nil
	end         *message.Exited // as the kernel has told it
	result      Result

	exited       bool
	refused      bool
	overdue      bool // the timeout has passed by this host's clock
	done         bool // Done has come
	complete     bool // Done has come, and any image has been saved
	missedEvents bool
	signals      []message.Signal // all that it has sent
	// ending is the last signal that should end the job, until the kernel has delivered them all.
	ending      syscall.Signal
	undelivered int
	// askedToEnd is when the last such signal came, and insisted says that it came soon after another.
	askedToEnd time.Time
	insisted   bool
	killedFor  syscall.Signal // in whose place SIGKILL was sent
	// awaitsFolders is as the kernel has last told it.
	awaitsFolders bool
	// tiredBy is the last such signal that came while files did, and tired fires when those are to be given up.
	tiredBy syscall.Signal
	tired   <-chan time.Time
}

// errOver ends a session whose result is complete.
var errOver = errors.New("the job is over")

// arrival is a message from the kernel, or the reason why there will be no more.
type arrival struct {
	message any
	err     error
}

func newSession(c *chip.Chip, job Job) (*session, error) {
	if job.Waiting == nil {
		job.Waiting = func(string) func() { return func() {} }
	}
	return &session{
		chip: c, job: job, disk: c.Files().Disk(), copied: func() {}, redialled: make(chan dialled), nonce: rand.Uint64() | 1<<63,
		reports: folder.NewReports(), paired: job.OneOutput && openedTwice(job.Stdout, job.Stderr),
	}, c.CheckUsable()
}

// conclude turns the end of a conversation into the result.
func (s *session) conclude(err error) (Result, error) {
	if err != errOver {
		s.result.Status = message.Failure
		return s.result, err
	}
	return s.result, nil
}

// run starts the job, and sees it through.
func (s *session) run(ctx context.Context) error {
	var timeout <-chan time.Time
	began := time.Now()
	if s.job.Timeout > 0 {
		timeout = time.After(s.job.Timeout)
	}
	l, early, err := s.connect(ctx, timeout)
	if err != nil {
		return err
	}
	s.link.Store(&l)
	defer s.hangUp()
	if !s.start.Lasting {
		l.Tether()
	}
	if s.job.Timeout > 0 {
		s.start.Timeout = int64(max(s.job.Timeout-time.Since(began), time.Nanosecond))
	}
	if s.outlivesClient() && !s.job.Detach {
		if s.tenure, err = beginTenure(s.nonce); err != nil {
			return err
		}
		defer s.tenure.close()
	}
	s.askForJob(ctx)
	for _, sig := range early {
		s.pass(ctx, sig)
	}
	return s.converse(ctx, timeout, nil)
}

// hangUp does not have a test wait for the end of its attachment, since the chip has discarded its job already.
func (s *session) hangUp() {
	if l := s.link.Load(); s.complete && s.start.Emulated != nil && !s.start.Lasting && len(s.chip.Hosts) == 0 {
		l.Leave()
	} else {
		l.Close()
	}
}

func (s *session) askForJob(ctx context.Context) {
	l := s.link.Load()
	s.first, s.id = l.Peer(), message.JobID(s.chip.JobBase)+message.JobOf(l.Peer(), l.kernel, s.chip.Kernels())
	s.start.Nonce, s.start.PID, s.start.Machine = s.nonce, os.Getpid(), thisMachine()
	l.send(ctx, s.start)
}

// anchors are the kernels on which the job had best start. As a rule those are all the fastest, so that none anchors every job.
// But each write to a file that the host already has goes to the folder's gateway, so a job with a folder starts there, unless
// that is crowded, or the job is detached: those may be many, and each kernel keeps only so many results.
func (s *session) anchors() []int {
	switch {
	case len(s.job.fullKernels) > 0:
		return slices.DeleteFunc(s.chip.KernelIDs(), func(id int) bool { return slices.Contains(s.job.fullKernels, id) })
	case s.fresh:
		return s.chip.Fastest()[:1] // the first to start
	case s.job.Chaos != nil: // it stays where it starts, and that kernel tells it from like ones
		fastest := s.chip.Fastest()
		at := int(chaos.Options{Seed: s.job.Chaos.Seed}.FirstPID(s.job.Args)) % len(fastest)
		return fastest[at : at+1]
	case s.job.Emulated != nil && len(s.chip.Hosts) < 2: // elsewhere its start and its end take seven round trips to there
		return []int{s.chip.FolderGateway()}
	case !s.job.Detach && !s.isGatewayCrowded() && (s.job.Dir != "" || slices.ContainsFunc(s.job.Mounts, func(m Mount) bool { return !m.ReadOnly })):
		return []int{s.chip.FolderGateway()}
	}
	return s.chip.Fastest()
}

// A dialling is a session's first attempt to attach.
type dialling struct {
	cancel context.CancelFunc
	result chan dialled // is closed after that
}

func (s *session) dial(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	result, anchor, via, anchors := make(chan dialled), s.job.Anchor, s.job.Via, s.anchors()
	s.dialling = &dialling{cancel, result}
	go func() {
		defer close(result)
		var d dialled
		if anchor != nil {
			d.link, d.err = attachTo(ctx, s.chip, *anchor, nil)
		} else {
			d.link, d.err = attach(ctx, s.chip, via, anchors)
		}
		result <- d
	}()
}

// abandon closes the link, unless that has been taken.
func (a *dialling) abandon() {
	a.cancel()
	if d, left := <-a.result; left && d.err == nil {
		d.link.Close()
	}
}

// connect attaches, unless the timeout comes first, or a signal that would kill the job. It returns the others that have come.
func (s *session) connect(ctx context.Context, timeout <-chan time.Time) (_ link, early []syscall.Signal, _ error) {
	defer s.job.Waiting("waiting for the chip")()
	if s.dialling == nil {
		s.dial(ctx)
	}
	defer s.dialling.abandon()
	for {
		select {
		case d := <-s.dialling.result:
			return d.link, early, d.err
		case <-timeout:
			s.result.Status = message.TimedOut
			s.note("timed out after %v before the chip took the job", s.job.Timeout)
		case sig := <-s.job.Signals:
			if sig := sig.(syscall.Signal); s.survivesAtFirst(abi.Signal(sig)) {
				early = append(early, sig)
				continue
			}
			s.result.Status = 128 + int(sig.(syscall.Signal))
		}
		return link{}, nil, errOver
	}
}

// converse returns errOver if all went well. A stranger has had its greeting already.
func (s *session) converse(ctx context.Context, timeout <-chan time.Time, greeting *message.Attached) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.dropLayer()
	if s.job.Emulated != nil {
		s.hostPrograms = newHostPrograms(s.job.Emulated)
		defer s.hostPrograms.close()
	}
	defer s.showWait(false, "")
	s.startStreams(ctx, greeting)
	if s.inputFile != nil {
		defer s.inputFile.close()
	}
	defer s.finishNetwork()
	if greeting != nil {
		s.startNetwork(ctx)
		s.takeTerminal()
		s.skip(*greeting)
		s.goOn(ctx, *greeting)
	}
	if s.job.Debugger != nil && greeting == nil {
		s.debugger = newDebugger()
		defer s.finishDebugger()
	}
	s.listen(ctx, *s.link.Load())
	for err == nil {
		err = s.await(ctx, timeout)
	}
	s.copied()
	s.copied = func() {}
	s.result.Notes = append(s.lastWords, s.result.Notes...)
	err = s.close(ctx, err)
	if s.tenure.isOver() && (err != errOver || !s.complete) {
		s.result.Notes, err = nil, s.displaced()
	}
	if s.greeted && !s.job.Detach && (s.refused || s.tenure.isOver()) {
		s.tenure.spareFileOf(s.job.Stderr)
	}
	return err
}

// takeTerminal is for a job that has started. Until then nobody reads keys, so Ctrl-C must stay a signal.
func (s *session) takeTerminal() {
	if t := s.job.Terminal; t != nil && t.Take != nil {
		s.input.add(t.Take())
	}
}

// await deals with the next thing that happens.
func (s *session) await(ctx context.Context, timeout <-chan time.Time) error {
	var resized <-chan message.Size
	var interrupted <-chan struct{}
	if s.job.Terminal != nil {
		resized, interrupted = s.job.Terminal.Resized, s.input.interrupted
	}
	select {
	case e := <-s.arrivals:
		if s.tenure.isOver() {
			return s.displaced()
		} else if e.err == nil {
			if !s.isEcho(e.message) {
				defer func() { s.heardAt = time.Now() }() // the time that handling takes is no silence of the chip's
			}
			return s.handle(ctx, e.message)
		} else if !errors.Is(e.err, instance.ErrExpired) || !s.start.Lasting {
			return fmt.Errorf("the job was lost: %w", errors.Join(context.Cause(ctx), e.err))
		}
		s.redial(ctx)
	case d := <-s.redialled:
		if d.err != nil {
			return d.err
		}
		s.resume(ctx, d.link)
	case <-ctx.Done():
		return context.Cause(ctx)
	case report := <-s.reports:
		return s.takeReport(report)
	case size := <-resized:
		s.job.Terminal.Size = size
		s.link.send(ctx, size)
	case <-interrupted:
		// The job's terminal decides what the key means. But if the job cannot even be reached, the
		// user must have a way out.
		s.signal(ctx, message.Signal{Group: true}, syscall.SIGINT)
	case sig := <-s.job.Signals:
		s.pass(ctx, sig.(syscall.Signal))
	case <-s.job.Continued:
		for len(s.job.Signals) > 0 { // `timeout` sends it after SIGTERM, so that a job which is stopped can act on that
			s.pass(ctx, (<-s.job.Signals).(syscall.Signal))
		}
		s.pass(ctx, syscall.SIGCONT)
	case <-timeout:
		if s.overdue = !s.exited; s.overdue {
			s.heardAt = time.Now()
			s.link.send(ctx, message.Stop{})
		}
	case <-s.silence():
		s.leave(ctx)
		return errOver
	case <-s.tired:
		s.result.Status = 128 + int(s.tiredBy)
		s.note("interrupted while the job's files were coming: the image was not saved, and %s", cmp.Or(s.kept(), "they are lost"))
		return errOver
	case <-s.broken:
		return errOver
	}
	return nil
}

// isEcho reports whether a message only shows a Ctrl-C. The terminal does that even if the job cannot run.
func (s *session) isEcho(m any) bool {
	d, ok := m.(message.Data)
	return ok && s.job.Terminal != nil && d.Stream == message.Stdout && len(bytes.Trim(d.Bytes, "^C")) == 0
}

// close writes the last of the output, and has the chip forget a job of which this client has had everything.
func (s *session) close(ctx context.Context, err error) error {
	if err != errOver {
		if s.done { // its output has all come, and may tell what went wrong
			_, _ = s.flush(ctx)
		}
		return s.withAdvice(err)
	}
	switch whole, err := s.flush(ctx); {
	case err != nil:
		return s.withAdvice(err)
	case whole && s.complete:
		if s.collect(ctx); s.outlivesClient() {
			findBookmarks(s.chip).remove(s.id)
		}
	case s.complete:
		s.note("not all of the output was written; %s", cmp.Or(s.kept(), "the rest is lost"))
	}
	if s.missedEvents {
		return errors.New("the job ran to its end, but this client was out of touch for minutes, so some of its calls were not recorded")
	}
	if s.start.Terminal == nil { // a terminal's input has no end that the job could mistake
		if seam := s.input.seam(); seam != "" {
			s.note("%s", seam)
		}
		return cmp.Or(s.input.failure(), s.inputPipe.failure(), s.inputFile.failure(), s.seekable.failure(), errOver)
	}
	return errOver
}

func (s *session) displaced() error { return errors.New(message.Displacement(s.id)) }

// withAdvice gives none where another chip may have taken this one's place: there the id is another job's.
func (s *session) withAdvice(err error) error {
	if advice := s.kept(); advice != "" && !errors.Is(err, statedir.ErrNoChip) && !errors.Is(err, statedir.ErrAnotherChip) && !errors.Is(err, hostnet.ErrRefused) {
		return fmt.Errorf("%w; %s", err, advice)
	}
	return err
}

// listen passes on what comes over a link, until that ends.
func (s *session) listen(ctx context.Context, l link) {
	arrivals := make(chan arrival, 16)
	s.arrivals = arrivals
	go func() {
		for e := (arrival{}); e.err == nil; {
			e.message, e.err = l.receive(ctx)
			select {
			case arrivals <- e:
			case <-ctx.Done():
				return
			}
		}
	}()
}

func (s *session) handle(ctx context.Context, m any) error {
	switch m := m.(type) {
	case message.Refused:
		if m.NeverRan && !s.greeted { // the first link expired before the kernel had the request
			s.askForJob(ctx)
			return nil
		}
		s.refused = true
		s.refuse(m)
		return errOver
	case message.Attached:
		if !s.greeted && s.job.Started != nil {
			s.job.Started()
		}
		if !s.greeted && s.debugger != nil {
			s.startDebugger(ctx)
		}
		if s.greeted, s.latest, s.result.ID = true, s.link.Load().Peer(), s.id; s.job.Detach {
			return errOver
		}
		s.startNetwork(ctx)
		s.takeTerminal()
		if s.skip(m); s.resuming {
			s.goOn(ctx, m)
		}
	case message.Credit:
		s.input.grant(ctx, m.Bytes)
		s.inputPipe.wake()
		if s.tenure != nil && (s.inputPipe != nil || s.inputFile != nil) {
			s.input.lookForHeirs(ctx)
		}
	case message.WatchInput:
		if s.input.typed {
			go s.input.watchTerminal(ctx, s.job.Stdin.(*os.File))
		}
	case message.Taken:
		s.inputPipe.taken(m)
	case message.Claim:
		s.inputPipe.change(func() { s.inputPipe.claim = &m })
	case message.MoveOffset:
		s.moveOffset(ctx, m)
	case message.Fetch:
		s.link.send(ctx, s.pieceOfInput(ctx, m.Offset, message.PieceSize))
	case message.Measure:
		s.measureInput(ctx)
	case message.InspectOutput:
		s.inspectOutput(ctx, m)
	case message.AwaitOutput:
		go s.confirmOutput(ctx, s.link.Load(), m)
	case message.StatusFlags:
		s.setStatusFlags(m)
	case message.DescriptorCall:
		s.callDescriptor(ctx, m)
	case message.AwaitsMemory:
		s.showWait(bool(m), "waiting for other jobs to give up memory")
	case message.AwaitsFolders:
		s.awaitsFolders = bool(m)
	case message.Lingers:
		s.showWait(true, "waiting for the processes that the job has left; Ctrl-C ends that")
	case message.AwaitsHolders:
		s.tellOfHolders(m)
	case message.Signalled:
		if s.undelivered--; s.undelivered == 0 {
			s.ending = 0
		}
	case message.Exited:
		s.showWait(false, "")
		s.exit(ctx, m)
	case message.Data:
		if m.Stream != message.Files {
			s.received[m.Stream] += int64(len(m.Bytes))
			s.sums[m.Stream] = s.sums[m.Stream].With(m.Bytes)
			s.outputs[m.Stream].add(m)
			if s.job.Terminal != nil && s.ending == syscall.SIGINT && s.insisted && !s.isEcho(m) {
				s.ending = 0 // a shell or an editor has answered the key
			}
			return nil
		}
		return s.collectLayer(ctx, m.Cost(), func(l *layer) error { return l.write(m) })
	case message.Change:
		return s.collectLayer(ctx, m.Cost(), func(l *layer) error { return l.add(m) })
	case message.Withdrawn: // Done will say that the layer is not whole
	case debug.Answer:
		offer(s.debugger.answers, m)
	case debug.Halted:
		offer(s.debugger.halted, m)
	case debug.Crash:
		s.job.Crashed(m)
	case event.Batch:
		s.job.Observe(m)
	case event.Receipt:
		s.link.send(ctx, m)
	case message.Done:
		return s.finish(ctx, m)
	default:
		return fmt.Errorf("the kernel sent an unexpected %T", m)
	}
	return nil
}

func (s *session) tellOfHolders(m message.AwaitsHolders) {
	if s.job.Say == nil || s.toldHolders {
		return
	}
	s.toldHolders = true
	var names []string
	for _, h := range m.First {
		names = append(names, fmt.Sprintf("%q (pid %d)", h.Name, h.PID))
	}
	if m.More > 0 {
		names = append(names, fmt.Sprintf("and %d more", m.More))
	}
	what, advice := "holds its output", "get `>/dev/null 2>&1`"
	if m.OnlyFiles {
		what, advice = "writes its files", "write only to /tmp or /dev/null"
	}
	s.job.Say(fmt.Sprintf("the job's first process has ended, and the job waits for what still %s: %s; a server should %s", what, strings.Join(names, ", "), advice))
}

func (s *session) showWait(waits bool, what string) {
	if s.waited != nil {
		s.waited()
	}
	if s.waited = nil; waits {
		s.waited = s.job.Waiting(what)
	}
}

// finish takes the job's last word.
func (s *session) finish(ctx context.Context, m message.Done) error {
	s.done, s.result.CPUTime = true, time.Duration(m.CPUTime)
	m.Problems = append(m.Problems, s.missedMounts(m.Borrowed)...)
	s.result.Counters.Counters, s.lastWords = m.Counters, slices.Concat(m.Notes, m.Problems)
	if len(m.Problems) > 0 {
		s.result.Status = message.Failure
	}
	for len(s.reports) > 0 {
		_ = s.takeReport(<-s.reports) // the job has no more need of a server
	}
	if s.start.SaveImage != "" {
		if err := s.finishImage(ctx, m); err != nil {
			return s.saveError(err)
		}
	} else if m.Failure != "" {
		return errors.New(m.Failure)
	}
	s.complete = true
	return errOver
}

func (s *session) exit(ctx context.Context, m message.Exited) {
	if s.exited {
		return // it is told again after a resumption
	}
	s.end = new(m)
	s.inputPipe.finish(m.Input)
	s.onInput.use(func() { s.seekable.finish(m.Input) })
	s.moveOffset(ctx, message.MoveOffset{Own: m.Input}) // now, since the copying of its files may fail
	if m.Signal == int(syscall.SIGKILL) && s.killedFor != 0 {
		m.Signal = int(s.killedFor)
	}
	if s.exited, s.result.Status, s.result.Signal = true, m.Status(), m.Signal; s.debugger != nil {
		offer(s.debugger.exited, m)
		close(s.debugger.ended)
	}
	if s.overdue = m.TimedOut && !s.stranger; m.TimedOut {
		s.noteTimeout()
	}
}

// flush waits until the job's output has been written, unless the user wants it over.
func (s *session) flush(ctx context.Context) (whole bool, failure error) {
	s.heardAt = time.Now()
	for _, stream := range []message.Stream{message.Stdout, message.Stderr} {
		out := s.outputs[stream]
		if written, err := s.awaitWritten(ctx, out); !written {
			return false, cmp.Or(failure, err)
		}
		switch left := readerLeft(out.err); {
		case left && s.stranger: // as after `attach | head`, which should not cost the job anything
			s.result.Status = 128 + int(syscall.SIGPIPE)
			return false, failure
		case !left && out.err != nil: // a reader who has had enough is the job's business
			failure = cmp.Or(failure, fmt.Errorf("writing the job's output: %w", out.err)) // stderr may say why
		}
	}
	return failure == nil, failure
}

// awaitWritten sets the status if it gives up.
func (s *session) awaitWritten(ctx context.Context, out *output) (bool, error) {
	for {
		select {
		case <-out.finish():
			return true, nil
		case <-ctx.Done():
			return false, context.Cause(ctx)
		case sig := <-s.job.Signals:
			if sig := sig.(syscall.Signal); s.asksToEnd(sig) { // any other was for the job, which has ended before it
				s.result.Status = 128 + int(sig)
				return false, nil
			}
		case <-s.silence():
			s.result.Status = cmp.Or(s.result.Status, 128+int(s.ending)) // output that is cut short is no success
			return false, nil
		}
	}
}

func (s *session) note(format string, args ...any) {
	s.result.Notes = append(s.result.Notes, fmt.Sprintf(format, args...))
}

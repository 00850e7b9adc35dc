package job

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/ipc/terminal"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() { codec.Register((*keyboard)(nil), (*screen)(nil)) }

// streams are a job's three. Guests hold them directly, or else hold a terminal, whose master a
// keyboard and a screen tie to stdin and stdout.
type streams struct {
	stdin          *input
	file           *inputFile // through which guests read stdin, or nil
	stdout, stderr *output
	transcript     *transcript
	// outputs are what the first process began with as descriptors 1 and 2.
	outputs [2]caps.Cap
	// wantClient says that an fsync, a lock or a look at stdin's file has waited for a client since the last one left.
	wantClient bool

	master           *caps.Ticket
	keyboard, screen *node.Task
}

func newStreams(n *node.Node, lasting bool, owner cred.Owner) *streams {
	tr, stdin := newTranscript(lasting), &input{stream: newStream(n, owner)}
	return &streams{
		stdin:      stdin,
		stdout:     &output{stream: newStream(n, owner), which: message.Stdout, transcript: tr, stdin: stdin},
		stderr:     &output{stream: newStream(n, owner), which: message.Stderr, transcript: tr, stdin: stdin},
		transcript: tr,
	}
}

func (s *streams) all() [3]*stream {
	return [3]*stream{&s.stdin.stream, &s.stdout.stream, &s.stderr.stream}
}

// join starts the streams flowing to and from a client, for which the transcript has been opened.
func (s *streams) join(n *node.Node, client machine.Peer) {
	s.stdin.client, s.wantClient = client, false
	s.stdin.report(n, mostMarks)
	s.stdin.tellOffset(n)
	for _, each := range s.all() {
		each.tellFlags(n)
	}
	s.stdin.activity.Changed() // so that those who wait ask it for input
	s.transcript.send(n)
	s.wakeWriters()
}

// part leaves the streams with no client.
func (s *streams) part() {
	s.stdin.client, s.stdin.credit, s.transcript.reader = 0, 0, nil
	s.stdin.watched, s.stdin.waiting, s.stdin.pace.alone = false, waitingInput{}, false
	s.stdin.ahead.claim, s.stdin.offset.call, s.stdin.offset.inDoubt = nil, nil, true
	s.stdin.activity.Wake()
	if s.file != nil {
		s.file.part()
	}
	for _, out := range []*output{s.stdout, s.stderr} {
		if out.file != nil {
			out.file.part()
		}
	}
	s.wakeWriters()
}

func (s *streams) confirm(n *node.Node, m message.Credit) {
	if s.output(m.Stream) != nil {
		s.transcript.confirm(n, m)
		s.wakeWriters()
	}
}

func (s *streams) inspected(m message.OutputState) {
	if out := s.output(m.Stream); out != nil && out.file != nil {
		out.file.answered(m)
	} else if m.Stream == message.Stdin && s.file != nil {
		s.file.inspected(m)
	}
}

// awaitInput reports whether a process waits for stdin, and more of that may come. A terminal's keyboard always does, and is no process.
func (s *streams) awaitInput() bool {
	more := !s.stdin.ended || s.file != nil && s.file.wanted
	return s.keyboard == nil && more && !s.stdin.closed && s.stdin.activity.Awaited()
}

// isFull reports whether a writer may have to wait for room in the transcript.
func (s *streams) isFull(n *node.Node) bool {
	return s.transcript.room(n, message.Stdout) < abi.PIPE_BUF
}

func (s *streams) wakeWriters() {
	s.stdout.activity.Departed()
	s.stderr.activity.Departed()
}

// open returns descriptors 0, 1 and 2, and the terminal if there is one.
func (s *streams) open(n *node.Node, j *job) (tickets [3]caps.Ticket, tty node.Name, err error) {
	start := &j.start
	for number, each := range s.all() {
		each.hostFlags = hostFlags{job: j, descriptor: number}
	}
	if start.Chaos != nil {
		j.seedStreams()
	}
	if start.Terminal == nil {
		tickets = s.openApart(n, j)
		s.outputs = [2]caps.Cap{tickets[1].Cap, tickets[2].Cap}
		return tickets, tty, nil
	}
	pair, err := terminal.NewPair(n, winsize(*start.Terminal), start.TerminalModes, s.stdin.stat.UID, s.stdout)
	if err != nil {
		return tickets, tty, err
	}
	slave, _ := caps.Find(n, pair.Slave.Cap)
	tickets = [3]caps.Ticket{pair.Slave, slave.Share(), s.openStderr(n, j, pair.Slave, start.StderrApart)}
	s.outputs = [2]caps.Cap{tickets[1].Cap, tickets[2].Cap}
	s.master, s.stdout.screened = &pair.Master, true
	s.keyboard = n.Spawn(&keyboard{stdin: s.stdin, master: pair.Master.Cap})
	s.screen = n.Spawn(&screen{stdout: s.stdout, master: pair.Master.Cap})
	return tickets, pair.Name, nil
}

// openApart is open for a job with no terminal. Descriptors that are one description on the host are one here.
func (s *streams) openApart(n *node.Node, j *job) (tickets [3]caps.Ticket) {
	start := &j.start
	tickets[1] = s.stdout.open(n, j)
	tickets[2] = s.openStderr(n, j, tickets[1], !start.OneOutput)
	files := [2]*outputFile{s.stdout.file, s.stderr.file}
	if start.OpenedTwice && files[0] != nil && files[1] != nil {
		files[0].twin, files[1].twin = files[1], files[0]
	}
	for i, file := range files {
		if file != nil && file.state.MovesStdin {
			d, _ := caps.Find(n, tickets[1+i].Cap)
			tickets[0], s.stdin.closed = d.Share(), true
			return tickets
		}
	}
	tickets[0] = s.openStdin(n, j)
	s.stdin.noteWaiting(start.InputWaits)
	if s.file != nil {
		s.file.outputs = files
	}
	return tickets
}

func (s *streams) openStdin(n *node.Node, j *job) (stdin caps.Ticket) {
	if source := j.start.Input; !source.Regular || source.Offset < 0 {
		return caps.NewRoot(n, s.stdin, abi.O_RDONLY, s.stdin.path())
	}
	s.file, stdin = openInputFile(n, j, s.stdin)
	return stdin
}

func (out *output) open(n *node.Node, j *job) caps.Ticket {
	if file := j.start.OutputFiles[out.which]; file != nil && file.Offset >= 0 && file.Size >= 0 {
		return openOutputFile(n, j, out, *file)
	}
	return caps.NewRoot(n, out, abi.O_WRONLY, out.path())
}

// openStderr returns a stream of its own, or else another reference to stdout.
func (s *streams) openStderr(n *node.Node, j *job, stdout caps.Ticket, apart bool) caps.Ticket {
	if apart {
		return s.stderr.open(n, j)
	}
	s.stderr.closed = true
	d, _ := caps.Find(n, stdout.Cap)
	return d.Share()
}

func winsize(size message.Size) abi.Winsize {
	return abi.Winsize{Rows: size.Rows, Columns: size.Columns}
}

func (s *streams) resize(n *node.Node, size message.Size) {
	if s.master != nil {
		n.Spawn(s.master.Cap.Request(&terminal.Control{Command: abi.TIOCSWINSZ, Size: winsize(size)}))
	}
}

func (s *streams) output(which message.Stream) *output {
	switch which {
	case message.Stdout:
		return s.stdout
	case message.Stderr:
		return s.stderr
	}
	return nil
}

func (s *streams) end(n *node.Node, m message.End) {
	out := s.output(m.Stream)
	if out == nil {
		if !s.stdin.ended {
			s.stdin.failure = cmp.Or(m.Failure, s.stdin.failure)
		}
		s.stdin.end()
		return
	}
	out.failed = m.Failure != ""
	if out.end(); s.transcript.reader != nil {
		s.transcript.reader.cursors[m.Stream].deaf = true
		s.transcript.send(n) // the other stream may have waited for this one
		s.wakeWriters()
	}
}

// isOpen reports whether any process can still write to the job's output.
func (s *streams) isOpen() bool { return s.stdout.isOpen() || s.stderr.isOpen() }

// hadJobControl reports whether the job has a terminal on which an interactive shell has run.
func (s *streams) hadJobControl(n *node.Node) bool {
	return s.master != nil && terminal.HadJobControl(n, s.master.Cap)
}

// awaitClose is isOpen, and has the task woken when that changes.
func (s *streams) awaitClose(t *node.Task) (open bool) {
	for _, out := range []*output{s.stdout, s.stderr} {
		if out.isOpen() {
			out.activity.Report(t, 0)
		}
	}
	return s.isOpen()
}

// stalled reports whether a writer would have to wait for the job's client, or a call waits for its answer.
func (s *streams) stalled(n *node.Node) bool {
	full := func(out *output) bool {
		asking := out.file != nil && out.file.question != nil
		return out.isOpen() && !out.ended && (asking || s.transcript.room(n, out.which) < abi.PIPE_BUF)
	}
	reading := s.stdin.ahead.claim != nil || s.stdin.offset.call != nil || s.file != nil && (s.file.questioning || s.file.question != nil)
	r := s.transcript.reader
	return s.wantClient || full(s.stdout) || full(s.stderr) || reading || r != nil && r.delivery.asked != r.delivery.written
}

// lastRead returns nil once the screen, if there is one, has shown all that has been written.
func (s *streams) lastRead(t *node.Task) error {
	if !s.stdout.screened || s.stdout.orphaned {
		return nil
	}
	s.screen.Interrupt()
	return s.stdout.activity.Wait(t, false)
}

// orphan ends the streams, and hangs the terminal up.
func (s *streams) orphan(n *node.Node) {
	s.stdin.final = true
	s.stdin.end()
	s.stdin.data.Clear(n)
	if s.file != nil {
		s.file.orphan(n)
	}
	s.stdout.orphan()
	s.stderr.orphan()
	if s.master != nil {
		s.keyboard.Interrupt()
		s.screen.Interrupt()
		s.master.Drop(n)
		s.master = nil
	}
}

// keyboard types stdin into a terminal.
type keyboard struct {
	stdin  *input
	master caps.Cap
	typing *caps.Write
	ask    node.Ask
}

func (k *keyboard) Serve(t *node.Task) (any, error) {
	for {
		if k.typing == nil {
			keys, err := k.stdin.Read(t, new(caps.Call), caps.MaxTransfer)
			if len(keys) == 0 {
				return nil, err
			}
			k.typing, k.ask = &caps.Write{Bytes: keys}, node.Ask{}
		}
		if _, err := caps.DoCap[int](t, &k.ask, k.master, k.typing); err != nil {
			return nil, err
		}
		k.typing = nil
	}
}

// screen sends what a terminal shows to stdout. Once it is interrupted, it makes one last read.
// While no process has the terminal open, stdout counts as closed. But the screen stays, since /dev/tty may be opened again.
type screen struct {
	stdout *output
	master caps.Cap
	ask    node.Ask
}

func (s *screen) Serve(t *node.Task) (any, error) {
	out := s.stdout
	for last := false; !last; s.ask = (node.Ask{}) {
		if !s.ask.Begun() && terminal.IsIdle(t, s.master) {
			if t.Interrupted() {
				break
			}
			if !out.closed {
				_ = out.Close(t, nil) // it cannot fail
			}
			return nil, node.ErrWait
		}
		out.closed = false
		// One read takes all that a terminal can hold, which may be more than the room: a small host never has that much.
		if !s.ask.Begun() && !out.ended && !out.orphaned && out.room(t, abi.PIPE_BUF) < abi.PIPE_BUF {
			out.activity.Report(t, 0) // which waits even when interrupted
			return nil, node.ErrWait
		}
		data, err := caps.DoCap[caps.Data](t, &s.ask, s.master, &caps.Read{Size: caps.MaxTransfer})
		if err == node.ErrWait {
			return nil, err
		}
		if last = err != nil && err != abi.EIO || t.Interrupted(); err == nil && !out.ended && !out.orphaned {
			out.put(t.Node, message.Edit{}, data.Bytes) // even if the room has gone meanwhile, as when a client comes or goes
		}
	}
	out.screened = false
	return nil, out.Close(t, nil)
}

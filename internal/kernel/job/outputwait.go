package job

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// Invariant: a job gives up a lock of the host's, or changes a name there, only after its client has written what it had printed, since the next holder may
// write to the same file or pipe. It waits for no client that it does not have.

func init() {
	codec.Register((*awaitingOutput)(nil), (*printed)(nil))
	fs.AwaitOutput = func(job node.Name, how fs.Awaiting) node.Request { return &awaitingOutput{Job: job, How: how} }
}

type awaitingOutput struct {
	Job   node.Name
	How   fs.Awaiting
	wait  outputWait
	grace grace
}

func (a *awaitingOutput) Serve(t *node.Task) (any, error) {
	if j := part.Of(t.Node).named[a.Job]; j == nil || a.How.UnlessLagging && j.outputIsLagging() {
		return fs.UnawaitedOutput, nil
	} else if a.wait.step(t, j) == nil {
		return j.outputLeft(), nil
	} else if a.How.Restarts && a.grace.isSpent(t) {
		return nil, abi.ERESTARTNOINTR
	}
	return nil, node.ErrWait
}

func (j *job) outputLeft() fs.OutputLeft {
	tr := j.streams.transcript
	var written [message.Streams]int64
	if tr.reader != nil {
		written = tr.reader.delivery.written
	}
	switch {
	case !j.streams.stdout.showing && written == tr.ends():
		return fs.NoOutput
	case tr.reader == nil || j.stage > draining:
		return fs.UnawaitedOutput
	}
	return fs.LaterOutput
}

func (out *output) beginPrint(t *node.Task) (fs.Breaking, error) {
	if out.job == nil || out.job.root == nil {
		return fs.Breaking{}, nil
	}
	return fs.BeginPrint(t, out.job.root.Job)
}

// mayPrint returns nil if a guest's call may add to the output and return in this step, and otherwise ErrWait.
func (out *output) mayPrint(t *node.Task) error {
	breaking, err := out.beginPrint(t)
	if err != nil {
		return err
	}
	return breaking.Wait(t)
}

// printed is the state of a write to a pipe whose bytes are on their way to the client, beside the recall of the job's silence.
type printed struct {
	count    int
	breaking fs.Breaking
}

func (p *printed) wait(t *node.Task) (int, error) {
	if err := p.breaking.Wait(t); err != nil {
		return 0, err
	}
	return p.count, nil
}

// BeforeShow implements terminal.Screen.
func (out *output) BeforeShow(t *node.Task) error {
	err := out.mayPrint(t)
	out.showing = out.showing || err == nil
	return err
}

// delivery is what a reader has been asked of its output, one message.AwaitOutput at a time, and has answered.
type delivery struct {
	asked, written [message.Streams]int64
	lags           bool // with the question that is open
}

// An outputWait is for all that the job had printed when it began.
type outputWait struct {
	begun   bool
	begunAt int64
	ends    [message.Streams]int64
}

// step returns nil or ErrWait. A job that its user wants over waits only for a moment, as its output's reader may be stuck.
func (w *outputWait) step(t *node.Task, j *job) error {
	n, tr := t.Node, j.streams.transcript
	if !w.begun {
		*w = outputWait{begun: true, begunAt: n.Now(), ends: tr.ends()}
	}
	r, hurried := tr.reader, j.isHurried()
	if r == nil || j.stage > draining || hurried && n.Now() >= w.begunAt+stopGrace ||
		r.delivery.written[message.Stdout] >= w.ends[message.Stdout] && r.delivery.written[message.Stderr] >= w.ends[message.Stderr] {
		clear(w.ends[:])
		return nil
	}
	if d := &r.delivery; d.asked == d.written {
		d.asked = tr.ends()
		n.TellClient(r.client, message.AwaitOutput{Ends: d.asked})
	}
	if hurried {
		_ = t.WakeAt(w.begunAt + stopGrace)
	}
	return j.changed.Wait(t)
}

// isHurried reports whether the user has asked for the job to be over.
func (j *job) isHurried() bool { return j.interrupted || j.stopping != nil }

func (tr *transcript) ends() [message.Streams]int64 {
	return [message.Streams]int64{message.Stdout: tr.logs[message.Stdout].end, message.Stderr: tr.logs[message.Stderr].end}
}

func (j *job) outputWritten() {
	if r := j.streams.transcript.reader; r != nil {
		r.delivery.written, r.delivery.lags = r.delivery.asked, false
		j.changed.WakeAll()
	}
}

func (j *job) outputLags() {
	if r := j.streams.transcript.reader; r != nil {
		r.delivery.lags = true
		j.changed.WakeAll()
	}
}

func (j *job) outputIsLagging() bool {
	r := j.streams.transcript.reader
	return r != nil && r.delivery.lags
}

// Package job is a kernel's end of the conversation in package message. The kernel that a client
// attaches to anchors its job: it starts the first process, is home to the job's streams and folder,
// and at the end sends back what changed.
package job

import (
	"fmt"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

func init() { codec.Register((*job)(nil)) }

// linger is how long, after the first process has ended, others that still hold its output may write.
// The last stage of a shell's pipeline or substitution is often a little late.
const linger = 250 * node.Millisecond

// A job is the Request that sees one job through, one stage after another.
type job struct {
	client machine.Peer
	start  message.Start
	stage  stage
	// changed wakes the job and its helpers when any of the fields below changes.
	changed node.Queue

	view    fs.Context
	streams *streams
	launch  launch
	root    *proc.Root

	status   abi.WaitStatus
	exitTime int64
	stopping *stop
	detached bool

	sending sending
	tally   proc.Tally
	done    message.Done
}

type stage uint8

const (
	launching stage = iota
	running
	draining
	copying
	counting
	over
)

func newJob(n *node.Node, client machine.Peer, start message.Start) *job {
	return &job{
		client: client, start: start,
		view: fs.MountJob(n, start.Folder, start.Carried), streams: newStreams(n, client),
		sending: sending{credit: message.Window},
	}
}

// Serve implements node.Request.
func (j *job) Serve(t *node.Task) (any, error) {
	for j.stage != over {
		next, err := j.step(t)
		if err != nil {
			return nil, j.changed.Wait(t)
		}
		j.stage = next
		j.changed.WakeAll()
	}
	j.streams.orphan(t.Node)
	fs.ReleaseJob(t.Node, j.view)
	delete(part.Of(t.Node).jobs, j.client)
	if j.root != nil {
		delete(part.Of(t.Node).named, j.root.Job)
	}
	return nil, nil
}

// step returns the next stage, or ErrWait.
func (j *job) step(t *node.Task) (next stage, err error) {
	n := t.Node
	switch j.stage {
	case launching:
		var refusal *message.Refused
		if j.root, refusal, err = j.launch.step(t, j); refusal != nil {
			n.TellClient(j.client, *refusal)
			return over, nil
		} else if err == nil {
			part.Of(n).named[j.root.Job] = j
		}
		return running, err
	case running:
		j.status, err = j.root.Wait(t)
		j.exitTime = n.Now()
		return draining, err
	case draining:
		return copying, j.drain(t)
	case copying:
		return counting, j.sending.step(t, j)
	}
	return over, j.count(t)
}

// drain waits for the last of the job's output, and then tells how it exited.
func (j *job) drain(t *node.Task) error {
	if j.stopping != nil && !j.stopping.finished {
		return node.ErrWait
	}
	if err := j.streams.drain(t, j.exitTime+linger); err != nil {
		return err
	}
	j.streams.orphan(t.Node)
	exited := message.Exited{}
	if code, value := j.status.Decode(); code == abi.CLD_EXITED {
		exited.Code = int(value)
	} else {
		exited.Signal = int(value)
	}
	t.Node.TellClient(j.client, exited)
	return nil
}

// mostNotes bounds what the user is told.
const mostNotes = 20

func (j *job) note(format string, args ...any) {
	if notes := &j.done.Notes; len(*notes) < mostNotes {
		*notes = append(*notes, fmt.Sprintf(format, args...))
	} else if len(*notes) == mostNotes {
		*notes = append(*notes, "and more of the like")
	}
}

// count closes the job's accounts. Only a client that wants the counters waits for that, since it
// needs every kernel that the job has been on.
func (j *job) count(t *node.Task) error {
	if !j.start.Count {
		t.Node.Spawn(&proc.Tally{Job: j.root.Job})
	} else {
		j.tally.Job = j.root.Job
		if _, err := j.tally.Serve(t); err != nil {
			return err
		}
		j.done.Counters = j.tally.Counters
	}
	t.Node.TellClient(j.client, j.done)
	return nil
}

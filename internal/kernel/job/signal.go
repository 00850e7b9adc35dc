package job

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

func init() {
	codec.Register((*signalling)(nil), (*stop)(nil), (*warning)(nil), (*warnGroup)(nil), (*killing)(nil))
}

// stopGrace is how long a job has between SIGTERM and SIGKILL. Like the patience of linger.go, it is spent between
// two censuses, and so not while one of the job's kernels does not run: a make there could not remove what is half made.
const stopGrace = node.Second

// A census of a fork bomb is slow with no fault at all. So its own time counts too, up to this much for each thread that it finds.
const censusPerThread = node.Millisecond / 40

// signalling delivers a client's signal.
type signalling struct {
	message.Signal
	job     *job
	client  machine.Peer
	ask     node.Ask
	lookout lookout

	finding, following, stopped, continued node.Ask
}

func (s *signalling) Serve(t *node.Task) (any, error) {
	j := s.job
	if j.stage == launching {
		return nil, j.changed.Wait(t)
	}
	if j.stage == running || s.ask.Begun() {
		if !j.interrupted && ending(s.Signal) != 0 {
			j.interrupted = true
			j.changed.WakeAll()
		}
		if ending(s.Signal) != 0 && !s.ask.Begun() {
			j.reservation.Reprieve()
		}
		j.terminated = j.terminated || ending(s.Signal) == abi.SIGTERM && !s.Group
		if err := s.send(t); err == node.ErrWait {
			return nil, err
		}
	}
	if s.Insistent && j.stage == running || s.stopped.Begun() {
		if err := s.continueStopped(t); err == node.ErrWait {
			return nil, err
		}
	}
	for s.Insistent && j.stage == running {
		now, before, err := s.lookout.look(t, j, false)
		if err != nil {
			return nil, j.changed.Wait(t)
		}
		s.Insistent = now.Busy > 0 && (before.Threads < 0 || now.Instructions == before.Instructions)
		s.lookout.rest(t.Node)
	}
	if signal := ending(s.Signal); j.stage == draining && signal != 0 && !s.ask.Begun() {
		j.lingering.cutBy = signal
		return nil, j.changed.Wait(t)
	}
	t.Node.TellClient(s.client, message.Signalled{})
	return nil, nil
}

// send gives a signal for the job's group to the one that its first process has gone to as well: it may have been sent to the command's pid.
func (s *signalling) send(t *node.Task) error {
	root, info := s.job.root, abi.SigInfo{Signal: abi.Signal(s.Number), Code: abi.SI_KERNEL}
	if !s.Group {
		return proc.Kill(t, &s.ask, root.PID, info, nil)
	}
	if err := proc.SignalGroup(t, &s.ask, root.Group, info, nil); err == node.ErrWait {
		return err
	}
	group, err := root.PresentGroup(t, &s.finding)
	if err != nil || group == root.Group {
		return err
	}
	// A Ctrl-C that misses it would have given the user the terminal back, by ending the command's parent. Here only the job's end can.
	if s.Number == 0 && !s.job.streams.hadJobControl(t.Node) {
		info.Signal = abi.SIGINT
	}
	return proc.SignalGroup(t, &s.following, group, info, nil)
}

// continueStopped lets the job take the signals that wait for it. On Linux the user's shell would have taken the terminal
// back when the job stopped. Here nothing else would ever answer a key.
func (s *signalling) continueStopped(t *node.Task) error {
	group, err := s.job.root.PresentGroup(t, &s.finding)
	if err != nil {
		return err
	}
	if stopped, err := proc.AnyStopped(t, &s.stopped, group); !stopped {
		return err
	}
	return proc.SignalGroup(t, &s.continued, group, abi.SigInfo{Signal: abi.SIGCONT, Code: abi.SI_KERNEL}, nil)
}

// ending is the signal, if it is one by which a user asks for a job to be over. Number 0 follows a Ctrl-C on a terminal.
func ending(s message.Signal) abi.Signal {
	switch signal := abi.Signal(s.Number); signal {
	case 0:
		return abi.SIGINT
	case abi.SIGINT, abi.SIGQUIT, abi.SIGTERM, abi.SIGHUP:
		if !s.Ignored {
			return signal
		}
	}
	return 0
}

// stop ends every process of a job, whatever group or session it has gone to.
type stop struct {
	job      *job
	grace    int64 // what is left of it
	warned   bool
	kill     proc.Tally
	killedAt int64
	finished bool
}

// stop does nothing to a job that has ended: what that left running was meant to stay.
func (j *job) stop(n *node.Node, grace int64) {
	if j.stopping == nil && j.stage <= draining {
		j.stopping = &stop{job: j, grace: grace}
		n.Spawn(j.stopping)
		if j.changed.WakeAll(); j.stage == draining {
			j.cutShort(abi.SIGKILL)
		}
	}
}

// sweep kills what a job has left running, if it was asked to. That does not change its status.
func (j *job) sweep(n *node.Node) {
	if j.start.Sweep && j.stopping == nil {
		j.stopping = &stop{job: j}
		n.Spawn(j.stopping)
	}
}

func (j *job) isBeingStopped() bool { return j.stopping != nil && !j.stopping.finished }

// needsNoAnswers reports whether calls that the client has not answered are to fail, so that their threads can end. A guest must not see
// a writer die before its write lands, so that is only once all have had SIGKILL. If that time is yet to come, the task is woken then.
func (j *job) needsNoAnswers(t *node.Task) bool {
	if j.stopping == nil || !j.stopping.kill.Kill {
		return false
	}
	from := j.stopping.killedAt + stopGrace // a client that runs has answered by then, and ended its host's programs
	if t.Node.Now() < from {
		_ = t.WakeAt(from)
	}
	return t.Node.Now() >= from
}

// timeOut stops a job that is not ending already.
func (j *job) timeOut(n *node.Node) {
	if j.stopping == nil && j.stage <= draining {
		j.exited.TimedOut = true
		j.stop(n, stopGrace)
	}
}

// kill stops a job on the word of a client that need not be its own.
func (j *job) kill(n *node.Node, from machine.Peer, discard bool) {
	n.Spawn(&killing{jobs: []*job{j}, client: from, already: j.stage > draining})
	if !discard {
		j.stop(n, stopGrace)
		return
	}
	if c := j.client; c != nil {
		refuse(n, c.peer, "job %d was discarded by `rookery kill`", j.id)
		c.leave(n)
	}
	j.discard(n, stopGrace)
}

// killing answers a Kill.
type killing struct {
	jobs    []*job
	client  machine.Peer
	already bool
}

func (k *killing) Serve(t *node.Task) (any, error) {
	for _, j := range k.jobs {
		if j.stage <= draining || j.isBeingStopped() {
			return nil, j.changed.Wait(t)
		}
	}
	t.Node.TellClient(k.client, message.Killed{Already: k.already})
	return nil, nil
}

func (s *stop) Serve(t *node.Task) (any, error) {
	j := s.job
	if j.stage == launching {
		return nil, j.changed.Wait(t)
	}
	if j.root != nil && !s.kill.Kill {
		// The first process may be a shell that dies at once, while a make below it has yet to remove what is half made.
		if s.grace > 0 {
			if !s.warned {
				t.Node.Spawn(&warning{stop: s, lookout: lookout{next: t.Node.Now()}})
				j.reservation.Reprieve()
				s.warned = true
			}
			return nil, j.changed.Wait(t)
		}
		s.kill, s.killedAt = proc.Tally{Job: j.root.Job, Kill: true}, t.Node.Now()
		j.changed.WakeAll()
	}
	if j.root != nil {
		if _, err := s.kill.Serve(t); err != nil {
			return nil, err
		}
	}
	s.finished = true
	j.changed.WakeAll()
	return nil, nil
}

// warning sends SIGTERM to each process group of a job, and watches until all have gone or are to be killed. A group gets
// it only once, which spares what its members start in order to clean up.
type warning struct {
	stop    *stop
	lookout lookout
	groups  []proc.PID
}

func (w *warning) Serve(t *node.Task) (any, error) {
	j := w.stop.job
	if j.stage <= draining { // later the number may be another's
		w.warn(t.Node, j.root.Group)
	}
	for w.stop.grace > 0 {
		now, before, err := w.lookout.look(t, j, false)
		if err != nil {
			return nil, err
		}
		w.warn(t.Node, now.Groups...)
		if now.Threads > 0 || now.Travelling() {
			w.stop.grace -= w.lookout.pause + min(t.Node.Now()-w.lookout.next, int64(now.Threads)*censusPerThread)
			w.lookout.rest(t.Node)
		} else if now.Presence == before {
			w.stop.grace = 0
		}
	}
	j.changed.WakeAll()
	return nil, nil
}

func (w *warning) warn(n *node.Node, groups ...proc.PID) {
	for _, group := range groups {
		if !slices.Contains(w.groups, group) {
			w.groups = append(w.groups, group)
			n.Spawn(&warnGroup{Group: group})
		}
	}
}

// warnGroup sends SIGTERM to a process group, and then SIGCONT, without which a member that is stopped could not act on it.
type warnGroup struct {
	Group      proc.PID
	term, cont node.Ask
	warned     bool
}

func (w *warnGroup) Serve(t *node.Task) (any, error) {
	if !w.warned {
		if err := proc.SignalGroup(t, &w.term, w.Group, abi.SigInfo{Signal: abi.SIGTERM, Code: abi.SI_KERNEL}, nil); err != nil {
			return nil, err
		}
		w.warned = true
	}
	return nil, proc.SignalGroup(t, &w.cont, w.Group, abi.SigInfo{Signal: abi.SIGCONT, Code: abi.SI_KERNEL}, nil)
}

package job

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/queue"
	"rookery/internal/machine"
)

func init() { codec.Register((*listing)(nil), (*jobListing)(nil), listJobs{}) }

// patienceOf is how long a listing waits for a kernel that is silent.
func patienceOf(partial bool) int64 {
	if partial {
		return node.LongPatience
	}
	return machine.Never
}

// listing answers a client's List.
type listing struct {
	client      machine.Peer
	round       node.Round
	wantsSample bool
	patience    int64
	sampler     sampler
}

func (l *listing) Serve(t *node.Task) (any, error) {
	var answer message.Processes
	if l.wantsSample {
		if err := l.sampler.step(t); err != nil {
			return nil, err
		}
		answer.Sample = l.sampler.sample
	}
	listed, err := proc.List(t, &l.round, l.patience)
	if err != nil {
		return nil, err
	}
	for _, id := range listed.Silent {
		answer.Silent = append(answer.Silent, int(id))
	}
	for _, pid := range listed.Unreached {
		answer.Unreached = append(answer.Unreached, int(pid))
	}
	all := listed.Found
	answer.List = make([]message.Process, len(all))
	for i, d := range all {
		answer.List[i] = message.Process{
			PID: int(d.PID), Parent: int(d.Attributes.Parent), Kernel: int(d.Kernel), State: string(d.State),
			Threads: len(d.Threads), CPU: float64(d.Time.Total()) / float64(node.Second), Memory: d.Resident, Name: d.Attributes.Name,
			Family: familyOf(d.Job),
		}
		for _, id := range d.Kernels {
			answer.List[i].Others = append(answer.List[i].Others, int(id))
		}
		if command := d.Attributes.Command; command != nil {
			answer.List[i].Args = proc.Abridge(command.Argv, machine.MaxPayload/4/len(all))
		}
	}
	t.Node.TellClient(l.client, answer)
	return nil, nil
}

func familyOf(job node.Name) message.Family {
	return message.Family{Home: int(job.Home), Serial: job.Serial}
}

// jobListing passes one kernel's jobs to a client.
type jobListing struct {
	client  machine.Peer
	kernel  node.ID
	partial bool
	lull    node.Lull
	ask     node.Ask
}

func (l *jobListing) Serve(t *node.Task) (any, error) {
	jobs, err := node.Do[message.Jobs](t, &l.ask, l.kernel, listJobs{})
	if err == node.ErrWait && l.partial && l.lull.Length(t) >= node.LongPatience {
		jobs, err = message.Jobs{Kernel: int(l.kernel), Silent: true}, nil
	}
	if err == nil {
		t.Node.TellClient(l.client, jobs)
	}
	return nil, err
}

// listJobs answers with message.Jobs.
type listJobs struct{}

func (listJobs) Serve(t *node.Task) (any, error) {
	n := t.Node
	answer, all := message.Jobs{Kernel: int(n.ID), List: importsPart.Of(n).list(n), Waiters: queue.Waits(n)}, part.Of(n).jobs
	for _, j := range all {
		if !j.discarded {
			answer.List = append(answer.List, j.describe(n, machine.MaxPayload/4/len(all)))
		}
	}
	return answer, nil
}

// describe gives at most so many bytes of the job's arguments.
func (j *job) describe(n *node.Node, room int) message.Job {
	tr, until := j.streams.transcript, n.Now()
	d := message.Job{
		ID: j.id, State: message.Running, Attached: j.client != nil, Kernel: int(n.ID), Dir: j.start.Dir,
		Name: j.start.Name, Owner: j.start.Owner, In: j.start.In,
		Priority: j.start.Priority, Output: tr.written(), Args: proc.Abridge(j.start.Args, room),
	}
	if j.root != nil {
		d.Family = familyOf(j.root.Job)
	}
	if j.stage > draining {
		d.Unsettled, until = j.unsettled, j.exitTime
	}
	switch {
	case d.Unsettled:
		if d.Exit = j.exited.Status(); n.Now() >= j.exitTime+fs.BlockedAfter {
			d.State, d.WaitsFor = message.Blocked, message.ForFolder
		}
	case j.stage > draining && (len(j.problems) > 0 || j.lostLocks || j.lacksStore || j.streams.stdin.stranded.read):
		d.State, d.Status = message.Finished, new(int(message.Failure))
	case j.stage > draining:
		d.State, d.Status = message.Finished, new(j.exited.Status())
	case j.reservation.Waits():
		d.State, d.WaitsFor = message.Queued, message.ForMemory
	case fs.AwaitsFolder(n, j.folders), j.stage == launching && j.launch.awaited != nil && fs.AwaitsMount(n, *j.launch.awaited):
		d.State, d.WaitsFor = message.Blocked, message.ForFolder
	case j.isBlocked(n):
		d.State, d.WaitsFor = message.Blocked, message.ForClient
	}
	d.Seconds = float64(until-j.startTime) / float64(node.Second)
	return d
}

// wantClient is for a call that cannot go on without one.
func (j *job) wantClient() {
	if !j.streams.wantClient {
		j.streams.wantClient = true
		j.changed.WakeAll()
	}
}

func (j *job) isBlocked(n *node.Node) bool {
	return j.client == nil && (j.streams.isFull(n) || j.streams.wantClient)
}

// Count returns how many jobs a kernel anchors, and how many of those have ended. It changes nothing.
func Count(n *node.Node) (all, ended int) {
	if importsPart.Exists(n) {
		ended = len(importsPart.Of(n).jobs)
	}
	if !part.Exists(n) {
		return ended, ended
	}
	s := part.Of(n)
	return len(s.jobs) + ended, s.ended + ended
}

// Package job is a kernel's end of the conversation in package message. The kernel that a client first
// attaches to anchors its job: it starts the first process, is home to the job's streams,
// and keeps its output, its status and a root that is to be saved until a client has collected them.
//
// A job (job.go) is kernel state like any other, so it survives whatever its kernel does. Clients (client.go)
// come and go, one at a time.
package job

import (
	"fmt"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/queue"
	"rookery/internal/kernel/sysctl"
	"rookery/internal/machine"
)

func init() { codec.Register((*job)(nil)) }

// A job is the Request that sees one job through, one stage after another.
//
// Invariant: the results of a lasting job are given up only on a client's word, by Collected or by Kill.
type job struct {
	id    message.JobID
	start message.Start
	stage stage
	// changed wakes the job and its helpers when any of the fields below changes.
	changed node.Queue

	// starter is the attachment that asked for the job, and owner the first of its latest client's.
	starter, owner machine.Peer
	client         *client // or nil
	serving        int     // clients, present or past, that may still read its files
	signals        int     // from the owner
	// nonce is the owner's, and latest its last attachment.
	nonce  uint64
	latest machine.Peer
	// interrupted says that the first process was sent a signal that asks for the job to be over, and terminated that it alone was.
	interrupted, terminated bool
	discarded               bool
	collected               bool // by the starter
	// clients are the last that it has had, with the present one at the end.
	clients []message.Client
	// leftLocks says that its owner has left while it had a lock on a stream, and lostLocks that another has come since.
	leftLocks, lostLocks bool
	// lacksStore is as in StopForStore.
	lacksStore bool

	view    fs.Context
	volumes []openedVolume // the named ones
	mounted []fs.Ref       // the top of each of start.Mounts
	folders []fs.Volume    // those that are live
	paths   *heldPaths
	// printed are the files of those that its outputs go to.
	printed   []fs.Printed
	streams   *streams
	inherited inheritance
	launch    launch
	root      *proc.Root       // or else
	refusal   *message.Refused // why there is none

	outer    *job // whose files it has, or nil: see visit.go
	visitors []*job
	// leftByVisitors would kill what those that have ended may have left running.
	leftByVisitors []*proc.Tally
	// viewKept says that an imported job has taken its files over, and will release them.
	viewKept bool

	reservation *queue.Reservation // if its memory is limited
	admission   *queue.Admission   // if it is detached

	startTime, exitTime int64
	stopping            *stop
	exited              message.Exited
	lingering           lingering
	// outlived says that it has a root to save, and has left processes that could change that. Its accounts then stay open.
	outlived bool
	// hasStragglers says that it has folders, and has left processes that could use them. Its accounts then stay open too.
	hasStragglers bool
	standstill    standstill
	tally         proc.Tally
	notes         notes
	// drafts has the Drafts of the copies that visit it, and of those that have had a problem.
	drafts []string
	// unsettled says that it has ended, and that the hosts of its folders have yet to confirm its changes. problems and borrowed are as in Done.
	unsettled bool
	problems  []string
	borrowed  []foldermsg.FileID
}

type stage uint8

const (
	launching stage = iota
	running
	draining
	counting
	finished
	over
)

func newJob(n *node.Node, starter machine.Peer, start message.Start, outer *job) *job {
	account, _ := accountOf(n, &start) // the launch reports an error
	owner := account.credentials.Owner()
	j := &job{
		id: message.JobID(n.Config.JobBase) + message.JobOf(starter, int(n.ID), n.Kernels()), start: start, starter: starter, startTime: n.Now(),
		streams: newStreams(n, start.Lasting, owner),
	}
	j.avoidTwins(n)
	j.streams.transcript.kept = start.Lasting || start.Sweep && start.Emulated == nil
	if outer != nil {
		j.visit(n, outer)
	} else {
		j.view = newView(n, &start, owner)
		sysctl.Begin(n, j.view.Job.Name())
	}
	if start.Network != nil {
		j.view.Network = socket.JoinNetworks(socket.OpenNetwork(n, uint64(j.id), *start.Network), j.view.Network)
	}
	return j
}

// Serve implements node.Request.
func (j *job) Serve(t *node.Task) (any, error) {
	for j.stage != over {
		next, err := j.step(t)
		if err != nil {
			j.watchClock(t)
			return nil, j.changed.Wait(t)
		}
		if j.stage <= draining && next > draining {
			if j.outer == nil {
				fs.Unstake(t.Node, j.view)
			} else if !j.unsettled {
				j.leave()
			}
			part.Of(t.Node).ended++
			j.closeVolumes(t.Node)
			if j.hasStragglers || j.mayLeaveVolumeUsers() {
				j.watchStragglers(t.Node)
			}
			j.reservation.Release()
			j.admission.Release()
			j.closeNetwork(t.Node)
		}
		j.stage = next
		j.changed.WakeAll()
	}
	j.forget(t.Node)
	return nil, nil
}

func (j *job) closeNetwork(n *node.Node) {
	if names := socket.CloseNetwork(n, uint64(j.id)); len(names) > 0 && j.exited.Status() != 0 {
		j.notes.add("the job looked up names that no --allow-net gives: %q", names)
	}
}

// step returns the next stage, or ErrWait.
func (j *job) step(t *node.Task) (next stage, err error) {
	n := t.Node
	switch j.stage {
	case launching:
		if j.root, j.refusal, err = j.launch.stepUnlessStopped(t, j); j.refusal != nil {
			j.discarded, j.exitTime = true, n.Now()
			return finished, nil
		} else if err == nil {
			part.Of(n).named[j.root.Job] = j
			j.enqueue(n)
			socket.OrderNetwork(n, uint64(j.id), j.folders)
			if j.start.Detached {
				socket.ExpectGateway(n, uint64(j.id))
			}
		}
		return running, err
	case running:
		return draining, j.wait(t)
	case draining:
		return counting, j.drain(t)
	case counting:
		return finished, j.count(t)
	}
	if err := j.standstill.step(t, j); err != nil || !j.discarded || j.serving > 0 || len(j.visitors) > 0 {
		return finished, node.ErrWait
	}
	return over, nil
}

// enqueue is for a job whose first process has been made, and has not run.
func (j *job) enqueue(n *node.Node) {
	j.root.SetRank(n, proc.Rank{Priority: j.start.Priority, Submitted: j.startTime, Job: uint64(j.id)})
	if j.start.Memory > 0 {
		j.reservation = queue.Reserve(n, j.root, j.start.Memory)
	}
	if j.start.Detached && j.outer == nil {
		j.admission = queue.Admit(n, j.root)
	}
}

// watchClock ends the job at its timeout, whether or not a client is there to ask for that.
func (j *job) watchClock(t *node.Task) {
	if j.start.Timeout <= 0 || j.stage > draining || j.stopping != nil {
		return
	}
	if left := j.start.Timeout - (t.Node.Now() - j.startTime); left > 0 {
		_ = t.WakeAt(t.Node.Now() + min(left, machine.Never-t.Node.Now()))
	} else {
		j.timeOut(t.Node)
		t.Wake() // a launch that waits for a folder must learn of it
	}
}

// wait waits for the first process to end.
func (j *job) wait(t *node.Task) error {
	status, err := j.root.Wait(t)
	if err != nil {
		return err
	}
	if code, value := status.Decode(); code == abi.CLD_EXITED {
		j.exited.Code = int(value)
	} else {
		j.exited.Signal = int(value)
	}
	for _, breach := range j.root.Breaches() {
		j.notes.add("%s", breach)
	}
	j.noteChaos()
	if j.terminated && j.exited.Status() != 0 { // a shell does not pass the signal on to its make
		j.stop(t.Node, stopGrace)
	}
	return nil
}

// drain waits for the last of the job's output.
func (j *job) drain(t *node.Task) error {
	if j.isBeingStopped() {
		return node.ErrWait
	}
	if err := j.lingering.step(t, j); err != nil {
		return err
	}
	if j.sweep(t.Node); j.isBeingStopped() { // the wait may have ended so too
		return node.ErrWait
	}
	if err := j.endVisits(t); err != nil {
		return err
	}
	if err := j.streams.lastRead(t); err != nil {
		return err
	}
	j.exitTime = t.Node.Now()
	if in := j.streams.stdin; in.returnedTo > in.taken && !in.pace.alone {
		j.notes.add("a call of the job's took %d bytes from its stdin that it could not pass on, so the next reader of that pipe misses them", in.returnedTo-in.taken)
	}
	j.bequeath()
	j.streams.orphan(t.Node)
	j.exited.Input = j.streams.stdin.offset.own
	if j.unsettled = len(j.folders) > 0; j.unsettled {
		t.Node.Spawn(&settling{job: j})
	}
	return nil
}

// count closes the job's accounts. Only a job whose counters are wanted waits for that,
// since it needs every kernel that the job has been on.
func (j *job) count(t *node.Task) error {
	keep := j.outlived || j.hasStragglers || j.mayLeaveVolumeUsers()
	if !j.start.Count {
		t.Node.Spawn(&proc.Tally{Job: j.root.Job, Keep: keep})
		return nil
	}
	j.tally.Job, j.tally.Keep = j.root.Job, keep
	_, err := j.tally.Serve(t)
	return err
}

// discard ends the job if it still runs, and has it forgotten. Nothing waits for a client any more.
func (j *job) discard(n *node.Node, grace int64) {
	if !j.collected {
		part.Of(n).doubts.add(j.id)
	}
	j.discarded = true
	j.stop(n, grace)
	j.streams.orphan(n)
	j.changed.WakeAll()
}

func (j *job) forget(n *node.Node) {
	s := part.Of(n)
	if j.client != nil {
		j.client.leave(n)
	}
	j.streams.orphan(n)
	j.streams.transcript.release(n)
	giveUpName(n, j.start.Name, j.id)
	if j.outlived && !j.hasStragglers && !j.mayLeaveVolumeUsers() { // or else its stragglers close its accounts
		n.Spawn(&proc.Tally{Job: j.root.Job})
	}
	if j.outer == nil && !j.viewKept {
		j.releaseView(n)
	}
	socket.OrderNetwork(n, uint64(j.id), nil)
	s.ended--
	s.jobs = slices.DeleteFunc(s.jobs, func(other *job) bool { return other == j })
	if j.root != nil {
		delete(s.named, j.root.Job)
	}
}

func (j *job) releaseView(n *node.Node) {
	fs.ReleaseJob(n, j.view)
	j.paths.keep(n, -1)
	for _, file := range j.printed {
		file.End(n)
	}
	for _, v := range j.folders {
		fs.UnmountFolder(n, v)
	}
	sysctl.End(n, j.view.Job.Name())
}

// notes are things to tell the user.
type notes []string

const mostNotes = 20

func (ns *notes) addOnce(format string, args ...any) {
	if !slices.Contains(*ns, fmt.Sprintf(format, args...)) {
		ns.add(format, args...)
	}
}

func (ns *notes) add(format string, args ...any) {
	if len(*ns) < mostNotes {
		*ns = append(*ns, fmt.Sprintf(format, args...))
	} else if len(*ns) == mostNotes {
		*ns = append(*ns, "and more of the like")
	}
}

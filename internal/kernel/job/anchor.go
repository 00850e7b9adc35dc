package job

import (
	"fmt"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/storage/image"
)

// state is this package's part of a kernel.
type state struct {
	jobs      []*job // oldest first
	ended     int    // of those
	clients   map[machine.Peer]*client
	followers map[machine.Peer]*follower
	named     map[node.Name]*job // those that have started
	doubts    doubts

	output      int64 // the size of all transcripts
	outputFreed node.Queue
}

// doubts are the jobs that were discarded without the word of the attachment that started them, which may not know that they ran.
// Any other that is missing, and that its own client still asks for, has never run.
type doubts struct {
	latest []message.JobID // in order
	// upTo stands for the rest, and so for all ids before them: it is safer to refuse a job than to run it twice.
	upTo message.JobID
}

const mostDoubts = 256

func (d *doubts) add(id message.JobID) {
	if d.cover(id) {
		return
	}
	at, _ := slices.BinarySearch(d.latest, id)
	if d.latest = slices.Insert(d.latest, at, id); len(d.latest) > mostDoubts {
		d.upTo = d.latest[0]
		d.latest = slices.Delete(d.latest, 0, 1)
	}
}

func (d *doubts) cover(id message.JobID) bool { return id <= d.upTo || slices.Contains(d.latest, id) }

var part = node.NewPart(func(*node.Node) *state {
	return &state{clients: map[machine.Peer]*client{}, followers: map[machine.Peer]*follower{}, named: map[node.Name]*job{}}
})

func init() { codec.Register(report{}, lacksStore{}) }

// Report tells the user of a job, from any kernel, of something that was done to it.
func Report(n *node.Node, job node.Name, text string) { n.Tell(job.Home, report{Job: job, Text: text}) }

// ReportAt is Report for the job that has a volume at /job.
func ReportAt(n *node.Node, top fs.Volume, text string) {
	n.Tell(top.Anchor, report{Top: top.Name(), Text: text})
}

type report struct {
	Job, Top node.Name // one of them
	Text     string
}

// StopForStore is for a job whose call has met ENOSTORE.
func StopForStore(n *node.Node, job node.Name) { n.Tell(job.Home, lacksStore{job}) }

type lacksStore struct{ Job node.Name }

const noRoomInStore = "the job was stopped, since the store has had no room for a file of its folder"

func (l lacksStore) Deliver(n *node.Node, _ node.ID) {
	if j := part.Of(n).named[l.Job]; j != nil && j.stage <= draining {
		j.lacksStore = true
		j.stop(n, 0)
	}
}

func (r report) Deliver(n *node.Node, _ node.ID) {
	s := part.Of(n)
	j := s.named[r.Job]
	if i := slices.IndexFunc(s.jobs, func(j *job) bool { return j.view.Job.Name() == r.Top }); i >= 0 {
		j = s.jobs[i]
	}
	if j != nil {
		j.notes.addOnce("%s", r.Text)
	}
}

// Receive applies what comes from a client, and steps every task that it wakes.
func Receive(n *node.Node, in machine.Input) {
	n.Ticks++
	defer n.Drain()
	s := part.Of(n)
	if in.Detached {
		s.detach(n, in.From)
		return
	}
	n.Charge(len(in.Payload))
	m, err := codec.Decode(in.Payload)
	if envelope, is := m.(message.FromUser); is && err == nil {
		if m = s.unwrap(n, in.From, envelope); m == nil {
			return
		}
	}
	if err == nil {
		err = checkForm(n, in.From, m)
	}
	switch c, f := s.clients[in.From], s.followers[in.From]; {
	case err != nil:
		refuse(n, in.From, "kernel %d cannot read what the client sent: %v", n.ID, err)
	case m == any(event.Receipt{}):
		proc.TakeReceipt(n, in.From)
	case f != nil:
		f.receive(m)
	case c != nil:
		c.admit(n, m)
	case m != nil && fs.IsFolderServer(n, in.From, m):
		fs.ReceiveFromServer(n, in.From, m)
	default:
		s.open(n, in.From, m)
	}
}

// checkForm fails for what only an altered client sends. The rest of the kernel relies on that having been refused.
func checkForm(n *node.Node, from machine.Peer, m any) error {
	if fs.AnswersAmiss(n, from, m) {
		return fmt.Errorf("no %T was asked for", m)
	}
	if m, has := m.(interface{ Check() error }); has {
		return m.Check()
	}
	return nil
}

// detach is for an attachment that has ended, or whose key has been revoked.
func (s *state) detach(n *node.Node, peer machine.Peer) {
	delete(usersPart.Of(n).attached, peer)
	if fs.IsFolderServer(n, peer, nil) {
		fs.ReceiveFromServer(n, peer, nil)
		return
	}
	c, f := s.clients[peer], s.followers[peer]
	proc.RemoveObserver(n, peer)
	proc.RemoveDebugger(n, peer)
	socket.RemoveGateway(n, peer)
	importsPart.Of(n).detach(n, peer)
	if c != nil {
		c.detach(n)
	} else if f != nil {
		f.detach()
	}
}

// open takes the first message of a conversation. Any other is from a client that has just lost its job.
func (s *state) open(n *node.Node, from machine.Peer, m any) {
	if handled := importsPart.Of(n).receive(n, from, m); handled {
		return
	}
	switch m := m.(type) {
	case debug.Request:
		if m.Op == debug.Attach {
			proc.AddDebugger(n, from)
		}
		n.Spawn(newDebugging(n, from, m))
	case message.Start:
		if m.Debug {
			proc.AddDebugger(n, from)
		}
		s.start(n, from, m)
	case netmsg.Offer:
		socket.AddGateway(n, from, m)
	case netmsg.Packet:
		socket.FromGateway(n, from, m)
	case netmsg.CutShort:
		if id, serves := socket.ShareLoss(n, from, m); serves && s.find(message.JobID(id)) != nil {
			s.find(message.JobID(id)).failUnfinished(m.Note)
		}
	case netmsg.Probe:
		socket.TakeProbe(n, from)
	case message.Attach:
		s.attach(n, from, m)
	case message.Kill:
		if j := s.find(m.Job); j != nil && (m.Nonce == 0 || m.Nonce == j.nonce) {
			j.kill(n, from, m.Discard)
		} else if m.IfThere {
			n.TellClient(from, message.Killed{Already: true})
		} else if m.Discard || !killStragglers(n, from, m.Job) {
			n.TellClient(from, unknown(m.Job))
		}
	case message.ReadLog:
		if j := s.find(m.Job); j != nil {
			j.follow(n, from, m)
		} else {
			n.TellClient(from, unknown(m.Job))
		}
	case message.FindJob:
		n.Spawn(&naming{client: from, name: m.Name})
	case message.List:
		n.Spawn(&listing{client: from, wantsSample: m.Sample, patience: patienceOf(m.Partial), sampler: sampler{tenant: message.Tenant(userOf(n, from))}})
	case message.ListJobs:
		for _, id := range n.Everyone() {
			n.Spawn(&jobListing{client: from, kernel: id, partial: m.Partial})
		}
	case message.ListVolumes:
		n.Spawn(&volumeCommand{client: from, request: &fs.ListVolumes{}})
	case message.CreateVolume:
		n.Spawn(&volumeCommand{client: from, request: &fs.SetQuota{Name: m.Name, Quota: m.Quota}})
	case message.RemoveVolume:
		n.Spawn(&volumeCommand{client: from, name: m.Name, request: fs.RemoveVolume(m)})
	case message.HoldKey:
		n.TellClient(from, m)
	case message.ListUsers:
		n.TellClient(from, Users(n))
	case message.AddUser:
		n.Spawn(&userCommand{client: from, user: m.User, adds: true})
	case message.RevokeUser:
		n.Spawn(&userCommand{client: from, user: message.User{Name: m.Name}})
	case message.Regroup:
		regroup(n, from, m)
	}
}

func regroup(n *node.Node, from machine.Peer, pools message.Regroup) {
	if len(pools.Of) != n.Kernels() || len(pools.Shares) != n.Kernels() {
		refuse(n, from, "the pools are not those of a chip of %d kernels", n.Kernels())
		return
	}
	var present message.Regroup
	for _, id := range n.Everyone() {
		present.Of, present.Shares = append(present.Of, n.PoolOf(id)), append(present.Shares, n.ShareOf(id))
	}
	if !pools.Equal(present) {
		notice := vm.Regroup{Pools: node.Pools{Version: n.Pools.Version + 1, Of: pools.Of, Shares: pools.Shares}}
		for _, id := range n.Everyone() {
			n.Tell(id, notice)
		}
	}
	n.TellClient(from, message.Regrouped{})
}

func (s *state) start(n *node.Node, from machine.Peer, start message.Start) {
	uncollected := 0
	for _, j := range s.jobs {
		if j.stage == finished && j.client == nil {
			uncollected++
		}
	}
	leavesResult := !start.Copies && (!start.Chore || start.Lasting || start.Owner != "")
	if uncollected >= message.MostFinished && leavesResult {
		reason := fmt.Sprintf("kernel %d holds the results of %d finished jobs, and takes no new job until there are fewer: "+
			"see `rookery jobs`, and use `rookery attach` or `rookery kill --discard`", n.ID, uncollected)
		n.TellClient(from, message.Refused{Status: message.Failure, Reason: reason, Full: true})
		return
	}
	if start.Detached && uncollected > 0 && vm.Of(n).DiskIsFull() { // each may keep some output whatever the disk says
		refuse(n, from, "the disk that holds the chip's state has no room for the results of more jobs: "+
			"see `rookery jobs`, and use `rookery attach` or `rookery kill --discard`")
		return
	}
	if slices.ContainsFunc(start.Trees(), func(tree image.Hash) bool { return !n.CanRead(tree) }) {
		refuse(n, from, "the store has just lost the index of one of the job's folders, so it was not started: run it again")
		return
	}
	if start.Owner != "" && slices.ContainsFunc(start.Trees(), func(tree image.Hash) bool { return !isTree(n, tree) }) {
		refuse(n, from, "what was given as the index of one of the job's folders is none")
		return
	}
	var outer *job
	if start.In != 0 || start.Copies {
		var err error
		if outer, err = s.enter(n, &start); err != nil {
			refuse(n, from, "%v", err)
			return
		}
	}
	if start.Observe {
		proc.AddObserver(n, from)
	}
	j := newJob(n, from, start, outer)
	s.jobs = append(s.jobs, j)
	n.Spawn(j)
	j.attach(n, from, message.Attach{InOrder: start.OpenedTwice, Nonce: start.Nonce, PID: start.PID, Input: start.Input})
}

func (s *state) attach(n *node.Node, from machine.Peer, m message.Attach) {
	switch j := s.find(m.Job); {
	case j == nil:
		refusal := unknown(m.Job)
		refusal.NeverRan = !s.doubts.cover(m.Job)
		n.TellClient(from, refusal)
	case !j.start.Lasting:
		refuse(n, from, "job %d belongs to the command that started it, and cannot be attached to", j.id)
	case m.Resumes != 0 && m.Resumes != j.owner:
		n.TellClient(from, j.displaced())
	case m.Resumes != 0 && !j.continues(m):
		refuse(n, from, "the job was lost: the chip has been put back to a backup, and its job %d is not as this client knew it", j.id)
	default:
		j.attach(n, from, m).stranger = m.Resumes == 0
	}
}

// find returns nil for a job that is being discarded, too.
func (s *state) find(id message.JobID) *job {
	for _, j := range s.jobs {
		if j.id == id && !j.discarded {
			return j
		}
	}
	return nil
}

func unknown(id message.JobID) message.Refused {
	return message.Refused{Status: message.Failure, Reason: fmt.Sprintf(
		"there is no job %d: if there was, it has been collected or discarded; see `rookery jobs`", id)}
}

func refuse(n *node.Node, client machine.Peer, format string, args ...any) {
	n.TellClient(client, message.Refused{Status: message.Failure, Reason: fmt.Sprintf(format, args...)})
}

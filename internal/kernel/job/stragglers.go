package job

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

func init() { codec.Register((*stragglers)(nil)) }

// The time between two looks at the processes that a job has left doubles up to stragglerPause.
const stragglerPause = 10 * node.Second

// stragglers keeps the folders and the paths of a job that has ended while it has processes. Once it has been forgotten too, it closes its accounts.
type stragglers struct {
	job     node.Name
	folders []fs.Volume
	paths   *heldPaths
	// ended is the job, until that is forgotten.
	ended *job

	lookout
	// found counts the censuses that have found a process.
	found   int
	gone    bool
	last    node.Round // brings their last changes to the host
	changed node.Queue
}

type allStragglers struct{ list []*stragglers }

var stragglersPart = node.NewPart(func(*node.Node) *allStragglers { return new(allStragglers) })

// watchStragglers is for a job that has ended, and whose accounts stay open.
func (j *job) watchStragglers(n *node.Node) {
	s, all := &stragglers{job: j.root.Job, ended: j}, stragglersPart.Of(n)
	if j.hasStragglers {
		s.folders, s.paths = j.folders, j.paths
	}
	fs.KeepFolders(n, s.folders, true)
	s.paths.keep(n, 1)
	all.list = append(all.list, s)
	n.Spawn(s)
}

func (s *stragglers) Serve(t *node.Task) (any, error) {
	n, all := t.Node, stragglersPart.Of(t.Node)
	for !s.gone {
		now, before, err := s.count(t, proc.Census{Job: s.job})
		switch {
		case err != nil:
			return nil, s.changed.Wait(t)
		case now.Threads > 0:
			s.found, s.pause = s.found+1, min(max(2*s.pause, mostPause), stragglerPause)
			s.next = n.Now() + s.pause
		case now.Travelling():
			s.rest(n)
		case now.Presence == before:
			s.gone, all.list = true, slices.DeleteFunc(all.list, func(other *stragglers) bool { return other == s })
			s.paths.keep(n, -1)
			part.Of(n).forgetLeftBy(s.job)
		}
		s.changed.WakeAll()
	}
	if _, err := fs.SyncFolders(t, &s.last, s.folders, fs.Durable); err != nil {
		return nil, err
	}
	fs.KeepFolders(n, s.folders, false)
	if s.folders, s.last = nil, (node.Round{}); s.ended.stage != over {
		return nil, s.ended.changed.Wait(t)
	}
	n.Spawn(&proc.Tally{Job: s.job})
	return nil, nil
}

// killStragglers answers a Kill of a job that has been collected, if the client may end anything that keeps that job's folders.
func killStragglers(n *node.Node, from machine.Peer, id message.JobID) bool {
	k, user := &killing{client: from}, userOf(n, from)
	for _, s := range stragglersPart.Of(n).list {
		j := s.ended
		if !j.hasStragglers || j.id != id && (s.paths == nil || s.paths.job != id) || user != "" && user != j.start.Owner {
			continue
		}
		if !j.isBeingStopped() {
			j.stopping = &stop{job: j, grace: stopGrace}
			n.Spawn(j.stopping)
		}
		k.jobs, s.pause, s.next = append(k.jobs, j), 0, 0
		s.changed.WakeAll()
	}
	if len(k.jobs) > 0 {
		n.Spawn(k)
	}
	return len(k.jobs) > 0
}

// A freshLook asks for a census that begins after its first step.
type freshLook struct {
	asked *stragglers
	until int
}

// findsProcess returns ErrWait, and then whether any that is left has the paths of a job.
func (l *freshLook) findsProcess(t *node.Task, id message.JobID) (bool, error) {
	for _, s := range stragglersPart.Of(t.Node).list {
		if s.paths == nil || s.paths.job != id {
			continue
		}
		if l.asked != s {
			l.asked, l.until = s, s.found+2 // one may be under way
		}
		if s.found >= l.until {
			return true, nil
		}
		if s.next > t.Node.Now() {
			s.next = 0
			s.changed.WakeAll()
		}
		return false, s.changed.Wait(t)
	}
	return false, nil
}

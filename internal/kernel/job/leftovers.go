package job

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() { codec.Register((*leftovers)(nil), (*findVolumeUser)(nil), volumeUser{}) }

// leftovers keeps the named volumes of a job that has ended, until the last of its processes has too.
type leftovers struct {
	user    volumeUser
	job     node.Name
	volumes []openedVolume

	lookout
	// found counts the censuses that have found a process.
	found   int
	changed node.Queue
}

// A volumeUser is a process that has outlived its job.
type volumeUser struct {
	Job message.JobID
	PID proc.PID
}

type allLeftovers struct{ list []*leftovers }

var leftoversPart = node.NewPart(func(*node.Node) *allLeftovers { return new(allLeftovers) })

// watchLeftovers takes over a keepVolumes. The job's accounts must stay open while it has a process.
func (j *job) watchLeftovers(n *node.Node) {
	l, all := &leftovers{user: volumeUser{Job: j.id}, job: j.root.Job, volumes: j.volumes}, leftoversPart.Of(n)
	all.list = append(all.list, l)
	n.Spawn(l)
}

func (l *leftovers) Serve(t *node.Task) (any, error) {
	for n := t.Node; ; {
		now, before, err := l.count(t, proc.Census{Job: l.job})
		switch {
		case err != nil:
			return nil, l.changed.Wait(t)
		case now.Threads > 0:
			l.user.PID, l.found, l.next = now.Least, l.found+1, n.Now()+stragglerPause
			l.changed.WakeAll()
		case now.Travelling():
			l.rest(n)
		case now.Presence == before:
			keepVolumes(n, l.volumes, -1)
			all := leftoversPart.Of(n)
			all.list = slices.DeleteFunc(all.list, func(other *leftovers) bool { return other == l })
			l.changed.WakeAll()
			return nil, nil
		}
	}
}

// findVolumeUser answers with a volumeUser of a job that was anchored here, which a census begun since has found. If there
// is none, it is answered once the registrar has had all that this kernel has sent it.
type findVolumeUser struct {
	Volume string
	None   bool

	asked *leftovers
	until int
}

func (r *findVolumeUser) Serve(t *node.Task) (any, error) {
	for _, l := range leftoversPart.Of(t.Node).list {
		if r.None || !slices.ContainsFunc(l.volumes, func(v openedVolume) bool { return v.name == r.Volume }) {
			continue
		}
		if r.asked != l {
			r.asked, r.until = l, l.found+2 // one may be under way
		}
		if l.found >= r.until {
			return l.user, nil
		}
		if l.next > t.Node.Now() {
			l.next = 0
			l.changed.WakeAll()
		}
		return nil, l.changed.Wait(t)
	}
	if registrar := fs.Registrar(t.Node); registrar != t.Node.ID {
		*r = findVolumeUser{None: true}
		return nil, t.Forward(registrar)
	}
	return nil, nil
}

package job

import (
	"fmt"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() { codec.Register((*volumeCommand)(nil)) }

type openedVolume struct {
	name   string
	volume fs.Volume
}

// openVolume returns a named volume, which the job keeps until closeVolumes.
func (l *launch) openVolume(t *node.Task, j *job, m message.Mount, owner cred.Owner) (fs.Volume, error) {
	request := fs.OpenVolume{Name: m.Volume, ReadOnly: m.ReadOnly, Existing: m.Existing, Owner: owner}
	if err := l.folder.AskAll(t, node.Set{fs.Registrar(t.Node)}, request); err != nil {
		return fs.Volume{}, err
	}
	answer, err := l.folder.Answer(0)
	if err != nil {
		return fs.Volume{}, fmt.Errorf("the volume %q has been removed", m.Volume)
	}
	v := answer.(fs.Volume)
	if l.openedFor != m.Guest {
		l.openedFor, j.volumes = m.Guest, append(j.volumes, openedVolume{m.Volume, v})
	}
	return v, nil
}

func keepVolumes(n *node.Node, volumes []openedVolume, more int) {
	for _, v := range volumes {
		fs.KeepVolume(n, v.volume, more)
	}
}

// closeVolumes leaves them to the processes that outlive the job. A visitor has kept them from its start.
func (j *job) closeVolumes(n *node.Node) {
	if j.outer == nil {
		keepVolumes(n, j.volumes, 1)
		for _, v := range j.volumes {
			fs.CloseVolume(n, v.volume)
		}
	}
	if j.mayLeaveVolumeUsers() {
		j.watchLeftovers(n)
	} else {
		keepVolumes(n, j.volumes, -1)
	}
}

func (j *job) mayLeaveVolumeUsers() bool { return len(j.volumes) > 0 && j.root != nil }

// A volumeCommand has the registrar serve a client's request.
type volumeCommand struct {
	client  machine.Peer
	name    string
	request node.Request
	ask     node.Ask
	// flush follows a refusal. A job that has ended may have its closing on the way, and each kernel's request comes behind its own.
	flush node.Round
}

func (c *volumeCommand) Serve(t *node.Task) (any, error) {
	n := t.Node
	if err := c.flush.Wait(); err != nil {
		return nil, err
	}
	list, err := node.Do[fs.VolumeList](t, &c.ask, fs.Registrar(n), c.request)
	switch {
	case err == node.ErrWait:
		return nil, err
	case err == abi.EBUSY && c.flush.Len() == 0:
		c.ask = node.Ask{}
		for _, id := range n.Everyone() {
			c.flush.Ask(t, id, &findVolumeUser{Volume: c.name})
		}
		return c.Serve(t)
	case err == abi.EBUSY:
		c.refuseAsBusy(n)
	case err != nil:
		refuse(n, c.client, "there is no volume %q: see `rookery volume list`", c.name)
	default:
		var answer message.Volumes
		for _, v := range list.Volumes {
			answer.List = append(answer.List, message.Volume(v))
		}
		n.TellClient(c.client, answer)
	}
	return nil, nil
}

func (c *volumeCommand) refuseAsBusy(n *node.Node) {
	for i := range c.flush.Len() {
		answer, _ := c.flush.Answer(i)
		if user, found := answer.(volumeUser); found {
			refuse(n, c.client, "process %d, which job %d has left running, is using the volume %q: let it finish, or end it with `rookery exec -- kill %[1]d`",
				user.PID, user.Job, c.name)
			return
		}
	}
	refuse(n, c.client, "a job is using the volume %q: let it finish, or end it with `rookery kill`", c.name)
}

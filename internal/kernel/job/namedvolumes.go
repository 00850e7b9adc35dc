package job

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() { codec.Register((*volumeCommand)(nil), reachRegistrar{}) }

// openVolume returns a named volume, which the job keeps until closeVolumes.
func (l *launch) openVolume(t *node.Task, j *job, m message.Mount, owner cred.Owner) (fs.Volume, error) {
	request := fs.OpenVolume{Name: m.Volume, ReadOnly: m.ReadOnly, Owner: owner}
	if err := l.folder.AskAll(t, node.Set{fs.Registrar(t.Node)}, request); err != nil {
		return fs.Volume{}, err
	}
	answer, _ := l.folder.Answer(0)
	v := answer.(fs.Volume)
	if l.openedFor != m.Guest {
		l.openedFor, j.volumes = m.Guest, append(j.volumes, v)
	}
	return v, nil
}

func (j *job) closeVolumes(n *node.Node) {
	for _, v := range j.volumes {
		fs.CloseVolume(n, v)
	}
	j.volumes = nil
}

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
		return nil, c.flush.AskAll(t, n.Everyone(), reachRegistrar{})
	case err == abi.EBUSY:
		refuse(n, c.client, "a job is using the volume %q: let it finish, or end it with `rookery kill`", c.name)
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

// reachRegistrar is answered once the registrar has had all that a kernel has sent it.
type reachRegistrar struct{}

func (reachRegistrar) Serve(t *node.Task) (any, error) {
	if registrar := fs.Registrar(t.Node); registrar != t.Node.ID {
		return nil, t.Forward(registrar)
	}
	return nil, nil
}

package job

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

func init() { codec.Register((*debugging)(nil)) }

// debugging takes a debugger's request to the job's first process, and the answer back.
type debugging struct {
	client  machine.Peer
	request *proc.Debug
	ask     node.Ask
}

func (d *debugging) Serve(t *node.Task) (any, error) {
	answer, err := node.Do[debug.Answer](t, &d.ask, t.Node.ID, d.request)
	if err == node.ErrWait {
		return nil, err
	}
	answer.Failed = err != nil
	t.Node.TellClient(d.client, answer)
	return nil, nil
}

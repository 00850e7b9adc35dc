package job

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

func init() { codec.Register((*debugging)(nil), (*release)(nil)) }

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

// release lets the first process run on once its debugger's attachment has ended, or it might stay halted for ever.
type release struct {
	job *job
	ask node.Ask
}

func (r *release) Serve(t *node.Task) (any, error) {
	switch j := r.job; {
	case j.stage == launching:
		return nil, j.changed.Wait(t)
	case j.root == nil:
		return nil, nil
	default:
		return nil, r.ask.Do(t, t.Node.ID, &proc.Debug{PID: j.root.PID, Request: debug.Request{Op: debug.Detach}})
	}
}

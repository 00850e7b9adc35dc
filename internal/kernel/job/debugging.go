package job

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

func init() { codec.Register((*debugging)(nil)) }

// ProcessText reads a text in /proc/PID, and may return ErrWait. Package procfs, which rests on this one, sets it.
var ProcessText func(t *node.Task, q *fs.Query, pid proc.PID, name string) ([]byte, error)

// debugging takes a debugger's request to its process, and the answer back.
type debugging struct {
	client  machine.Peer
	request debug.Request
	tenant  uint64
	check   node.Ask
	process node.Ask
	query   fs.Query
}

func newDebugging(n *node.Node, client machine.Peer, request debug.Request) *debugging {
	return &debugging{client: client, request: request, tenant: message.Tenant(userOf(n, client))}
}

func (d *debugging) Serve(t *node.Task) (any, error) {
	answer, err := d.ask(t)
	if err == node.ErrWait {
		return nil, err
	}
	answer.Failed = err != nil
	t.Node.TellClient(d.client, answer)
	return nil, nil
}

func (d *debugging) ask(t *node.Task) (debug.Answer, error) {
	if d.tenant != 0 {
		if err := d.check.Do(t, t.Node.ID, proc.CheckTenant{PID: d.request.PID, Tenant: d.tenant}); err != nil {
			return debug.Answer{}, err
		}
	}
	if r := d.request; r.Op == debug.ReadProc {
		text, err := ProcessText(t, &d.query, r.PID, string(r.Data))
		return debug.Answer{Data: text}, err
	}
	return node.Do[debug.Answer](t, &d.process, t.Node.ID, &proc.Debug{Client: d.client, At: t.Node.ID, Request: d.request})
}
